//! `keel create`: says that an etcd with no cluster in it is new. No node can tell that from one that was wiped (rule 16).

use anyhow::{Context, Result, bail, ensure};

use super::consent::Consent;
use super::restore_map::ask_everyone;
use crate::config::Config;
use crate::output::say;
use crate::process::block_on;

/// The arguments of `keel create`.
#[derive(clap::Args)]
pub struct Create {
    #[command(flatten)]
    consent: Consent,
}

impl Create {
    /// Runs the command. It changes nothing if the cluster exists.
    pub fn run(&self, config: &Config) -> Result<()> {
        block_on(async {
            let (etcd, name) = (config.etcd().await?, &config.cluster.name);
            etcd.check_for_strays().await?;
            let stored = etcd.read().await.map_err(|error| config.etcd_failure(error))?;
            if stored.is_confirmed() {
                say!("Cluster {name:?} exists already.");
                return Ok(());
            }
            ensure!(
                stored.spec.is_none() && stored.registrations.is_empty(),
                "etcd has some of cluster {name:?}, so it was restored or wiped; run `keel restore-map`"
            );
            if let Some(node) = ask_everyone(config, &stored).await.witnesses().next() {
                bail!("{} runs in cluster {name:?}, so etcd was wiped; run `keel restore-map`", node.name);
            }
            config.plan.check_founding().context("nothing was created")?;
            if config.plan.rest().is_zero() {
                say!("This creates cluster {name:?}.");
            } else {
                say!(
                    "This creates cluster {name:?}. If its pool has been in use, every node that used it must have been \
                 stopped for `nat.port_rest_s`; one that is only cut off would hand out the same ports."
                );
            }
            if self.consent.dry_run {
                return Ok(());
            }
            self.consent.ask()?;
            etcd.confirm(&stored).await.with_context(|| config.etcd_unreachable())?;
            say!("Created. The first node to start gives it its fixed settings and its policy.");
            Ok(())
        })
    }
}
