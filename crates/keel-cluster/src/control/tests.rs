use std::time::Duration;

use keel_state::testing::{first_entry, member};
use keel_state::{
    Entry, Epoch, Formats, Member, NodeId, PastEpoch, Report, ShardId, Sizing, Standing, TableSize, Time,
};

use super::beats::{SENDERS_IN_HEARTBEAT, STRANDED_IN_HEARTBEAT};
use super::catch_up::members_in_heartbeat;
use super::reach::{PORTS_IN_HEARTBEAT, weigh};
use super::{Action, Control};
use crate::balance::{NodeLoad, OFFERED_WORKERS};
use crate::heartbeat::{Grades, Heartbeat, Introduction, NodeSet, View};
use crate::paths::{Grade, Paths, SenderReport};
use crate::{
    BeaconPort, MAX_WORKERS, Map, PathCounts, PathReport, Received, Registration, RouterLoss, Sent, Settings,
    Timers, worker_pairs,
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
            &Heartbeat { formats: keel_state::Formats::RUNTIME, stamp, urgent, ..Heartbeat::default() }
                .encode(),
        );
        control.tick(at(millis), true);
        std::iter::from_fn(|| control.poll_action()).filter(|it| matches!(it, Action::Send(..))).count()
    };
    assert_eq!([sends_after(0, 1, false), sends_after(1, 3, false), sends_after(2, 2, true)], [1, 0, 1]);
}

/// To every other node the shard looks well, since its owner is in contact.
#[test]
fn an_owner_that_is_recovering_names_the_silent_nodes_that_its_shard_lists() {
    let (start, later) = (Time::default(), Time::default() + Duration::from_secs(2));
    let mut control = Control::new(&registration(0, 1), Settings { shards: 1, ..SETTINGS }, start);
    (1..4).for_each(|node| _ = control.handle_registration(start, &registration(node, 1)));
    let past = vec![PastEpoch { epoch: Epoch(1), holders: vec![member(2)] }];
    let entry = Entry { epoch: Epoch(2), past, ..first_entry(&[0, 1]) };
    control.handle_snapshot(start, start, &[(ShardId(0), entry)]);
    control.set_reaches_store(true);
    assert_eq!(control.awaited(later).runs, []);
    let standing = Standing::Recovering { awaited: 0b100 };
    control.handle_report(start, Report { shard: ShardId(0), epoch: Epoch(2), standing });
    assert_eq!(control.awaited(start).runs, [], "they have only just fallen silent");
    assert_eq!(control.awaited(later).runs, [1, 2].map(|node| registration(node, 1)));
}

/// Among 48 nodes that have run for years. A longer one would go in pieces, and be lost with either.
#[test]
fn a_heartbeat_with_every_list_full_fits_one_datagram() {
    let Formats { oldest, newest } = Formats::RUNTIME;
    [oldest, newest].into_iter().for_each(|newest| fill_heartbeats(Formats { oldest, newest }));
}

fn fill_heartbeats(formats: Formats) {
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
        backups: vec![Member { node: NodeId(46), ..run }],
        opens_at_ms: 120_000,
        rest_s: keel_state::ShardTime::MAX_SPAN.as_secs() as u32,
        policy: 100_000,
        sizing: Some(
            Sizing::new(TableSize { records: 1 << 26, derived: [1 << 20, 1 << 13, 0] }).finished_in(epoch),
        ),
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
        router_loss: RouterLoss::MOST,
        router_traffic: [u32::MAX; 4],
        reaches_store: true,
        beacon_ports: vec![
            BeaconPort { router: address, address, discriminator: u32::MAX };
            PORTS_IN_HEARTBEAT
        ],
        rival: weigh((2048..4096).map(ShardId)),
        has_recovered: true,
        is_stopping: true,
        excused: if formats.newest.runtime == 16 { all() } else { NodeSet::default() },
        starved_by: u32::MAX,
        lost_sessions: u8::MAX,
        fitness: crate::heartbeat::Fitness::Fit { pace: u16::MAX },
        senders: vec![u32::MAX; SENDERS_IN_HEARTBEAT],
    };
    let span = crate::heartbeat::Span { began_ms: u32::MAX, ended_ms: u32::MAX };
    let hearsay = crate::heartbeat::Testimony { node: run.node, relays: u8::MAX, span };
    let mut heartbeat = Heartbeat {
        testimony: Some(span),
        formats,
        stamp: years,
        echo: Some(years),
        timers: Timers::new(Duration::from_millis(180), Duration::from_secs(60)),
        kept_up_ms: u16::MAX,
        behind_ms: u16::MAX,
        earlier_rest_s: keel_state::ShardTime::MAX_SPAN.as_secs() as u32,
        transit: Some(-(years as i64)),
        view,
        ..Heartbeat::default()
    };
    let resizing = entry.sizing.map(|it| it.towards(TableSize { records: 1 << 25, ..it.size }));
    let moved = Entry { worker: Some(keel_state::WorkerNumber(253)), home: Some(run.node), ..entry.clone() };
    let fullest_page = |(sizing, entry): (_, &Entry), has_stranded| {
        let mut map = Map::new(SETTINGS.shards);
        (4000..4096)
            .for_each(|at| _ = map.learn(Time::default(), ShardId(at), &Entry { sizing, ..entry.clone() }));
        let page = map.pages(members_in_heartbeat(has_stranded), |_, _| true).swap_remove(0);
        page.into_iter().map(|(shard, entry)| (shard, entry.clone())).collect::<Vec<_>>()
    };
    let kinds = [None, entry.sizing, resizing].into_iter().flat_map(|it| [(it, &entry), (it, &moved)]);
    let pages = kinds.flat_map(|kind| [false, true].map(|it| (fullest_page(kind, it), it)));
    for (page, has_stranded) in pages.chain([(Vec::new(), true)]) {
        heartbeat.view.stranded = vec![(shard, epoch); usize::from(has_stranded) * STRANDED_IN_HEARTBEAT];
        let entries = page.len();
        heartbeat.entries = page;
        let ports = heartbeat.view.beacon_ports.clone();
        heartbeat.introduction = (entries == 0).then_some(Introduction { member: run, ports });
        heartbeat.hearsay = (entries == 0).then_some(hearsay);
        // The later workers' numbers take more room.
        for _ in 0..MAX_WORKERS {
            heartbeat.sent = paths.sender_reports(NodeId(1), entries > 0);
            let bytes = heartbeat.encode().len();
            assert!(bytes <= ROOM, "with {entries} entries it has {bytes} bytes");
        }
    }
    let idlest = vec![(u8::MAX, 100_000_000); OFFERED_WORKERS];
    (heartbeat.introduction, heartbeat.load) =
        (None, Some(NodeLoad { packets: u32::MAX, idlest, has_room: true }));
    for _ in 0..MAX_WORKERS {
        heartbeat.sent = paths.sender_reports(NodeId(1), false);
        assert!(heartbeat.encode().len() <= ROOM, "with the load it has {} bytes", heartbeat.encode().len());
    }
}

/// A dead path is known by four rises of its sender's count, so it is found as much later as those are apart.
#[test]
fn a_partner_with_many_workers_hears_of_each_path_often_enough_to_find_it_dead_in_time() {
    let at = |beat| Time::default() + SETTINGS.heartbeat * beat;
    // The counts change at every second beat. At every sixth, a dead path takes 240 ms to find.
    for (workers, peer_workers, beats) in [(64, 64, 2), (12, 13, 6), (MAX_WORKERS, MAX_WORKERS, 6)] {
        let mut control = Control::new(&registration(0, workers), SETTINGS, at(0));
        control.handle_registration(at(0), &registration(1, peer_workers));
        let mut told = Vec::new();
        for beat in 0..beats {
            control.tick(at(beat), true);
            for action in std::iter::from_fn(|| control.poll_action()) {
                if let Action::Send(_, bytes) = action {
                    told.extend(Heartbeat::decode(&bytes).unwrap().sent.iter().map(SenderReport::workers));
                }
            }
        }
        let pairs = worker_pairs(SETTINGS.shards, workers, &registration(1, peer_workers));
        let untold = pairs.iter().filter(|pair| !told.contains(pair)).count();
        assert_eq!(untold, 0, "with {workers} and {peer_workers} workers");
    }
}
