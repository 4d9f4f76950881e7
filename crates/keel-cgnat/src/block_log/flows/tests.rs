//! Several nodes' logs of flows, which talk over loopback and write only when a test says so.

use std::collections::BTreeSet;
use std::fs;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use keel_functions::{BlockEvent, OpenedFlow, Plan, Sinks};
use keel_node::admin::{self, Identity, Responder, serve};
use keel_node::function::{Envelope, FunctionStatus};
use tokio::net::TcpListener;

use super::segment::{Cursor, HEADER_LEN};
use super::*;
use crate::block_log::fixtures::{Scratch, contacts, credentials, flow_event, plan, registration};
use crate::block_log::format::Connection;
use crate::block_log::format::Format;
use crate::block_log::replay::KEPT;
use crate::block_log::transport::Transport;
use crate::block_log::{Contacts, Entry, Files, Request, Resending, Response};

const DAY_S: i64 = 86_400;

#[derive(Clone, Default)]
struct View {
    contacts: Arc<Mutex<Option<Contacts>>>,
    confirmed: Arc<Mutex<Vec<FlowEntry>>>,
}

impl Host for View {
    fn confirm(&self, _: Vec<Entry>, _: Sinks) {}

    fn checkpoint(&self) {}

    fn plan(&self) -> Arc<Plan> {
        plan()
    }

    async fn needs_room(&self) -> bool {
        false
    }

    async fn contacts(&self) -> Option<Contacts> {
        self.contacts.lock().unwrap().clone()
    }
}

impl FlowHost for View {
    fn confirm_flows(&self, entries: Vec<FlowEntry>) {
        self.confirmed.lock().unwrap().extend(entries);
    }

    fn logs_flows(&self) -> bool {
        false
    }
}

/// It answers for the node's present run.
#[derive(Clone)]
struct Server(Arc<Mutex<FlowLog<View>>>);

impl Responder for Server {
    async fn respond(&self, _: &admin::Caller, request: admin::Request) -> Option<admin::Response> {
        let (admin::Request::Function(request), log) = (request, self.0.lock().unwrap().clone()) else {
            return None;
        };
        Some(admin::Response::Function(match request.open::<FlowRequest>() {
            Some(it) => Envelope::reply::<FlowRequest>(&it.answer(&log.store).map_err(|it| it.to_string())),
            None => Envelope::reply::<Request>(&Response::Stored(Ok(()))),
        }))
    }
}

/// It acknowledges all, and notes the number of each flow. Its connections end with it.
#[derive(Default)]
struct Collector(Arc<Mutex<Vec<u32>>>);

struct Line(std::sync::Weak<Mutex<Vec<u32>>>);

impl Transport for Line {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        Ok(bytes.len())
    }

    fn unacknowledged(&mut self) -> Result<usize> {
        self.0.upgrade().map(|_| 0).ok_or(anyhow!("it has died"))
    }
}

impl Format for Line {
    fn accounts(&mut self, _: u64, _: &[crate::block_log::Report]) -> Vec<Vec<u8>> {
        Vec::new()
    }

    fn probe(&mut self, _: u64) -> Vec<u8> {
        vec![0]
    }

    fn events(&mut self, _: u64, _: &[BlockEvent]) -> Vec<Vec<u8>> {
        unreachable!("blocks have another connection")
    }

    fn flows(&mut self, _: u64, flows: &[OpenedFlow]) -> Vec<Vec<u8>> {
        self.0.upgrade().inspect(|got| got.lock().unwrap().extend(flows.iter().map(|it| it.time_ms as u32)));
        vec![vec![0]]
    }
}

impl Collector {
    fn connection(&self) -> Connection {
        let line = || Box::new(Line(Arc::downgrade(&self.0)));
        (line(), line())
    }

    fn got(&self) -> Vec<u32> {
        self.0.lock().unwrap().clone()
    }

    async fn expect(&self, numbers: impl IntoIterator<Item = u32>) {
        let numbers = BTreeSet::from_iter(numbers);
        until("the collector has just those flows", || BTreeSet::from_iter(self.got()) == numbers).await;
    }
}

async fn until(what: &str, is_so: impl Fn() -> bool) {
    let began = Instant::now();
    while !is_so() {
        assert!(began.elapsed() < Duration::from_secs(120), "it never came about that {what}");
        sleep(Duration::from_millis(50)).await;
    }
}

struct Cluster {
    root: Scratch,
    members: Vec<Registration>,
    servers: Vec<Server>,
    writers: Vec<Writer<View>>,
}

impl Cluster {
    /// A letter for each node's zone, or a dot.
    async fn new(zones: &str) -> Self {
        let mut cluster =
            Self { root: Scratch::new(), members: Vec::new(), servers: Vec::new(), writers: Vec::new() };
        for (id, zone) in (0..).zip(zones.chars()) {
            let ip = Ipv4Addr::new(127, 0, 0, 1 + id);
            let listener = TcpListener::bind((ip, 0)).await.unwrap();
            let me = registration(id, zone, SocketAddrV4::new(ip, listener.local_addr().unwrap().port()));
            let log = cluster.start(id.into());
            let identity =
                Identity { cluster: credentials().cluster, node: me.member.node, address: me.address };
            cluster.writers.push(log.writer());
            cluster.servers.push(Server(Arc::new(Mutex::new(log))));
            tokio::spawn(serve(
                listener,
                credentials().keys,
                identity,
                cluster.servers[usize::from(id)].clone(),
            ));
            cluster.members.push(me);
        }
        cluster.cut_off(&[]);
        cluster
    }

    fn start(&self, node: usize) -> FlowLog<View> {
        let files = Files::at(self.root.path().join(format!("n{node}")), plan());
        files.prepare().unwrap();
        let store = FlowStore::new(&files, 24);
        store.load().unwrap();
        let (host, troubles) = Default::default();
        FlowLog { host, store, credentials: credentials(), troubles }
    }

    fn restart(&mut self, node: usize) {
        *self.servers[node].0.lock().unwrap() = self.start(node);
        self.writers[node] = self.log(node).writer();
        self.members[node].member.incarnation += 1;
        self.cut_off(&[]);
    }

    fn cut_off(&self, away: &[usize]) {
        for me in 0..self.members.len() {
            *self.log(me).host.contacts.lock().unwrap() = Some(contacts(&self.members, me, away));
        }
    }

    fn log(&self, node: usize) -> FlowLog<View> {
        self.servers[node].0.lock().unwrap().clone()
    }

    fn contacts(&self, node: usize) -> Contacts {
        self.log(node).host.contacts.lock().unwrap().clone().unwrap()
    }

    /// Returns how many events this run of the node has confirmed.
    async fn report(&mut self, node: usize, numbers: impl IntoIterator<Item = u32>) -> usize {
        self.writers[node].turn(numbers.into_iter().map(|it| (ShardId(0), flow_event(it))).collect()).await;
        self.log(node).host.confirmed.lock().unwrap().len()
    }

    /// Gives the node one connection, to a collector of its own.
    fn connect(&self, node: usize) -> Collector {
        let (collector, exporter) = (Collector::default(), self.log(node).exporter("the collector", false));
        let connection = collector.connection();
        std::thread::spawn(move || exporter.export(connection, &runtime()));
        collector
    }

    fn folder(&self, node: usize) -> PathBuf {
        self.root.path().join(format!("n{node}/flows"))
    }

    fn files(&self, node: usize) -> Vec<PathBuf> {
        let paths = fs::read_dir(self.folder(node)).into_iter().flatten().map(|it| it.unwrap().path());
        paths.filter(|it| it.extension().is_some()).collect()
    }

    /// The events in each node's files.
    fn counts(&self) -> Vec<usize> {
        let count = |path| Page::of(fs::read(path).unwrap().split_off(HEADER_LEN as usize)).flows.len();
        (0..self.servers.len()).map(|node| self.files(node).into_iter().map(count).sum()).collect()
    }

    /// As the node's threads do, once its segments have been left alone.
    async fn tend(&self, node: usize) {
        let (FlowLog { store, .. }, contacts) = (self.log(node), self.contacts(node));
        for (name, _) in store.select(|_| true) {
            store.update(name, |it| it.header.idle_from_s -= 10);
        }
        self.log(node).twins().compare(&contacts, false).await;
        self.log(node).twins().repair(&contacts).await.unwrap();
        store.save().unwrap();
    }

    fn doubt(&self, node: usize) -> Option<String> {
        self.log(node).store.doubt(&self.contacts(node))
    }

    fn damage(&self, node: usize, offset: usize) {
        let mut bytes = fs::read(&self.files(node)[0]).unwrap();
        bytes[offset] ^= 0x55;
        fs::write(&self.files(node)[0], bytes).unwrap();
    }

    async fn resend(&self, times: std::ops::RangeInclusive<u64>) -> (Vec<u32>, usize) {
        let (collector, credentials) = (Collector::default(), credentials());
        let mut resending =
            Resending::new(&self.members, &credentials, times, collector.connection(), None).unwrap();
        assert_eq!(resending.flows().await.unwrap(), collector.got().len());
        (collector.got(), resending.omissions.len())
    }
}

#[tokio::test]
async fn events_are_confirmed_once_two_zones_have_them_with_no_collector() {
    let mut cluster = Cluster::new("aab").await;
    assert_eq!((cluster.report(0, 0..5).await, cluster.report(0, 5..9).await), (5, 9));
    assert_eq!((cluster.counts(), cluster.files(0).len()), (vec![9, 0, 9], 1));
    assert!(cluster.log(0).store.backlog() > 0 && cluster.log(2).store.backlog() == 0);

    cluster.cut_off(&[2]);
    assert_eq!((cluster.report(0, [9]).await, cluster.counts()), (10, vec![10, 10, 9]));
    cluster.cut_off(&[]);
    cluster.tend(0).await;
    assert_eq!(cluster.counts(), [10, 10, 10]);
}

#[tokio::test]
async fn events_that_one_disk_has_are_written_once_and_wait_for_a_second() {
    let mut cluster = Cluster::new("...").await;
    cluster.cut_off(&[1, 2]);
    assert_eq!([cluster.report(0, 0..5).await, cluster.report(0, 0..6).await], [0, 0]);
    assert!(cluster.log(0).troubles.list().concat().contains("does not reach a second disk"));
    cluster.cut_off(&[1]);
    assert_eq!((cluster.report(0, []).await, cluster.counts()), (6, vec![6, 0, 6]));
    assert!(cluster.log(0).troubles.list().is_empty());
}

#[tokio::test]
async fn events_that_their_nodes_disk_refuses_wait_for_the_collector_or_its_repair() {
    let mut cluster = Cluster::new("...").await;
    fs::write(cluster.folder(0), "").unwrap();
    assert_eq!((cluster.report(0, 0..5).await, cluster.counts()), (0, vec![0, 5, 0]));
    let collector = cluster.connect(0);
    until("they are delivered", || cluster.log(0).store.backlog() == 0).await;
    assert_eq!((collector.got(), cluster.report(0, [5]).await), (vec![0, 1, 2, 3, 4], 5));
    drop(collector);
    assert!(cluster.log(0).store.save().is_err());
    fs::remove_file(cluster.folder(0)).unwrap();
    cluster.log(0).store.save().unwrap();
    assert_eq!((cluster.report(0, []).await, cluster.counts()), (6, vec![6, 6, 0]));
}

#[tokio::test]
async fn what_a_hung_collector_never_read_outlasts_a_restart_of_every_node_and_their_senders_disk() {
    let mut cluster = Cluster::new("...").await;
    cluster.report(0, 0..5).await;
    let hung = cluster.connect(0);
    until("they are delivered", || cluster.log(0).store.backlog() == 0).await;
    cluster.tend(0).await;
    cluster.tend(1).await;
    drop(hung);
    (0..3).for_each(|node| cluster.restart(node));
    assert_eq!(cluster.log(0).store.backlog(), 0);
    cluster.connect(0).expect(0..5).await;
    cluster.cut_off(&[0]);
    cluster.connect(1).expect(0..5).await;
}

#[tokio::test]
async fn a_new_connection_begins_with_what_a_socket_can_hold_and_a_twin_sends_nothing_for_a_node_that_does() {
    let (mut cluster, all) = (Cluster::new("..").await, KEPT as u32 + 50_000);
    cluster.report(0, 0..all).await;
    let (first, twin) = (cluster.connect(0), cluster.log(1));
    let stand_by = async {
        until("the twin knows that they are delivered", || {
            twin.store.select(|it| it.undelivered() > 0).is_empty()
        })
        .await;
        let idle = cluster.connect(1);
        sleep(store::SILENCE + LOOK_EVERY).await;
        idle
    };
    let idle = tokio::select! { idle = stand_by => idle, () = twin.watch() => unreachable!() };
    assert_eq!((first.got().len(), idle.got().len()), (all as usize, 0));
    drop((first, idle));

    cluster.tend(1).await;
    fs::remove_dir_all(cluster.folder(0)).unwrap();
    [0, 1].into_iter().for_each(|node| cluster.restart(node));
    cluster.tend(1).await;
    let second = cluster.connect(1);
    until("the last are sent again", || second.got().len() >= KEPT).await;
    let earliest = second.got().into_iter().min().unwrap();
    assert!((45_000..=50_000).contains(&earliest), "{earliest}");
    second.expect(earliest..all).await;
}

#[tokio::test]
async fn flows_that_are_too_many_to_be_sent_again_are_named_when_their_connection_ends() {
    let mut cluster = Cluster::new("..").await;
    let chronicle = cluster.log(0).store.chronicle().clone();
    chronicle.add_feed(crate::block_log::Feed::first(EventKind::Flows), "");
    cluster.report(0, 0..KEPT as u32 + 50_000).await;
    let collector = cluster.connect(0);
    until("they are delivered", || cluster.log(0).store.backlog() == 0).await;
    assert!(chronicle.warnings().is_empty());
    drop(collector);
    until("they are named", || {
        chronicle.warnings().concat().contains("may lack flows from 1970-01-01T00:00:00Z")
    })
    .await;
}

#[tokio::test]
async fn a_segment_that_is_deleted_before_a_further_collector_has_it_is_named() {
    let mut cluster = Cluster::new("..").await;
    cluster.report(0, 5000..5005).await;
    let feed = crate::block_log::Feed { kind: EventKind::Flows, collector: Some("siem".to_owned()) };
    for (node, sent_ms, warnings) in [(0, 5004, 1), (1, 5005, 0)] {
        let store = cluster.log(node).store;
        store.chronicle().add_feed(feed.clone(), "");
        store.chronicle().note_sent(&feed, sent_ms);
        store.update(store.select(|_| true)[0].0, |it| {
            it.header.cursor = Cursor { delivered: it.len, read: it.len }
        });
        assert!(store.make_room(|| true).unwrap());
        assert_eq!(store.chronicle().warnings().len(), warnings);
    }
}

#[tokio::test]
async fn a_disk_that_loses_its_segments_while_its_node_runs_is_refilled() {
    let cut_short = |path: &PathBuf| fs::File::options().write(true).open(path)?.set_len(HEADER_LEN + 9);
    for lose in [|path: &PathBuf| fs::remove_file(path), cut_short] {
        let mut cluster = Cluster::new("...").await;
        cluster.report(2, 0..5).await;
        cluster.tend(2).await;
        cluster
            .log(2)
            .store
            .update(cluster.log(2).store.select(|_| true)[0].0, |it| it.header.cursor.read = it.len);
        lose(&cluster.files(0)[0]).unwrap();
        cluster.log(0).store.take_stock().unwrap();
        cluster.log(2).twins().compare(&cluster.contacts(2), true).await;
        cluster.tend(2).await;
        assert_eq!((cluster.counts(), cluster.doubt(2)), (vec![5, 0, 5], None));
    }
}

#[tokio::test]
async fn a_disk_is_not_refilled_with_what_it_has_deleted_for_room() {
    let mut cluster = Cluster::new("...").await;
    cluster.report(2, 0..5).await;
    for node in [0, 2] {
        let store = cluster.log(node).store;
        store.update(store.select(|_| true)[0].0, |it| {
            it.header.cursor = segment::Cursor { delivered: it.len, read: it.len }
        });
    }
    cluster.tend(2).await;
    assert!(cluster.log(0).store.make_room(|| true).unwrap());
    cluster.log(2).twins().compare(&cluster.contacts(2), true).await;
    cluster.tend(2).await;
    assert_eq!(cluster.counts(), [0, 0, 5]);
}

#[tokio::test]
async fn a_new_collector_gets_a_segment_that_began_before_its_first_hour_and_went_on_into_that() {
    use crate::block_log::cursor::{Source, this_hour};
    let (cluster, start_ms) = (Cluster::new(".").await, this_hour() * 3_600_000);
    let (flows, files) = (cluster.log(0).store, Files::at(cluster.root.path().join("n0"), plan()));
    for (lot, last_ms) in [(1, start_ms - 1), (2, start_ms)] {
        let name = Name { began_ms: start_ms - 9, lot };
        let header =
            segment::Header { times_ms: [name.began_ms, last_ms], ..segment::Header::unknown(name, 0) };
        flows.write((name, 0), header, &[1, 0]).unwrap();
    }
    let source = Source { kind: keel_functions::EventKind::Flows, name: None, files, flows };
    let cursor = source.cursor(0).unwrap();
    let lots = Vec::from_iter(source.unsent(&cursor, cursor.from_hour).unwrap().into_iter().map(|it| it.1));
    assert!(lots == [2] || this_hour() * 3_600_000 > start_ms, "{lots:?}");
}

#[tokio::test]
async fn a_twin_that_comes_back_empty_or_is_forgotten_is_warned_of_and_replaced() {
    let mut cluster = Cluster::new("...").await;
    cluster.report(2, 0..5).await;
    assert_eq!((cluster.counts(), cluster.doubt(2)), (vec![5, 0, 5], None));
    fs::remove_dir_all(cluster.folder(0)).unwrap();
    cluster.restart(0);
    assert_eq!(cluster.doubt(2).as_deref(), Some(FunctionStatus::FILES_UNCHECKED));
    cluster.tend(2).await;
    assert_eq!((cluster.counts(), cluster.doubt(2)), (vec![5, 0, 5], None));

    cluster.cut_off(&[2]);
    cluster.tend(0).await;
    assert_eq!(cluster.counts(), [5, 0, 5], "it is merely away");
    cluster.members.pop();
    cluster.cut_off(&[]);
    assert_eq!(cluster.doubt(0).as_deref(), Some(FunctionStatus::FILES_OF_FORGOTTEN));
    cluster.tend(0).await;
    assert_eq!((cluster.counts(), cluster.doubt(0)), (vec![5, 5, 5], None));
    cluster.connect(0).expect(0..5).await;
}

#[tokio::test]
async fn a_forgotten_nodes_folder_gives_back_what_no_other_has() {
    let mut cluster = Cluster::new("...").await;
    cluster.cut_off(&[0, 1]);
    cluster.report(2, 0..5).await;
    cluster.members.pop();
    cluster.cut_off(&[]);
    salvage(&cluster.start(2).store, &Vec::from_iter(&cluster.members), &credentials()).await.unwrap();
    assert_eq!(cluster.counts(), [5, 5, 5]);
    cluster.tend(0).await;
    cluster.connect(0).expect(0..5).await;
}

#[tokio::test]
async fn a_forgotten_nodes_folder_mends_copies_that_are_as_long_as_its_own_and_spoils_none() {
    let mut cluster = Cluster::new("...").await;
    cluster.report(2, 0..10_000).await;
    let mut bytes = fs::read(&cluster.files(0)[0]).unwrap();
    bytes[1024..1536].fill(0);
    fs::write(&cluster.files(0)[0], bytes).unwrap();
    cluster.damage(2, 150_000);
    cluster.members.pop();
    cluster.cut_off(&[]);
    cluster.tend(0).await;
    cluster.damage(1, 120_000);
    salvage(&cluster.start(2).store, &Vec::from_iter(&cluster.members), &credentials()).await.unwrap();
    assert_eq!(cluster.counts()[..2], [10_000, 10_000]);
}

#[tokio::test]
async fn a_forgotten_nodes_folder_is_refused_if_a_file_cannot_be_opened() {
    let mut cluster = Cluster::new("...").await;
    cluster.report(2, 0..5).await;
    let file = cluster.files(2).remove(0);
    fs::remove_file(&file).unwrap();
    std::os::unix::fs::symlink("nowhere", file).unwrap();
    let (store, nodes) = (cluster.start(2).store, Vec::from_iter(&cluster.members[..2]));
    assert!(salvage(&store, &nodes, &credentials()).await.unwrap_err().to_string().contains("cannot read"));
}

#[tokio::test]
async fn damage_to_one_copy_costs_no_event_and_to_both_is_told() {
    let mut cluster = Cluster::new("..").await;
    cluster.report(0, 0..5).await;
    [3, HEADER_LEN as usize + 3].into_iter().for_each(|offset| cluster.damage(0, offset));
    cluster.restart(0);
    cluster.connect(0).expect(0..5).await;
    assert_eq!(cluster.resend(0..=9).await, (vec![0, 1, 2, 3, 4], 0));
    cluster.damage(1, HEADER_LEN as usize + 3);
    assert_eq!(cluster.resend(0..=9).await, (vec![1, 2, 3, 4], 1));
    cluster.connect(0).expect(1..5).await;
}

#[tokio::test]
async fn a_period_is_sent_again_once_from_whichever_disks_have_it() {
    let mut cluster = Cluster::new("...").await;
    for node in 0..3 {
        cluster.report(node, (node as u32..30_000).step_by(3)).await;
    }
    fs::remove_dir_all(cluster.folder(1)).unwrap();
    let (mut got, omissions) = cluster.resend(100..=20_000).await;
    got.sort_unstable();
    assert!(got == Vec::from_iter(100..=20_000) && omissions == 0);
}

#[tokio::test]
async fn a_file_goes_once_the_collector_has_it_and_both_clocks_call_it_old() {
    let mut cluster = Cluster::new("..").await;
    cluster.report(0, 0..5).await;
    let (store, late_ms) = (cluster.log(0).store, 1000 * DAY_S as u64 + 5);
    let is_kept = |uptime_s, calendar_ms| {
        store.expire(uptime_s, calendar_ms).map(|()| cluster.counts()[0] > 0).unwrap()
    };
    assert!(is_kept(9 * DAY_S, 9 * late_ms), "it is owed");
    let (name, segment) = store.select(|_| true).remove(0);
    store.update(name, |it| it.header.cursor.delivered = segment.len);
    assert!(!store.make_room(|| true).unwrap(), "it may not have been read");
    assert!(is_kept(DAY_S - 1, 9 * late_ms) && is_kept(9 * DAY_S, late_ms - 9));
    assert!(cluster.start(0).store.uptime_s() >= 9 * DAY_S, "the next run counts on");
    assert!(!is_kept(DAY_S + 600, late_ms));

    let twin = cluster.log(1).store;
    twin.update(name, |it| it.header.cursor = Cursor { delivered: segment.len, read: segment.len });
    assert_eq!([false, true].map(|is_short| twin.make_room(|| is_short).unwrap()), [false, true]);
    assert_eq!(cluster.counts(), [0, 0]);
}
