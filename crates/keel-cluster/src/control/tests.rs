use std::time::Duration;

use keel_state::testing::{first_entry, member};
use keel_state::{Entry, Epoch, Member, NodeId, ShardId, Time};

use super::beats::STRANDED_IN_HEARTBEAT;
use super::catch_up::MEMBERS_IN_HEARTBEAT;
use super::reach::{PORTS_IN_HEARTBEAT, weigh};
use super::{Action, Control};
use crate::heartbeat::{Grades, Heartbeat, NodeSet, View};
use crate::paths::{Grade, Paths};
use crate::{
    BeaconPort, MAX_WORKERS, PathCounts, PathReport, Received, Registration, Sent, Settings, Timers,
};

const SETTINGS: Settings = Settings {
    shards: 4096,
    copies: 2,
    heartbeat: Duration::from_millis(10),
    min_timeout: Duration::from_millis(25),
    max_timeout: Duration::from_millis(150),
    rest: Duration::ZERO,
};

fn registration(node: usize, workers: usize) -> Registration {
    Registration::new(member(node), &node.to_string(), "192.0.2.1:1".parse().unwrap(), workers)
}

/// A verdict waits for the answer, and would otherwise wait for the next beat.
#[test]
fn a_question_is_answered_though_a_later_heartbeat_has_overtaken_it() {
    let at = |millis| Time::default() + Duration::from_millis(millis);
    let mut control = Control::new(&registration(0, 1), Settings { shards: 1, ..SETTINGS }, at(0));
    control.handle_registration(at(0), &registration(1, 1));
    let mut sends_after = |millis, stamp, urgent| {
        control.handle_heartbeat(
            at(millis),
            member(1),
            &Heartbeat { stamp, urgent, ..Heartbeat::default() }.encode(),
        );
        control.tick(at(millis), true);
        std::iter::from_fn(|| control.poll_action()).filter(|it| matches!(it, Action::Send(..))).count()
    };
    assert_eq!([sends_after(0, 1, false), sends_after(1, 3, false), sends_after(2, 2, true)], [1, 0, 1]);
}

/// Among 48 nodes that have run for years. A longer one would go in pieces, and be lost with either.
#[test]
fn a_heartbeat_with_every_list_full_fits_one_datagram() {
    /// An MTU of 1,500, less the headers of IP, UDP and the seal.
    const ROOM: usize = 1500 - 28 - 32;
    let (years, nodes) = (1 << 56, || (0..48).map(NodeId));
    let mut paths = Paths::new(MAX_WORKERS, &SETTINGS);
    paths.meet(&registration(1, MAX_WORKERS));
    for worker in 0..MAX_WORKERS {
        let sent = Sent { datagrams: 1 << 41, probes: 1 << 33 };
        let counts = PathCounts { peer: member(1), peer_worker: worker, sent, received: Received::default() };
        paths.handle_report(
            Time::default(),
            &PathReport { worker, paths: vec![counts], ..PathReport::default() },
        );
    }
    let (shard, epoch, run) =
        (ShardId(4095), Epoch(100_000), Member { node: NodeId(47), incarnation: u64::MAX >> 1 });
    let entry = Entry {
        epoch,
        owner: run,
        backups: vec![run],
        opens_at_ms: 120_000,
        policy: 100_000,
        ..first_entry(&[0, 1])
    };
    let (all, address) = (|| nodes().collect::<NodeSet>(), [192, 0, 2, 1].into());
    // Every field is named, so that a new one cannot be left out.
    let view = View {
        hears: all(),
        beyond: vec![all(); keel_state::MAX_RELAYS - 1],
        inbound: Grades::new(nodes().map(|node| (node, Grade::Dead))),
        dead_outbound: all(),
        rejects: all(),
        partners: nodes().collect(),
        height: 1 << 30,
        life: 100_000,
        stranded: vec![(shard, epoch); STRANDED_IN_HEARTBEAT],
        policy: 100_000,
        workers_lag: true,
        store_is_behind: true,
        ready: true,
        unrouted: true,
        unrouted_peers: all(),
        router_loss: u8::MAX,
        router_traffic: [u32::MAX; 4],
        reaches_store: true,
        beacon_ports: vec![
            BeaconPort { router: address, address, discriminator: u32::MAX };
            PORTS_IN_HEARTBEAT
        ],
        rival: weigh((2048..4096).map(ShardId)),
    };
    let heartbeat = Heartbeat {
        stamp: years,
        echo: Some(years),
        timers: Timers::new(Duration::from_millis(180), Duration::from_secs(60)),
        kept_up_ms: u16::MAX,
        behind_ms: u16::MAX,
        transit: Some(-(years as i64)),
        view,
        sent: paths.sender_reports(NodeId(1)),
        entries: vec![(shard, entry); MEMBERS_IN_HEARTBEAT / 2],
        ..Heartbeat::default()
    };
    let bytes = heartbeat.encode().len();
    assert!(bytes <= ROOM, "it has {bytes} bytes");
}
