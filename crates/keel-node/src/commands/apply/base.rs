//! Whether a file was made from the policy in force. One that was not would undo the changes since its own.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use keel_etcd::{Etcd, Sources};

use crate::admin::Client;
use crate::config::{Config, Source, policy};
use crate::function::{Plan, Policy};

/// The newest are kept. One that is forgotten is only refused.
const MOST_SOURCES: usize = 64;

/// Why `file` may not replace `version`, which has the settings of `running`, or `None` if it may. `sources` is what etcd had with that.
pub(super) async fn refusal(
    client: &Client,
    file: &Source,
    version: u64,
    running: &Policy,
    sources: Option<&Sources>,
) -> Option<String> {
    // They are ahead if etcd and the nodes have lost the policy that was stored with them.
    let applied = sources.filter(|it| it.version >= version).map_or(&[][..], |it| &it.files);
    let was_applied = applied.iter().any(|it| Some(&**it) == file.identity());
    // Until the first change, there is no other version that a file could be based on.
    let has_number = file.based_on.unwrap_or(policy::FOUNDING) == version;
    if was_applied || has_number && file.digest.as_ref().is_none_or(|it| *it == policy::digest(running)) {
        return None;
    }
    let is_this_file =
        |(identity, matched): &(String, u64)| Some(&**identity) == file.identity() && *matched == version;
    if client.files().await.iter().filter_map(|it| it.last_match.as_ref()).any(is_this_file) {
        return None;
    }
    let base = match file.based_on {
        Some(base) if has_number => {
            format!("is based on a version {base} from before a rebuild or a restore, and not")
        }
        Some(base) => format!("is based on version {base}, and not"),
        None => "is not based".to_owned(),
    };
    let from = applied.first().map_or(String::new(), |it| format!(", which was applied from {it}"));
    Some(format!(
        "this file {base} on the policy in force, so it may undo someone else's change. That is version {version}{from}. \
         Run `keel policy show > policy.toml`, and edit and apply that; or add --force to replace it with this file's"
    ))
}

/// `running` with the longest rest that a node goes by, if the next version is the first to have one. A file has only the wanted one.
/// That rest comes with it, if any node has told it.
pub(super) async fn with_nodes_rest(
    client: &Client,
    running: &dyn Plan,
) -> Result<(Option<Arc<dyn Plan>>, Option<Duration>)> {
    if !policy::lacks_rest(running) {
        return Ok((None, None));
    }
    let rest = client.statuses().await.iter().filter_map(|node| node.rest).max();
    Ok((Some(running.with_policy(&running.policy_with_rest(rest.unwrap_or(running.rest())))?), rest))
}

/// For a version that `file` makes.
pub(super) fn only(file: &Source, version: u64) -> Sources {
    Sources { version, files: file.identity().map(str::to_owned).into_iter().collect() }
}

/// For the version after `version`, if no file has a say in it. Those that had the one then have the other.
pub(super) fn carried_over(sources: Option<Sources>, version: u64) -> Sources {
    let files = sources.filter(|it| it.version == version).map(|it| it.files);
    Sources { version: version + 1, files: files.unwrap_or_default() }
}

/// Notes that `file` has the policy of `version`, though it did not make it, so that it can be edited next.
pub(super) async fn note(
    etcd: &Etcd,
    config: &Config,
    file: &Source,
    version: u64,
    old: Option<&Sources>,
) -> Result<()> {
    let mut new =
        old.filter(|it| it.version == version).cloned().unwrap_or(Sources { version, files: Vec::new() });
    let Some(identity) = file.identity().filter(|own| new.files.iter().all(|it| it != own)) else {
        return Ok(());
    };
    // The first is the one that made it.
    if new.files.len() >= MOST_SOURCES {
        new.files.remove(1);
    }
    new.files.push(identity.to_owned());
    etcd.note_sources(old, &new).await.with_context(|| config.etcd_unreachable())
}
