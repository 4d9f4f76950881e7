//! Several nodes' disks, with their sinks and scrubs, which talk over loopback and run only when a test says so.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::ops::RangeInclusive;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicUsize, Ordering};

use keel_functions::{BlockEvent, Checkpoint, Plan, Serial};
use keel_node::admin::{self, Identity, Responder, serve};
use keel_node::function::{Envelope, FunctionStatus};
use keel_state::Time;
use tokio::net::TcpListener;
use tokio::sync::Notify;

use super::fixtures::{contacts, credentials, event, plan, registration};
use super::inventory::Query;
use super::*;

#[derive(Default)]
struct Faults {
    /// As with a bad sector: a file cannot be read through, but lines can be added to it.
    is_unreadable: AtomicBool,
    /// It never answers a scrub that sends it lines.
    is_stuck: AtomicBool,
    has_stuck: Notify,
    /// In any one request.
    most_files: AtomicUsize,
    /// For each file of a request, one after another.
    sync_ms: AtomicUsize,
}

#[derive(Clone)]
struct Server {
    disk: LocalDisk,
    faults: Arc<Faults>,
    pages_read: Arc<AtomicUsize>,
    calendar_ahead_ms: Arc<AtomicI64>,
}

impl Responder for Server {
    async fn respond(&self, _: &admin::Caller, request: admin::Request) -> Option<admin::Response> {
        let admin::Request::Function(request) = request else { return None };
        Some(admin::Response::Function(Envelope::reply::<Request>(&self.answer(request.open()?).await?)))
    }
}

impl Server {
    async fn answer(&self, request: Request) -> Option<Response> {
        let words = |error: anyhow::Error| error.to_string();
        match request {
            Request::Store(entries) => {
                let files = BTreeSet::from_iter(entries.iter().map(files::file_of));
                self.faults.most_files.fetch_max(files.len(), Ordering::Relaxed);
                let syncs_ms = files.len() * self.faults.sync_ms.load(Ordering::Relaxed);
                tokio::time::sleep(Duration::from_millis(syncs_ms as u64)).await;
                Some(Response::Stored(self.disk.append(plan(), entries).await.map_err(words)))
            }
            Request::Scrub(Query::Digests(..)) if self.faults.is_unreadable.load(Ordering::Relaxed) => {
                Some(Response::Scrub(Err("input/output error".to_owned())))
            }
            Request::Scrub(Query::Append(..)) if self.faults.is_stuck.load(Ordering::Relaxed) => {
                self.faults.has_stuck.notify_one();
                std::future::pending().await
            }
            Request::Scrub(query) => {
                self.pages_read.fetch_add(matches!(query, Query::Digests(..)).into(), Ordering::Relaxed);
                Some(Response::Scrub(self.disk.answer(query).await.map_err(words)))
            }
            Request::Calendar(None) => {
                let ahead_ms = self.calendar_ahead_ms.load(Ordering::Relaxed);
                Some(Response::Calendar(calendar_ms().saturating_add_signed(ahead_ms), None))
            }
            _ => None,
        }
    }
}

/// With how many entries have been confirmed.
#[derive(Clone, Default)]
struct View(Arc<Mutex<Option<Contacts>>>, Arc<AtomicUsize>);

impl Host for View {
    fn confirm(&self, entries: Vec<Entry>, _: Sinks) {
        self.1.fetch_add(entries.len(), Ordering::Relaxed);
    }

    fn checkpoint(&self) {}

    fn plan(&self) -> Arc<Plan> {
        plan()
    }

    async fn needs_room(&self) -> bool {
        false
    }

    async fn contacts(&self) -> Option<Contacts> {
        self.0.lock().unwrap().clone()
    }
}

struct Node {
    view: View,
    disk: LocalDisk,
    faults: Arc<Faults>,
    sink: DiskSink<View>,
    debt: Debt,
    troubles: Troubles,
    calendar_ahead_ms: Arc<AtomicI64>,
}

struct Cluster {
    root: PathBuf,
    members: Vec<Registration>,
    nodes: Vec<Node>,
    pages_read: Arc<AtomicUsize>,
}

impl Cluster {
    /// A letter for each node's zone, or a dot.
    async fn new(name: &str, zones: &str) -> Self {
        Self::keeping(name, zones, |_| None).await
    }

    async fn keeping(name: &str, zones: &str, keep_days: fn(u8) -> Option<u32>) -> Self {
        let root = std::env::temp_dir().join(format!("keel-disks-{}-{name}", std::process::id()));
        let mut cluster = Self { root, members: Vec::new(), nodes: Vec::new(), pages_read: Arc::default() };
        for (id, zone) in (0..).zip(zones.chars()) {
            let ip = Ipv4Addr::new(127, 0, 0, 1 + id);
            let listener = TcpListener::bind((ip, 0)).await.unwrap();
            let me = registration(id, zone, SocketAddrV4::new(ip, listener.local_addr().unwrap().port()));
            let (view, troubles) = (View::default(), Troubles::default());
            let debt = Debt::new(troubles.clone());
            let files = Files::at(cluster.folder(id.into()), plan());
            files.prepare().unwrap();
            let disk = LocalDisk::new(files, keep_days(id), troubles.clone());
            let faults = Arc::<Faults>::default();
            let identity =
                Identity { cluster: credentials().cluster, node: me.member.node, address: me.address };
            let (pages_read, calendar_ahead_ms) = (cluster.pages_read.clone(), Arc::<AtomicI64>::default());
            let server = Server {
                disk: disk.clone(),
                faults: faults.clone(),
                pages_read,
                calendar_ahead_ms: calendar_ahead_ms.clone(),
            };
            tokio::spawn(serve(listener, credentials().keys, identity, server));
            let sink =
                DiskSink::new(view.clone(), disk.clone(), credentials(), troubles.clone(), debt.clone());
            cluster.members.push(me);
            cluster.nodes.push(Node { view, disk, faults, sink, debt, troubles, calendar_ahead_ms });
        }
        cluster.cut_off(&[]);
        cluster
    }

    fn cut_off(&self, away: &[usize]) {
        for (me, node) in self.nodes.iter().enumerate().take(self.members.len()) {
            *node.view.0.lock().unwrap() = Some(contacts(&self.members, me, away));
        }
    }

    /// Returns whether they are confirmed.
    async fn store(&mut self, node: usize, numbers: RangeInclusive<u64>) -> bool {
        self.nodes[node].sink.store(&numbers.map(event).collect::<Vec<_>>()).await
    }

    /// As when the node starts.
    fn scrubber(&self, node: usize) -> Scrubber {
        let Node { disk, debt, troubles, .. } = &self.nodes[node];
        Scrubber::new(disk.clone(), credentials(), troubles.clone(), debt.clone())
    }

    async fn look(&self, node: usize, scrubber: &mut Scrubber) {
        scrubber.look(&self.nodes[node].view.contacts().await.unwrap(), Duration::ZERO).await;
    }

    async fn scrub(&self, nodes: &[usize]) {
        for &node in nodes {
            self.look(node, &mut self.scrubber(node)).await;
        }
    }

    fn folder(&self, node: usize) -> PathBuf {
        self.root.join(format!("n{node}"))
    }

    fn paths(&self, node: usize) -> Vec<PathBuf> {
        let within =
            |folder: PathBuf| fs::read_dir(folder).into_iter().flatten().map(|it| it.unwrap().path());
        within(self.folder(node)).flat_map(within).collect()
    }

    /// Sorted, with any repeats.
    fn lines(&self, node: usize) -> Vec<String> {
        let text: String = self.paths(node).iter().map(|path| fs::read_to_string(path).unwrap()).collect();
        let mut lines: Vec<_> = text.lines().map(str::to_owned).collect();
        lines.sort();
        lines
    }

    fn counts(&self) -> Vec<usize> {
        (0..self.nodes.len()).map(|node| self.lines(node).len()).collect()
    }

    fn break_disk(&self, node: usize) {
        fs::remove_dir_all(self.folder(node)).and_then(|()| fs::write(self.folder(node), "")).unwrap();
    }

    fn warnings(&self, node: usize) -> String {
        self.nodes[node].troubles.list().concat()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let _ = fs::remove_dir_all(&self.root);
    }
}

#[tokio::test]
async fn a_zone_that_was_away_gets_the_next_event_and_those_that_it_missed() {
    let mut cluster = Cluster::new("zone", "abab").await;
    let mut scrubber = cluster.scrubber(0);
    cluster.look(0, &mut scrubber).await;
    cluster.cut_off(&[1, 3]);
    assert!(cluster.store(0, 1..=5).await);
    cluster.look(0, &mut scrubber).await;
    cluster.cut_off(&[]);
    assert!(cluster.store(0, 6..=6).await);
    assert_eq!(cluster.counts(), [6, 1, 5, 0]);
    assert!(cluster.warnings(0).contains("does not reach a second zone"));

    cluster.look(0, &mut scrubber).await;
    assert_eq!(cluster.counts(), [6, 1, 5, 5]);
    assert_eq!(cluster.warnings(0), "");
}

#[tokio::test]
async fn damage_that_changes_neither_size_nor_date_is_mended_once_its_proof_has_lapsed() {
    let mut cluster = Cluster::new("rot", "ab").await;
    assert!(cluster.store(0, 1..=3).await);
    cluster.scrub(&[0]).await;
    let (path, sound) = (cluster.paths(1).remove(0), cluster.lines(0));
    let date = path.metadata().unwrap().modified().unwrap();
    fs::write(&path, fs::read_to_string(&path).unwrap().replacen("100.64", "100.65", 1)).unwrap();
    fs::File::open(&path).unwrap().set_modified(date).unwrap();
    let is_whole = async || {
        cluster.scrub(&[0]).await;
        sound.iter().all(|line| cluster.lines(1).contains(line))
    };
    assert!(!is_whole().await, "it is not read at every pass");
    let ledger = cluster.folder(0).join("scrubbed.json");
    let mut proofs: serde_json::Value = serde_json::from_slice(&fs::read(&ledger).unwrap()).unwrap();
    for proof in proofs.as_object_mut().unwrap().values_mut() {
        proof["read_ms"] = (calendar_ms() - 31 * 24 * HOUR_MS).into();
    }
    fs::write(ledger, proofs.to_string()).unwrap();
    assert!(is_whole().await);
}

#[tokio::test]
async fn nothing_is_confirmed_within_one_zone_while_any_disk_of_another_works() {
    for working in 3..8 {
        let mut cluster = Cluster::new("strict", "aaabbbbb").await;
        (3..8).filter(|&node| node != working).for_each(|node| cluster.break_disk(node));
        for node in 0..3 {
            assert!(cluster.store(node, 1..=1).await);
            assert!(!cluster.warnings(node).contains("does not reach a second zone"));
        }
        let mut expected = [1, 1, 1, 0, 0, 0, 0, 0];
        expected[working] = 3;
        assert_eq!(cluster.counts(), expected);
    }
}

#[tokio::test]
async fn with_no_such_disk_events_are_on_two_servers_and_warned_of_from_the_first_until_they_are_copied() {
    let mut cluster = Cluster::new("one-zone", "aaabbbbb").await;
    let mut scrubber = cluster.scrubber(0);
    cluster.look(0, &mut scrubber).await;
    (3..8).for_each(|node| cluster.break_disk(node));
    for (node, number) in [(0, 2), (7, 3)] {
        let before = cluster.counts();
        assert!(cluster.store(node, number..=number).await);
        let added = Vec::from_iter(cluster.counts().iter().zip(before).map(|(now, before)| now - before));
        assert!(added.iter().sum::<usize>() == 2 && !added.contains(&2), "not on two servers: {added:?}");
        assert!(cluster.warnings(node).contains("does not reach a second zone"));
    }
    cluster.look(0, &mut scrubber).await;

    (3..8).for_each(|node| fs::remove_file(cluster.folder(node)).unwrap());
    let repaired_at = std::time::Instant::now();
    let in_other_zone = |cluster: &Cluster| Vec::from_iter((3..8).flat_map(|node| cluster.lines(node)));
    while in_other_zone(&cluster).is_empty() {
        assert!(cluster.warnings(0).contains("does not reach a second zone"));
        assert!(repaired_at.elapsed() < Duration::from_secs(30), "docs/features/logging.md allows no longer");
        assert!(cluster.store(0, 4..=4).await);
    }
    cluster.look(0, &mut scrubber).await;
    let copied = in_other_zone(&cluster);
    assert!(cluster.lines(0).iter().all(|line| copied.contains(line)));
    assert_eq!(cluster.warnings(0), "");
}

#[tokio::test]
async fn a_zone_whose_disk_is_repaired_gets_its_copy_with_no_further_event_and_is_warned_of_until_then() {
    let mut cluster = Cluster::new("repaired", "aab").await;
    let mut scrubber = cluster.scrubber(0);
    cluster.break_disk(2);
    assert!(cluster.store(0, 1..=3).await);
    cluster.look(0, &mut scrubber).await;
    fs::remove_file(cluster.folder(2)).and_then(|()| fs::create_dir(cluster.folder(2))).unwrap();
    for waited_s in 0.. {
        if cluster.counts() == [3; 3] {
            break;
        }
        assert!(waited_s < 120 && cluster.warnings(0).contains("does not reach a second zone"));
        tokio::time::sleep(Duration::from_secs(1)).await;
        cluster.look(0, &mut scrubber).await;
    }
    assert_eq!(cluster.warnings(0), "");
}

#[tokio::test]
async fn a_pass_does_not_end_the_warning_of_events_that_stayed_in_one_zone_after_it_began() {
    let mut cluster = Cluster::new("meanwhile", "aab").await;
    assert!(cluster.store(0, 1..=1).await);
    tokio::join!(cluster.scrub(&[0]), async { cluster.nodes[0].debt.warn() });
    assert!(cluster.warnings(0).contains("does not reach a second zone"));
}

#[tokio::test]
async fn the_only_disk_that_works_gets_each_event_once() {
    let mut cluster = Cluster::new("once", "...").await;
    (0..2).for_each(|node| cluster.break_disk(node));
    for last in 1..=3 {
        assert!(!cluster.store(0, 1..=last).await);
    }
    fs::remove_file(cluster.folder(1)).unwrap();
    assert!(cluster.store(0, 1..=3).await);
    assert_eq!(cluster.counts(), [0, 3, 3]);
}

#[tokio::test]
async fn a_slow_disk_is_given_no_more_files_at_once_than_it_can_sync_in_time() {
    let mut cluster = Cluster::new("slow", "..").await;
    cluster.nodes[0]
        .sink
        .store_and_confirm((0..200).map(|at| (ShardId(at % 100), event(1).1)).collect())
        .await;
    assert_eq!((cluster.counts(), cluster.warnings(0)), (vec![200; 2], String::new()));
    let most = cluster.nodes[1].faults.most_files.load(Ordering::Relaxed);
    assert!(Duration::from_millis(150) * most as u32 <= requests::PATIENCE, "{most}");
}

#[tokio::test]
async fn a_disk_that_syncs_one_file_at_a_time_gets_fewer_until_it_keeps_up() {
    let mut cluster = Cluster::new("serial", "..").await;
    cluster.nodes[1].faults.sync_ms.store(250, Ordering::Relaxed);
    let entries = Vec::from_iter((0..16).map(|shard| (ShardId(shard), event(1).1)));
    for tries in 1.. {
        cluster.nodes[0].sink.store_and_confirm(entries.clone()).await;
        if cluster.warnings(0).is_empty() {
            break;
        }
        assert!(tries < 5, "{}", cluster.warnings(0));
    }
}

#[tokio::test]
async fn a_node_without_a_disk_finds_two_in_different_zones() {
    let mut cluster = Cluster::new("diskless", "aabb").await;
    cluster.break_disk(0);
    assert!(cluster.store(0, 1..=1).await);
    assert_eq!(cluster.counts(), [0, 1, 1, 0]);
}

#[tokio::test]
async fn a_node_that_is_reached_in_anothers_place_is_no_second_disk() {
    let mut cluster = Cluster::new("reflected", "..").await;
    cluster.members[1].address = cluster.members[0].address;
    cluster.cut_off(&[]);
    assert!(!cluster.store(0, 1..=1).await);
}

#[tokio::test]
async fn warnings_end_with_their_cause_though_there_is_nothing_more_to_write() {
    let mut cluster = Cluster::new("mended", "..").await;
    (0..2).for_each(|node| cluster.break_disk(node));
    assert!(!cluster.store(0, 1..=1).await);
    cluster.nodes[0].sink.try_again().await;
    assert_eq!(cluster.nodes[0].troubles.list().len(), 2);
    (0..2).for_each(|node| fs::remove_file(cluster.folder(node)).unwrap());
    cluster.nodes[0].sink.try_again().await;
    assert_eq!(cluster.warnings(0) + &cluster.warnings(1), "");
}

#[tokio::test]
async fn a_bad_file_holds_up_no_other_while_only_two_disks_are_left() {
    for (node, hangs) in [(0, false), (1, false), (0, true), (1, true)] {
        let mut cluster = Cluster::new(&format!("bad-file-{node}-{hangs}"), "..").await;
        let entries = [0, 1, 2].map(|shard| (ShardId(shard), event(1).1));
        let (hour, shard) = files::file_of(&entries[1]);
        let path = cluster.nodes[node].disk.files.path(hour, shard);
        fs::create_dir_all(if hangs { path.parent().unwrap() } else { &path }).unwrap();
        let lock = hangs.then(|| File::create(&path).unwrap());
        if let Some(lock) = &lock {
            lock.lock().unwrap();
            assert!(cluster.nodes[node].disk.files.append(&entries[1..2]).is_err());
        }
        cluster.nodes[0].sink.store_and_confirm(entries.into()).await;
        assert_eq!(cluster.nodes[0].view.1.load(Ordering::Relaxed), 2, "{node} {hangs}");
        assert!(cluster.warnings(0).contains("two disks"), "{}", cluster.warnings(0));
    }
}

#[tokio::test]
async fn a_disk_that_hangs_counts_as_broken() {
    let mut cluster = Cluster::new("hung", "...").await;
    assert!(cluster.store(0, 1..=1).await);
    let lock = File::open(&cluster.paths(0)[0]).unwrap();
    lock.lock().unwrap();
    for number in [2, 3] {
        assert!(cluster.store(0, number..=number).await);
    }
    assert_eq!(cluster.counts(), [1, 3, 2]);
    assert!(cluster.warnings(0).contains("does not answer"));
}

#[tokio::test]
async fn a_disk_that_comes_back_empty_or_old_gets_back_all_that_it_had() {
    let mut cluster = Cluster::new("refill", "....").await;
    for node in 0..4 {
        assert!(cluster.store(node, 100 * node as u64..=100 * node as u64 + 99).await);
    }
    cluster.scrub(&[0, 1, 2, 3]).await;
    let had = cluster.lines(1);
    let halve = |path: &PathBuf| {
        let text = fs::read_to_string(path).unwrap();
        fs::write(path, text.split_inclusive('\n').take(text.lines().count() / 2).collect::<String>())
            .unwrap();
    };
    // The same disk can be lost in the same way twice.
    for is_empty in [true, true, false] {
        match is_empty {
            true => fs::remove_dir_all(cluster.folder(1)).unwrap(),
            false => cluster.paths(1).iter().for_each(halve),
        }
        cluster.scrub(&[0, 1, 2, 3]).await;
        let copies = |line: &String| (0..4).filter(|&node| cluster.lines(node).contains(line)).count();
        assert!(had.iter().step_by(7).all(|line| copies(line) == 2));
        assert!(cluster.lines(1) == had, "{:?}", cluster.counts());
        assert_eq!(cluster.counts(), [200; 4]);
    }
}

#[tokio::test]
async fn a_small_file_that_hangs_stops_neither_the_scrub_nor_the_expiry() {
    let mut cluster = Cluster::new("fifos", "..").await;
    assert!(cluster.store(0, 1..=1).await);
    let fifos = ["scrubbed.json", "scrubbed.new", "uptime"].map(|name| cluster.folder(0).join(name));
    assert!(std::process::Command::new("mkfifo").args(fifos).status().unwrap().success());
    assert!(cluster.nodes[0].disk.files.expiry(now()).delete_older_than(1, now(), calendar_ms()).is_err());
    cluster.scrub(&[0]).await;
    fs::remove_dir_all(cluster.folder(1)).unwrap();
    cluster.scrub(&[0]).await;
    assert_eq!(cluster.lines(1).len(), 1);
}

#[tokio::test]
async fn a_file_of_many_pages_is_compared_whole_and_its_damage_is_not_copied() {
    let mut cluster = Cluster::new("pages", "..").await;
    let numbered = |number| match event(1) {
        (shard, LogEntry::Event(it, serial)) => (shard, LogEntry::Event(it, Serial { number, ..serial })),
        _ => unreachable!(),
    };
    assert!(cluster.nodes[0].sink.store(&(0..15_000).map(numbered).collect::<Vec<_>>()).await);
    let sound: BTreeSet<_> = cluster.lines(0).into_iter().collect();
    for (node, number) in [(0, r#""number":7,"#), (1, r#""number":14999,"#)] {
        let path = &cluster.paths(node)[0];
        fs::write(path, fs::read_to_string(path).unwrap().replace(number, r#""number":0,"#)).unwrap();
    }
    cluster.scrub(&[0, 1]).await;
    assert_eq!(cluster.counts(), [15_001; 2]);
    assert!([0, 1].iter().all(|&node| sound.is_subset(&cluster.lines(node).into_iter().collect())));
}

#[tokio::test]
async fn what_a_node_had_is_copied_once_it_is_forgotten_but_not_while_it_is_away() {
    let mut cluster = Cluster::new("forgotten", "...").await;
    assert!(cluster.store(1, 1..=100).await);
    cluster.scrub(&[1]).await;
    let read = cluster.pages_read.load(Ordering::Relaxed);
    let mut scrubber = cluster.scrubber(1);
    cluster.scrub(&[1]).await;
    cluster.cut_off(&[2]);
    cluster.look(1, &mut scrubber).await;
    assert_eq!((cluster.counts(), cluster.pages_read.load(Ordering::Relaxed)), (vec![0, 100, 100], read));

    cluster.members.pop();
    cluster.cut_off(&[]);
    cluster.look(1, &mut scrubber).await;
    assert_eq!(cluster.counts(), [100; 3]);
}

#[tokio::test]
async fn copies_are_in_doubt_from_each_start_and_each_forgetting_until_every_disk_has_been_compared() {
    let mut cluster = Cluster::new("doubt", "....").await;
    assert!(cluster.store(2, 1..=5).await);
    let mut scrubber = cluster.scrubber(2);
    let doubt = |cluster: &Cluster| {
        let Node { disk, view, .. } = &cluster.nodes[2];
        disk.doubt.trouble(view.0.lock().unwrap().as_ref().unwrap()).unwrap_or_default()
    };
    for _ in 0..2 {
        cluster.members[3].member.incarnation += 1;
        cluster.cut_off(&[]);
        assert_eq!(doubt(&cluster), FunctionStatus::FILES_UNCHECKED);
        cluster.look(2, &mut scrubber).await;
        assert_eq!(doubt(&cluster), "");
    }
    cluster.cut_off(&[3]);
    assert_eq!(doubt(&cluster), "");

    cluster.members.pop();
    for away in [&[1][..], &[]] {
        cluster.cut_off(away);
        assert_eq!(doubt(&cluster), FunctionStatus::FILES_OF_FORGOTTEN);
        cluster.look(2, &mut scrubber).await;
    }
    assert_eq!((cluster.counts(), doubt(&cluster)), (vec![5, 0, 5, 5], String::new()));
}

#[tokio::test]
async fn a_cluster_that_starts_node_by_node_does_not_double_an_old_log() {
    let mut cluster = Cluster::new("cold", "...").await;
    assert!(cluster.store(0, 1..=100).await);
    cluster.cut_off(&[1]);
    cluster.scrub(&[0]).await;
    assert!(cluster.warnings(0).contains("n1 is away"));
    cluster.cut_off(&[]);
    cluster.scrub(&[0]).await;
    assert_eq!((cluster.counts(), cluster.warnings(0)), (vec![100, 100, 0], String::new()));
}

#[tokio::test]
async fn the_steps_of_the_calendar_are_restored_too() {
    let mut cluster = Cluster::new("steps", "..").await;
    let (shard, LogEntry::Event(BlockEvent { time_ms, .. }, last)) = event(1) else { unreachable!() };
    let step = Checkpoint { time_ms, last, skew_ms: 60_000, ..Checkpoint::first(last.log_ms) };
    assert!(cluster.nodes[0].sink.store(&[(shard, LogEntry::Checkpoint(step))]).await);
    for lost in [cluster.folder(1).join("steps"), cluster.folder(1)] {
        fs::remove_dir_all(lost).unwrap();
        cluster.scrub(&[0]).await;
        assert_eq!(cluster.counts(), [2, 2]);
    }
}

#[tokio::test]
async fn a_checkpoint_says_how_far_most_calendars_are_from_its_own() {
    const HOUR_MS: i64 = 3_600_000;
    let (cluster, peers) = (Cluster::new("calendars", "...").await, PeerCalendars::default());
    for (ahead, away, expected) in
        [([0, 5], &[][..], 0), ([-2, -5], &[], -2), ([0, 5], &[1], 5), ([0, 0], &[1, 2], 5), ([0, 0], &[], 0)]
    {
        for (node, hours) in cluster.nodes[1..].iter().zip(ahead) {
            node.calendar_ahead_ms.store(hours * HOUR_MS, Ordering::Relaxed);
        }
        peers.compare(&contacts(&cluster.members, 0, away), &credentials()).await;
        let mut entries = [event(1), (ShardId(0), LogEntry::Checkpoint(Checkpoint::first(1)))];
        peers.note_in(&mut entries);
        let [_, (_, LogEntry::Checkpoint(Checkpoint { peers_ahead_ms, .. }))] = entries else {
            unreachable!()
        };
        assert!(peers_ahead_ms.abs_diff(expected * HOUR_MS) < 60_000, "{ahead:?} {away:?}: {peers_ahead_ms}");
    }
}

#[tokio::test]
async fn hours_that_a_node_has_expired_are_not_sent_to_it_again() {
    let mut cluster = Cluster::keeping("expired", "..", |node| (node == 1).then_some(1)).await;
    assert!(cluster.store(0, 1..=1).await);
    fs::remove_dir_all(cluster.folder(1)).unwrap();
    cluster.scrub(&[0]).await;
    assert_eq!((cluster.counts(), cluster.warnings(0)), (vec![1, 0], String::new()));
}

#[tokio::test]
async fn lines_are_not_added_to_a_file_that_cannot_be_read() {
    let mut cluster = Cluster::new("bad-sector", "...").await;
    assert!(cluster.store(0, 1..=5).await);
    cluster.scrub(&[0]).await;
    assert!(cluster.store(0, 6..=6).await);
    cluster.nodes[1].faults.is_unreadable.store(true, Ordering::Relaxed);
    cluster.cut_off(&[2]);
    cluster.scrub(&[0, 0]).await;
    assert_eq!(cluster.counts(), [6, 6, 0]);
    assert!(cluster.warnings(0).contains("input/output error"));
    cluster.cut_off(&[]);
    cluster.scrub(&[0, 0]).await;
    assert_eq!((cluster.counts(), cluster.warnings(0)), (vec![6, 6, 6], String::new()));
}

#[tokio::test]
async fn a_pass_does_not_go_on_with_nodes_that_have_changed_since_it_began() {
    let mut cluster = Cluster::new("stale", "...").await;
    assert!(cluster.store(0, 1..=200).await);
    cluster.scrub(&[0]).await;
    fs::remove_dir_all(cluster.folder(1)).unwrap();
    let (Node { view, .. }, faults) = (&cluster.nodes[0], &cluster.nodes[1].faults);
    faults.is_stuck.store(true, Ordering::Relaxed);
    let mut scrubber = cluster.scrubber(0);
    let fail = async {
        faults.has_stuck.notified().await;
        cluster.cut_off(&[1]);
    };
    tokio::join!(scrubber.turn(view, Duration::ZERO), fail);
    assert_eq!(cluster.counts(), [200, 0, 0]);

    faults.is_stuck.store(false, Ordering::Relaxed);
    cluster.cut_off(&[]);
    scrubber.turn(view, Duration::ZERO).await;
    assert_eq!((cluster.counts(), cluster.warnings(0)), (vec![200, 200, 0], String::new()));
}

#[tokio::test]
async fn hours_that_wait_for_a_node_which_left_while_it_was_being_filled_are_warned_of() {
    let mut cluster = Cluster::new("half-filled", "...").await;
    assert!(cluster.store(0, 1..=200).await);
    cluster.scrub(&[0]).await;
    fs::remove_dir_all(cluster.folder(1)).unwrap();
    let faults = &cluster.nodes[1].faults;
    faults.is_stuck.store(true, Ordering::Relaxed);
    tokio::select! {
        () = cluster.scrub(&[0]) => unreachable!(),
        () = faults.has_stuck.notified() => cluster.cut_off(&[1]),
    }
    cluster.scrub(&[0]).await;
    assert_eq!(cluster.counts(), [200, 0, 0]);
    assert!(cluster.warnings(0).contains("n1 is away"), "{}", cluster.warnings(0));

    faults.is_stuck.store(false, Ordering::Relaxed);
    cluster.cut_off(&[]);
    cluster.scrub(&[0, 0]).await;
    cluster.cut_off(&[1]);
    cluster.scrub(&[0]).await;
    assert_eq!((cluster.counts(), cluster.warnings(0)), (vec![200, 200, 0], String::new()));
}

#[tokio::test]
async fn what_a_disk_had_is_copied_once_it_has_been_unreadable_for_long() {
    let mut cluster = Cluster::new("written-off", "...").await;
    assert!(cluster.store(0, 1..=100).await);
    cluster.scrub(&[0]).await;
    cluster.break_disk(1);
    cluster.scrub(&[0]).await;
    assert_eq!(cluster.counts(), [100, 0, 0]);

    cluster.cut_off(&[2]);
    let mut scrubber = cluster.scrubber(0);
    scrubber.write_off_after = Duration::ZERO;
    cluster.look(0, &mut scrubber).await;
    assert!(cluster.warnings(0).contains("n1"));
    cluster.cut_off(&[]);
    cluster.look(0, &mut scrubber).await;
    assert_eq!((cluster.counts(), cluster.warnings(0)), (vec![100, 0, 100], String::new()));
}

/// The events are dated years ago.
#[tokio::test]
async fn an_hour_that_a_slow_calendar_dated_long_ago_is_restored_for_as_long_as_it_is_kept() {
    let mut cluster = Cluster::keeping("slow-calendar", "..", |node| Some([10, 2][usize::from(node)])).await;
    assert!(cluster.store(0, 1..=1).await);
    let expiry = cluster.nodes[0].disk.files.expiry(Time::default());
    for (days, restored) in [(0, 1), (1, 1), (2, 0)] {
        let now = Time::default() + Duration::from_secs(days * 86_400);
        expiry.delete_older_than(10, now, calendar_ms()).unwrap();
        fs::remove_dir_all(cluster.folder(1)).unwrap();
        cluster.scrub(&[0]).await;
        let has = |node| cluster.paths(node).iter().filter(|it| it.ends_with("shard-0.jsonl")).count();
        assert_eq!([has(0), has(1)], [1, restored], "after {days} days");
    }
}

#[tokio::test]
async fn a_node_that_keeps_restarting_does_not_stop_the_scrub() {
    let mut cluster = Cluster::new("flapping", "...").await;
    assert!(cluster.store(0, 1..=1).await);
    fs::remove_dir_all(cluster.folder(1)).unwrap();
    let (view, mut scrubber) = (cluster.nodes[0].view.clone(), cluster.scrubber(0));
    tokio::spawn(async move {
        loop {
            view.0.lock().unwrap().as_mut().unwrap().present[1].member.incarnation += 1;
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    });
    for _ in 0..8 {
        if cluster.counts().iter().sum::<usize>() < 2 {
            scrubber.turn(&cluster.nodes[0].view, Duration::from_millis(700)).await;
        }
    }
    assert!(cluster.counts().iter().sum::<usize>() >= 2);
}

#[tokio::test]
async fn an_hour_that_was_restored_expires_with_its_original_and_no_sooner() {
    let mut cluster = Cluster::new("restored-age", "..").await;
    let run_for = |cluster: &Cluster, node: usize, days: u64| {
        let expiry = cluster.nodes[node].disk.files.expiry(Time::default());
        for now in [0, days].map(|days| Time::default() + Duration::from_secs(days * 86_400)) {
            expiry.delete_older_than(10, now, calendar_ms()).unwrap();
        }
        cluster.paths(node).iter().any(|path| path.ends_with("shard-0.jsonl"))
    };
    for is_written_since in [false, true] {
        assert!(cluster.store(0, 1..=5).await);
        assert!(run_for(&cluster, 0, 8));
        fs::remove_dir_all(cluster.folder(1)).unwrap();
        if is_written_since {
            cluster.nodes[1].disk.append(plan(), vec![event(6)]).await.unwrap();
        }
        cluster.scrub(&[0]).await;
        assert!(run_for(&cluster, 1, 2));
        assert_eq!(run_for(&cluster, 1, 1), is_written_since);
    }
}

#[tokio::test]
async fn every_folder_on_the_way_to_a_new_file_is_synced() {
    let cluster = Cluster::new("synced", ".").await;
    let (hour, mut synced) = (cluster.folder(0).join("hour"), Vec::new());
    fs::create_dir(&hour).unwrap();
    files::sync_folders(&hour, |folder| folder.metadata().map(|it| synced.push(it.ino()))).unwrap();
    assert!(
        synced.starts_with(
            &hour.ancestors().take(4).map(|it| it.metadata().unwrap().ino()).collect::<Vec<_>>()
        )
    );
}

#[tokio::test]
async fn a_node_with_no_hour_left_still_lists_the_other_disks() {
    let mut cluster = Cluster::new("archived", "..").await;
    let seen =
        |cluster: &Cluster| cluster.nodes[0].disk.last_seen.with(&cluster.members[1].name).unwrap().len();
    assert!(cluster.store(0, 1..=1).await);
    cluster.scrub(&[0]).await;
    assert_eq!(seen(&cluster), 1);
    for file in [0, 1].into_iter().flat_map(|node| cluster.paths(node)) {
        fs::remove_dir_all(file.parent().unwrap()).unwrap();
    }
    cluster.scrub(&[0]).await;
    assert_eq!(seen(&cluster), 0);
}

impl Cluster {
    /// Of the last node's folder, by the others.
    async fn salvage(&self) -> Result<usize> {
        let (last, credentials) = (self.nodes.len() - 1, &credentials());
        let (files, nodes) = (&self.nodes[last].disk.files, &self.members[..last]);
        Salvage { files, counts_idle: false, flows: FlowStore::new(files, 1), nodes, credentials }.run().await
    }
}

/// No node has a mark of it, so only the disk itself can tell.
#[tokio::test]
async fn an_ended_log_that_an_earlier_release_wrote_is_salvaged_into_two_zones() {
    let cluster = Cluster::new("salvaged", "aaba").await;
    let write = |node: usize, numbers: RangeInclusive<u64>| {
        cluster.nodes[node].disk.files.append(&Vec::from_iter(numbers.map(event))).unwrap()
    };
    write(3, 1..=300);
    // Old disks, of one zone.
    [0, 1].into_iter().for_each(|node| write(node, 1..=100));
    assert_eq!(cluster.salvage().await.unwrap(), 200);
    let zone_a = BTreeSet::from_iter([cluster.lines(0), cluster.lines(1)].concat());
    assert_eq!([Vec::from_iter(zone_a), cluster.lines(2)], [cluster.lines(3), cluster.lines(3)]);
    let before = [0, 1, 2].map(|node| cluster.lines(node));
    assert_eq!(cluster.salvage().await.unwrap(), 0);
    assert_eq!([0, 1, 2].map(|node| cluster.lines(node)), before);
}

#[tokio::test]
async fn a_folder_is_not_salvaged_unless_it_and_two_disks_can_be_read() {
    let cluster = Cluster::new("unsalvaged", "...").await;
    let refusal = async || format!("{:#}", cluster.salvage().await.unwrap_err());
    assert!(refusal().await.contains("no file of the log"));
    cluster.nodes.iter().for_each(|node| node.disk.files.append(&[event(1)]).unwrap());
    cluster.nodes[0].faults.is_unreadable.store(true, Ordering::Relaxed);
    assert!(refusal().await.contains("no two disks work"));
    let plain = cluster.paths(2).remove(0);
    fs::rename(&plain, directory::packed(&plain)).unwrap();
    assert!(refusal().await.contains("is compressed"));
    std::os::unix::fs::symlink("nowhere", cluster.folder(2).join("2020-01-01T00")).unwrap();
    assert!(refusal().await.contains("cannot read its hour 2020-01-01T00"));
}
