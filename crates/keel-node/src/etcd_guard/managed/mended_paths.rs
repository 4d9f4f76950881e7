//! Puts a member that was cut off back in touch as soon as its partition is mended.
//!
//! TCP has backed off on its streams by then, and etcd dials only once a second. For seconds more it would not be heard, and a
//! takeover would wait for it if another member failed. So its messages are relayed on new connections meanwhile.

use std::collections::BTreeSet;
use std::time::Duration;

use keel_etcd::{End, LocalMember, Relay, Tls};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};
use tracing::info;

use super::report::Report;
use crate::config::{EtcdHost, EtcdPort};

/// Two election timeouts: 50 ms by default, and many round trips.
const HEARTBEATS_IN_A_TRY: u64 = 10;
/// A member opens a stream again once that has been silent for five seconds, and so ends the relay's part.
const RELAY_FOR: Duration = Duration::from_secs(7);

/// `report` gives that of the `member`.
pub(super) async fn watch(host: &EtcdHost, member: &LocalMember, report: impl AsyncFn() -> Option<Report>) {
    let patience = Duration::from_millis(HEARTBEATS_IN_A_TRY * host.etcd.heartbeat_ms);
    let (mut tries, mut cut_off) = (interval(patience), BTreeSet::new());
    tries.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tries.tick().await;
        if cut_off.is_empty()
            && !matches!(timeout(patience, member.status()).await, Ok(Ok(status)) if !status.has_leader)
        {
            continue;
        }
        let Some(own) = report().await else { continue };
        let seats = own.rosters().into_iter().flat_map(|rosters| &rosters.applied.seats);
        let calls = seats.filter(|seat| seat.server != host.node.address).map(|&seat| {
            let call = timeout(patience, TcpStream::connect(EtcdPort::Guards.on(seat.server, &host.cluster)));
            async move { (seat, matches!(call.await, Ok(Ok(_)))) }
        });
        let (mut calls, were_cut_off) = (JoinSet::from_iter(calls), std::mem::take(&mut cut_off));
        while let Some(Ok((seat, is_reached))) = calls.join_next().await {
            if !is_reached {
                cut_off.insert(seat.id);
            } else if were_cut_off.contains(&seat.id) {
                let ends = [(seat.id, seat.server), (own.disk.member, host.node.address)];
                let ends = ends.map(|(id, server)| End { id, url: host.url(EtcdPort::Peers, server) });
                tokio::spawn(relay(own.etcd_id, ends, host.tls.clone(), host.name_of(seat.server)));
            }
        }
    }
}

/// The far end comes first. If that is a guard that waits, no stream is touched.
async fn relay(etcd_id: u64, ends: [End; 2], tls: Option<Tls>, peer: String) {
    if let Ok(_relay) = Relay::between(etcd_id, &ends, tls.as_ref()).await {
        info!("{peer} is in reach again, and its messages are relayed until etcd has connected anew");
        sleep(RELAY_FOR).await;
    }
}
