//! What each server tells the others of its member. The guard answers while it waits, and the attendant from then on.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use keel_etcd::{Caller, serve_reader};
use keel_roster::{Disk, Rosters};
use keel_state::{Member, Since};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::super::seal::{Answer, Seal, read_answer};
use super::word::Word;
use crate::config::{EtcdHost, EtcdPort};
use crate::last_run::{self, Seen};

const PATIENCE: Duration = Duration::from_millis(500);
/// A caller that says nothing for this long wants the report in the clear.
const TIME_TO_GREET: Duration = Duration::from_millis(200);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Report {
    /// The cluster id on its disk, or 0.
    pub etcd_id: u64,
    pub disk: Disk,
    /// The server to which a guard of format 15 has left this log, for a new etcd. If that is its own, this is only a claim.
    #[serde(default)]
    pub heir: Option<Ipv4Addr>,
    /// Format 16 has it. It is never set or read.
    #[serde(default)]
    pub heeds_heirs: bool,
    pub activity: Activity,
    /// The highest revision that its log can come to, if that is known.
    #[serde(default, skip_serializing_if = "Since::<16>::omits", deserialize_with = "Since::<16>::read")]
    pub most_revision: Option<i64>,
    /// What the server's node last had from etcd.
    #[serde(default, skip_serializing_if = "Since::<16>::omits", deserialize_with = "Since::<16>::read")]
    pub seen: Option<Seen>,
    #[serde(default, skip_serializing_if = "Since::<16>::omits", deserialize_with = "Since::<16>::read")]
    pub word: Option<Word>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct EndedRun {
    run: Member,
    revision: i64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Activity {
    Waits {
        /// Its disk takes writes.
        can_join: bool,
        /// It cannot come back until it has been removed.
        wants_new_seat: bool,
        /// Format 16 has it. It is never set or read.
        node: Option<EndedRun>,
    },
    Runs {
        has_leader: bool,
        leads: bool,
    },
}

impl Report {
    /// Of a guard with an empty disk.
    pub fn waiting(can_join: bool) -> Self {
        Self {
            etcd_id: 0,
            disk: Disk::default(),
            heir: None,
            heeds_heirs: false,
            activity: Activity::Waits { can_join, wants_new_seat: false, node: None },
            most_revision: None,
            seen: None,
            word: None,
        }
    }

    /// Adds what the server's node and its operator have left in files.
    pub fn with_notes(self, host: &EtcdHost) -> Self {
        Self {
            seen: last_run::seen(&host.node.last_run_file),
            word: Word::standing(&host.etcd.data_dir),
            ..self
        }
    }

    pub fn runs(&self) -> bool {
        matches!(self.activity, Activity::Runs { .. })
    }

    pub fn leads(&self) -> bool {
        matches!(self.activity, Activity::Runs { leads: true, .. })
    }

    pub fn rosters(&self) -> Option<&Rosters> {
        self.disk.rosters.as_ref()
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

pub(super) async fn ask(host: &EtcdHost, servers: impl IntoIterator<Item = Ipv4Addr>) -> Reports {
    let ask = |server| {
        let call = timeout(PATIENCE, call(EtcdPort::Guards.on(server, &host.cluster), Seal::of(host)));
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
    matches!(timeout(PATIENCE, call(address, None)).await, Ok(Ok(_)))
}

async fn call(address: SocketAddrV4, seal: Option<Seal>) -> std::io::Result<Report> {
    let sealed = match seal {
        Some(seal) => seal.call(address).await?,
        None => Answer::Unsealed,
    };
    let json = match sealed {
        Answer::Guard(json) => json,
        Answer::Etcd => Vec::new(),
        Answer::Unsealed => read_answer(TcpStream::connect(address).await?).await,
    };
    Ok(serde_json::from_slice(&json)?)
}

/// Tells whoever connects, since a report is no secret. With TLS it also passes routers' reads on to the server's member.
pub(super) async fn serve<Making>(listener: TcpListener, host: EtcdHost, make: impl Fn() -> Making)
where
    Making: Future<Output = Option<Report>> + Send + 'static,
{
    let member = EtcdPort::Clients.on(host.node.address, &host.cluster);
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            sleep(PATIENCE).await;
            continue;
        };
        let (report, tls) = (tokio::spawn(timeout(PATIENCE, make())), host.tls.clone());
        tokio::spawn(async move {
            let report = async { report.await.ok()?.ok()? };
            let greets = async || timeout(TIME_TO_GREET, stream.peek(&mut [0])).await.is_ok();
            let tls = match tls {
                Some(tls) if greets().await => tls,
                _ => return tell(stream, report.await?).await,
            };
            match timeout(PATIENCE, tls.accept(stream, true)).await.ok()?? {
                Caller::Guard(stream) => tell(stream, report.await?).await,
                Caller::Reader(stream) => serve_reader(stream, member, &tls).await,
            }
        });
    }
}

async fn tell(mut stream: impl AsyncWrite + Unpin, report: Report) -> Option<()> {
    let telling = async {
        stream.write_all(&serde_json::to_vec(&report)?).await?;
        stream.shutdown().await
    };
    timeout(PATIENCE, telling).await.ok()?.ok()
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
