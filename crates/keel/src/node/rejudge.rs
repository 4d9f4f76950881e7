//! Finishes a `keel apply --rejudge` that failed or was interrupted after it had stored its policy.

use std::time::Duration;

use anyhow::Result;
use keel_etcd::{Applied, Etcd};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use super::survey::Survey;
use crate::admin::Client;
use crate::commands::finish_rejudge;
use crate::config::Config;

/// The command has this long to do it, and then each node in turn. Two at once do no harm, but only share the count.
const TURN: Duration = Duration::from_secs(30);

/// `noted` has what any member of etcd last said.
pub(super) async fn finish(
    config: Config,
    etcd: Etcd,
    survey: Survey,
    mut noted: watch::Receiver<Option<Applied>>,
) {
    while let Ok(owed) = noted.wait_for(|it| it.is_some_and(|it| it.owes_rejudge)).await.map(|it| *it) {
        let Some(view) = survey.view().await else {
            sleep(TURN).await;
            continue;
        };
        let before = view.members.iter().filter(|it| it.member < view.me.member && view.hears(it.member));
        let my_turn = TURN * (1 + before.count() as u32);
        if timeout(my_turn, noted.wait_for(|it| *it != owed)).await.is_err()
            && let Err(error) = take_turn(&config, &etcd, &survey).await
        {
            warn!("`keel apply --rejudge` is not finished, and will be tried again: {error:#}");
        }
    }
}

async fn take_turn(config: &Config, etcd: &Etcd, survey: &Survey) -> Result<()> {
    let (stored, version) = (etcd.read().await?, survey.plan.get().policy().version);
    if stored.is_confirmed()
        && stored.applied == Some(Applied { version, owes_rejudge: true })
        && let Some(view) = survey.view().await
    {
        let ended = finish_rejudge(&Client::of(&view, config.credentials()), etcd, config, version).await?;
        info!(version, ended, "this node has finished a `keel apply --rejudge`");
    }
    Ok(())
}
