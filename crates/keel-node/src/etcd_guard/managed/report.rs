//! What each server tells the others of its member. The guard answers while it waits, and the attendant from then on.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use keel_roster::{Disk, Estate, Estates, Rosters, Stranger};
use keel_state::Since;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::config::{EtcdHost, EtcdPort};
use crate::last_run::EndedRun;

const LONGEST_REPORT: u64 = 16 << 10;
const PATIENCE: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Report {
    /// The cluster id on its disk, or 0.
    pub etcd_id: u64,
    pub disk: Disk,
    /// See [`Estate::heir`].
    #[serde(default, skip_serializing_if = "Since::<15>::omits", deserialize_with = "Since::<15>::read")]
    pub heir: Option<Ipv4Addr>,
    /// A guard of 0.2.0 does not: it leaves its log to nobody, and starts its member whatever the others have done with theirs.
    #[serde(default, skip_serializing_if = "Since::<15>::omits", deserialize_with = "Since::<15>::read")]
    pub heeds_heirs: bool,
    pub activity: Activity,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Activity {
    Waits {
        /// Its disk takes writes.
        can_join: bool,
        /// It cannot come back until it has been removed.
        wants_new_seat: bool,
        /// The last run of the server's node, if that is known to be over.
        node: Option<EndedRun>,
    },
    Runs {
        has_leader: bool,
        leads: bool,
    },
}

impl Report {
    pub fn runs(&self) -> bool {
        matches!(self.activity, Activity::Runs { .. })
    }

    pub fn leads(&self) -> bool {
        matches!(self.activity, Activity::Runs { leads: true, .. })
    }

    pub fn rosters(&self) -> Option<&Rosters> {
        self.disk.rosters.as_ref()
    }

    pub fn estate(&self) -> Option<Estate> {
        (!self.runs() && self.rosters().is_some())
            .then(|| Estate { disk: self.disk.clone(), heir: self.heir })
    }

    /// That of the roster which it goes by.
    pub fn version(&self) -> usize {
        self.rosters().map_or(0, |rosters| rosters.applied.version())
    }
}

#[derive(Default)]
pub(super) struct Reports {
    pub given: BTreeMap<Ipv4Addr, Report>,
    /// The servers that are on, and on which `keel etcd` does not run.
    pub refused: Vec<Ipv4Addr>,
}

impl Reports {
    /// Of the servers that wait with a log of this etcd.
    pub fn estates(&self, etcd_id: u64) -> Estates {
        let same = self.given.iter().filter(|(_, it)| it.etcd_id == etcd_id);
        same.filter_map(|(&server, it)| Some((server, it.estate()?))).collect()
    }

    /// The servers that have a member's disk of any other etcd, or were emptied to join one.
    pub fn strangers(&self, own_id: u64) -> BTreeMap<Ipv4Addr, Stranger> {
        let is_member = |it: &Report| it.rosters().is_none_or(|rosters| rosters.logged.has(it.disk.member));
        let others = self.given.iter().filter(|(_, it)| ![0, own_id].contains(&it.etcd_id) && is_member(it));
        others.map(|(&server, &Report { etcd_id, heir, .. })| (server, Stranger { etcd_id, heir })).collect()
    }
}

pub(super) async fn ask(host: &EtcdHost, servers: impl IntoIterator<Item = Ipv4Addr>) -> Reports {
    let ask = |server| {
        let call = timeout(PATIENCE, call(EtcdPort::Guards.on(server, &host.cluster)));
        async move { (server, call.await) }
    };
    let mut reports = Reports::default();
    for (server, answer) in servers.into_iter().map(ask).collect::<JoinSet<_>>().join_all().await {
        match answer {
            Ok(Ok(report)) => _ = reports.given.insert(server, report),
            Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused => reports.refused.push(server),
            _ => {}
        }
    }
    reports
}

/// Whether an attendant, or a guard, answers there.
pub(crate) async fn is_attended(address: SocketAddrV4) -> bool {
    matches!(timeout(PATIENCE, call(address)).await, Ok(Ok(_)))
}

async fn call(address: SocketAddrV4) -> std::io::Result<Report> {
    let mut json = Vec::new();
    TcpStream::connect(address).await?.take(LONGEST_REPORT).read_to_end(&mut json).await?;
    Ok(serde_json::from_slice(&json)?)
}

/// Tells whoever connects, and reads nothing.
pub(super) async fn serve<Making>(listener: TcpListener, make: impl Fn() -> Making)
where
    Making: Future<Output = Option<Report>> + Send + 'static,
{
    loop {
        let Ok((mut stream, _)) = listener.accept().await else {
            sleep(PATIENCE).await;
            continue;
        };
        let report = make();
        tokio::spawn(timeout(PATIENCE, async move {
            stream.write_all(&serde_json::to_vec(&report.await?).ok()?).await.ok()
        }));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn format_sample() {
        keel_samples::check("guard", |_| {
            [
                keel_samples::json::<Report>("Report"),
                keel_samples::json::<crate::etcd_guard::admission::Waiting>("Waiting"),
                keel_samples::json::<crate::etcd_guard::managed::own_disk::Emptied>("Emptied"),
            ]
            .concat()
        });
    }
}
