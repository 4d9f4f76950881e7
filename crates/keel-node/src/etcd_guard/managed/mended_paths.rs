//! Puts a member that was cut off back in touch as soon as its partition is mended.
//!
//! TCP has backed off on its streams by then, and etcd dials only once a second. For seconds more it would not be heard, and a
//! takeover would wait for it if another member failed. So its messages are relayed on new connections meanwhile.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_etcd::{End, Relay, Tls};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};
use tracing::info;

use super::report::Report;
use crate::config::{EtcdHost, EtcdPort};

/// An election timeout: 50 ms by default, and many round trips.
const HEARTBEATS_IN_A_TRY: u64 = 5;
/// Each try costs both members a request, so one that reaches all is followed by a rest as long as so many.
const TRIES_IN_A_REST: u32 = 4;
/// After fewer tries TCP has hardly backed off. A link that is only lossy seldom fails so many in a row, and a relay would slow it.
const MISSED_IN_A_CUT: u64 = 10;
/// A member opens a stream again once that has been silent for five seconds, and so ends the relay's part.
const RELAY_FOR: Duration = Duration::from_secs(7);

/// `report` gives that of this server's member.
pub(super) async fn watch(host: &EtcdHost, report: impl AsyncFn() -> Option<Report>) {
    let patience = Duration::from_millis(HEARTBEATS_IN_A_TRY * host.etcd.heartbeat_ms);
    let (mut tries, mut missed) = (interval(patience), BTreeMap::new());
    tries.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tries.tick().await;
        let Some(own) = report().await else { continue };
        let seats = own.rosters().into_iter().flat_map(|rosters| &rosters.applied.seats);
        let calls = seats.filter(|seat| seat.server != host.node.address).map(|&seat| {
            let call = timeout(patience, TcpStream::connect(EtcdPort::Guards.on(seat.server, &host.cluster)));
            async move { (seat, matches!(call.await, Ok(Ok(_)))) }
        });
        let (mut calls, missed_before) = (JoinSet::from_iter(calls), std::mem::take(&mut missed));
        while let Some(Ok((seat, is_reached))) = calls.join_next().await {
            let in_a_row = missed_before.get(&seat.id).copied().unwrap_or(0);
            if !is_reached {
                missed.insert(seat.id, in_a_row + 1);
            } else if in_a_row >= MISSED_IN_A_CUT {
                let ends = [(seat.id, seat.server), (own.disk.member, host.node.address)];
                let ends = ends.map(|(id, server)| End { id, url: host.url(EtcdPort::Peers, server) });
                tokio::spawn(relay(own.etcd_id, ends, host.tls.clone(), host.name_of(seat.server)));
            }
        }
        if missed.is_empty() {
            sleep(TRIES_IN_A_REST * patience).await;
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
