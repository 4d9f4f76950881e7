//! Nodes that have no TCP to each other, and whose datagrams are each lost the first time.

use std::collections::{BTreeSet, HashSet};
use std::io::Read;
use std::net::{SocketAddrV4, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::{Mutex, OnceLock};

use keel_functions::Plan;
use keel_state::Member;
use socket2::{SockFilter, SockRef};

use super::fixtures::{Scratch, contacts, event, expect_bytes, ipfix_message, ipfix_to, plan, registration};
use super::ipfix::RECORDS_IN_MESSAGE;
use super::*;
use crate::config::Credentials;

const LONG: Duration = Duration::from_secs(120);

#[derive(Clone)]
struct View {
    contacts: Arc<Mutex<Contacts>>,
    confirm: mpsc::Sender<Entry>,
    needs_room: bool,
    overdue_before_ms: u64,
}

impl Host for View {
    fn confirm(&self, entries: Vec<Entry>, _: Sinks) {
        entries.into_iter().for_each(|entry| _ = self.confirm.send(entry));
    }

    fn checkpoint(&self) {}

    fn plan(&self) -> Arc<Plan> {
        plan()
    }

    async fn needs_room(&self) -> bool {
        self.needs_room
    }

    fn times_to_wait_in_memory(&self) -> std::ops::Range<u64> {
        self.overdue_before_ms..u64::MAX
    }

    async fn contacts(&self) -> Option<Contacts> {
        Some(self.contacts.lock().unwrap().clone())
    }
}

struct Node {
    view: View,
    confirmed: Receiver<Entry>,
    courier: Courier,
    disk: LocalDisk,
    stand_in: StandIn,
    troubles: Troubles,
    report: SyncSender<Entry>,
    queue: Option<Receiver<Entry>>,
}

/// Nothing listens on its port.
fn members() -> [Registration; 3] {
    [0, 1, 2].map(|id| registration(id, '.', SocketAddrV4::new([127, 0, 0, 1 + id].into(), 1)))
}

fn two_nodes(root: &Scratch) -> [Node; 2] {
    nodes(root)
}

fn nodes<const N: usize>(root: &Scratch) -> [Node; N] {
    let mailboxes: Arc<[OnceLock<tokio::sync::mpsc::Sender<_>>; 3]> = Arc::default();
    // Each answers as the run that it was last taken for.
    let runs = Arc::new(Mutex::new(members().map(|node| node.member)));
    std::array::from_fn(|me| {
        let (theirs, runs, seen) = (mailboxes.clone(), runs.clone(), Mutex::new(HashSet::new()));
        let (courier, mail, inbox) = Courier::new(move |to, messages| {
            runs.lock().unwrap()[to.node.index()] = to;
            let from = runs.lock().unwrap()[me];
            let is_repeat = |it: &Vec<u8>| me == 1 || !seen.lock().unwrap().insert(it.clone());
            for message in messages.into_iter().filter(is_repeat) {
                let _ = theirs[to.node.index()].wait().try_send((from, message));
            }
        });
        mailboxes[me].set(mail).unwrap();
        let ((confirm, confirmed), (report, queue)) = (mpsc::channel(), mpsc::sync_channel(QUEUE));
        let view = View {
            contacts: Arc::new(Mutex::new(contacts(&members()[..N], me, &[]))),
            confirm,
            needs_room: false,
            overdue_before_ms: 0,
        };
        let disk =
            LocalDisk::new(Files::at(root.path().join(me.to_string()), plan()), None, Troubles::default());
        let troubles = Troubles::default();
        let stand_in = StandIn::new(courier.clone(), Some(report.clone()), &disk, troubles.clone());
        let parts = (courier.clone(), view.clone(), disk.clone(), stand_in.clone());
        std::thread::spawn(move || {
            let (courier, view, disk, stand_in) = parts;
            runtime().block_on(errands::serve(&courier, inbox, &view, &disk, &stand_in));
        });
        Node { view, confirmed, courier, disk, stand_in, troubles, report, queue: Some(queue) }
    })
}

impl Node {
    fn export_to(&mut self, collector: String) {
        let (queue, view, stand_in) = (self.queue.take().unwrap(), self.view.clone(), self.stand_in.clone());
        std::thread::spawn(move || {
            collector::deliver(
                &collector,
                || ipfix_to(&collector),
                &queue,
                Default::default(),
                &view,
                &stand_in,
                &Troubles::default(),
            )
        });
    }

    /// The collector's end of this node's connection.
    fn connect(&mut self) -> TcpStream {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        self.export_to(listener.local_addr().unwrap().to_string());
        listener.accept().unwrap().0
    }

    /// Reports it again and again, as its shard would.
    fn report_until_confirmed(&self, entry: Entry) {
        let is_confirmed = |_| {
            self.report.send(entry).unwrap();
            self.confirmed.recv_timeout(Duration::from_secs(1)) == Ok(entry)
        };
        assert!((0..LONG.as_secs()).any(is_confirmed), "the event stays in its shard's backlog");
    }
}

fn expect_received(collector: TcpStream, entry: Entry) {
    expect_bytes(&collector, &ipfix_message(entry)[20..]);
}

#[test]
fn a_node_without_tcp_reaches_a_second_disk() {
    let root = Scratch::new();
    let [node, peer] = two_nodes(&root);
    let (troubles, entries) = (Troubles::default(), Vec::from_iter((1..=600).map(event)));
    let credentials = Credentials {
        cluster: "east".to_owned(),
        keys: "a".repeat(64).parse().unwrap(),
        formats: keel_state::Formats::RUNTIME,
    };
    let mut sink =
        DiskSink::new(node.view, node.disk, credentials, troubles.clone(), Debt::new(troubles.clone()))
            .with_courier(node.courier);
    // A stall of this machine can fail a try.
    assert!((0..20).any(|_| runtime().block_on(sink.store(&entries))), "{:?}", troubles.list());
    let lines =
        |(shard, entry): &Entry| peer.disk.files.path(entry.event().unwrap().time_ms / time::HOUR_MS, *shard);
    let files: BTreeSet<_> = entries.iter().map(lines).collect();
    let text: String = files.iter().map(|path| std::fs::read_to_string(path).unwrap()).collect();
    assert_eq!(text.lines().collect::<BTreeSet<_>>().len(), entries.len());
}

#[test]
fn what_a_peers_disk_refuses_is_not_stored() {
    let root = Scratch::new();
    let [node, _peer] = two_nodes(&root);
    std::fs::create_dir_all(root.path()).unwrap();
    std::fs::write(root.path().join("1"), "no folder").unwrap();
    let (peer, entries) = (members()[1].member, [event(1)]);
    let asking = node.courier.ask(peer, courier::Errand::Store, &entries, Duration::from_secs(4));
    assert!(runtime().block_on(asking).is_err());
}

#[test]
fn a_node_that_cannot_reach_the_collector_has_a_peer_deliver_its_events() {
    let root = Scratch::new();
    let [mut node, mut peer] = two_nodes(&root);
    node.export_to("127.0.0.1:1".to_owned());
    let collector = peer.connect();
    node.report_until_confirmed(event(1));
    expect_received(collector, event(1));
}

#[test]
fn a_peer_delivers_while_a_silent_connection_is_not_yet_given_up() {
    let root = Scratch::new();
    let [mut node, mut peer] = two_nodes(&root);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    node.export_to(listener.local_addr().unwrap().to_string());
    let (silent, collector) = (listener.accept().unwrap().0, peer.connect());
    peer.report_until_confirmed(event(1));
    // BPF for "return 0".
    let drop_all = SockFilter::new(0x06, 0, 0, 0);
    SockRef::from(&silent).attach_filter(&[drop_all]).unwrap();

    // More than the node's socket takes, so that it is stuck in a write. Each is reported only once.
    (2..30_000).for_each(|number| node.report.send(event(number)).unwrap());
    std::thread::spawn(move || std::io::copy(&mut &collector, &mut std::io::sink()));
    listener.set_nonblocking(true).unwrap();
    while node.confirmed.recv_timeout(GATHER).is_err() {
        assert!(listener.accept().is_err(), "the events have waited for a new connection");
    }
}

#[test]
fn what_a_node_has_borrowed_does_not_keep_it_from_lending_its_own_events() {
    let root = Scratch::new();
    let [mut node, peer] = two_nodes(&root);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    node.export_to(listener.local_addr().unwrap().to_string());
    let silent = listener.accept().unwrap().0;
    SockRef::from(&silent).attach_filter(&[SockFilter::new(0x06, 0, 0, 0)]).unwrap();
    let seems_to_work = |it: &Node| runtime().block_on(it.stand_in.handle_delivery(&it.view, &[]));
    let borrowed = Vec::from_iter((2..2 + 2 * RECORDS_IN_MESSAGE as u64).map(event));
    while !seems_to_work(&node) || node.stand_in.deliver_for(members()[1].member, &borrowed).is_err() {}
    seems_to_work(&peer);

    node.report.send(event(1)).unwrap();
    listener.set_nonblocking(true).unwrap();
    while peer.queue.as_ref().unwrap().recv_timeout(GATHER) != Ok(event(1)) {
        assert!(listener.accept().is_err(), "the event has waited for a new connection");
    }
}

/// The collector's thread waits for a sync for each window of datagrams, so such a disk would set the pace of all deliveries.
#[test]
fn a_peer_that_is_slow_to_keep_events_is_left_for_another() {
    let root = Scratch::new();
    let nodes = [0, 1, 2].map(|id| registration(id, '.', SocketAddrV4::new([127, 0, 0, 1 + id].into(), 1)));
    // Every message comes back, as if from the peer that it was for. So the node answers its own errands.
    let (post, posted) = mpsc::channel();
    let (courier, mail, mut inbox) = Courier::new(move |to, messages| _ = post.send((to, messages)));
    std::thread::spawn(move || {
        for (to, messages) in posted {
            messages.into_iter().for_each(|message| _ = mail.try_send((to, message)));
        }
    });
    let view = View {
        contacts: Arc::new(Mutex::new(contacts(&nodes, 0, &[]))),
        confirm: mpsc::channel().0,
        needs_room: false,
        overdue_before_ms: 0,
    };
    let disk = LocalDisk::new(Files::at(root.path().to_owned(), plan()), None, Troubles::default());
    let stand_in = StandIn::new(courier.clone(), None, &disk, Troubles::default());
    let (mut calls, mut asked) = (BTreeSet::new(), BTreeSet::new());
    let answer_slowly = async {
        while let Some(call) = courier.receive(&mut inbox).await {
            if calls.insert(call.id) {
                asked.insert(call.from);
                tokio::time::sleep(2 * GATHER).await;
            }
            courier.answer(&call, &Ok(()));
        }
    };
    let deliver = async {
        for number in 0..4 {
            stand_in.handle_delivery(&view, &[event(number)]).await;
        }
    };
    runtime().block_on(async { tokio::select!(() = answer_slowly => {}, () = deliver => {}) });
    assert_eq!(asked.len(), 2);
}

#[test]
fn events_that_nobody_can_deliver_leave_their_shard_and_outlast_the_loss_of_either_node() {
    let root = Scratch::new();
    let [mut node, _peer] = two_nodes(&root);
    node.view.needs_room = true;
    node.export_to("127.0.0.1:1".to_owned());
    node.report_until_confirmed(event(1));
    for Node { disk, .. } in two_nodes(&root) {
        disk.arrears.list().unwrap();
        assert_eq!(disk.arrears.read_next().unwrap().unwrap().1.pop(), event(1).1.event());
    }
}

#[test]
fn every_overdue_event_goes_to_two_disks_although_others_are_delivered_or_a_peer_takes_some() {
    for peer_takes_some in [false, true] {
        let root = Scratch::new();
        let nodes: [_; 3] = nodes(&root);
        let overdue_before_ms = event(4).1.event().unwrap().time_ms;
        let view = View { overdue_before_ms, ..nodes[0].view.clone() };
        let places_three = |_| {
            for node in &nodes[..if peer_takes_some { 3 } else { 1 }] {
                runtime().block_on(node.stand_in.handle_delivery(&node.view, &[]));
            }
            let placed = runtime().block_on(nodes[0].stand_in.lend(&view, (1..=5).map(event).collect(), 1));
            BTreeSet::from_iter(placed) == (1..=3).map(event).collect()
        };
        // A stall of this machine can fail a try.
        assert!((0..20).any(places_three), "they stay in memory");
        assert!(matches!(owed(&nodes), [3, one, other] if one + other >= 3));
    }
}

/// Has the first node put two events among the arrears, and returns how many events each then has.
fn defer(nodes: &[Node; 3]) -> [usize; 3] {
    let view = View { needs_room: true, ..nodes[0].view.clone() };
    // A stall of this machine can fail a try.
    let is_deferred =
        |_| runtime().block_on(nodes[0].stand_in.lend(&view, vec![event(1), event(2)], 9)).len() == 2;
    assert!((0..20).any(is_deferred), "the events stay in their shard's backlog");
    owed(nodes)
}

fn owed(nodes: &[Node; 3]) -> [usize; 3] {
    nodes.each_ref().map(|Node { disk: LocalDisk { arrears, .. }, .. }| {
        let events = arrears.by_twin().into_values().flatten().flat_map(|name| arrears.read(&name).unwrap());
        BTreeSet::from_iter(events).len()
    })
}

#[test]
fn a_node_with_a_broken_disk_has_two_peers_keep_what_the_collector_is_owed() {
    let root = Scratch::new();
    std::fs::create_dir_all(root.path()).unwrap();
    std::fs::write(root.path().join("0"), "no folder").unwrap();
    assert_eq!(defer(&nodes(&root)), [0, 2, 2]);
}

#[test]
fn what_the_collector_is_owed_is_copied_again_just_when_its_other_copy_is_lost() {
    let root = Scratch::new();
    let (nodes, mut members, mut twins) = (nodes(&root), members(), twins::Twins::default());
    assert_eq!(defer(&nodes), [2, 2, 0]);
    let mut look = |members: &[Registration], away: &[usize]| {
        *nodes[0].view.contacts.lock().unwrap() = contacts(members, 0, away);
        assert!((0..20).any(|_| {
            runtime().block_on(nodes[0].stand_in.copy_arrears(&nodes[0].view, &mut twins)).is_ok()
        }));
        owed(&nodes)
    };
    assert_eq!(look(&members, &[1]), [2, 2, 0], "while it is away");
    let with_repeats = nodes[1].disk.arrears.count();
    members[1].member.incarnation += 1;
    assert_eq!(
        (look(&members, &[]), nodes[1].disk.arrears.count()),
        ([2, 2, 0], with_repeats),
        "after a restart"
    );
    std::fs::remove_dir_all(root.path().join("1")).unwrap();
    members[1].member.incarnation += 1;
    assert_eq!(look(&members, &[]), [2, 2, 0], "after a restart with an empty disk");
    std::fs::remove_dir_all(root.path().join("1")).unwrap();
    nodes[0].disk.files.chronicle.hear_of_loss(&members[1].name);
    assert_eq!(look(&members, &[]), [2, 2, 0], "after its disk was swapped while it ran");
    assert_eq!(look(&[members[0].clone(), members[2].clone()], &[]), [2, 2, 2], "once it is forgotten");
}

#[tokio::test]
async fn a_node_that_no_longer_has_a_collector_still_counts_what_that_is_owed() {
    let root = Scratch::new();
    let start = || LocalDisk::new(Files::at(root.path().join("old"), plan()), None, Troubles::default());
    start().arrears.add(members()[1].member, &[event(1)]).unwrap();
    let ([node, _], disk) = (two_nodes(&root), start());
    let stand_in = StandIn::new(node.courier, None, &disk, Troubles::default());
    let counted = async {
        while disk.arrears.count() == 0 {
            tokio::time::sleep(GATHER).await;
        }
    };
    tokio::select!(() = stand_in.guard_arrears(&node.view) => {}, _ = tokio::time::timeout(LONG, counted) => {});
    assert_eq!(disk.arrears.count(), 1);
}

#[test]
fn what_no_peer_keeps_is_not_confirmed() {
    let root = Scratch::new();
    let [mut node, _peer] = two_nodes(&root);
    std::fs::create_dir_all(root.path()).unwrap();
    std::fs::write(root.path().join("1"), "no folder").unwrap();
    let _collector = node.connect();
    node.report.send(event(1)).unwrap();
    while node.troubles.list().is_empty() {
        assert!(node.confirmed.recv_timeout(GATHER).is_err(), "only this node could send it again");
    }
    std::fs::remove_file(root.path().join("1")).unwrap();
    let is_confirmed = |_| {
        node.report.send(event(2)).unwrap();
        node.confirmed.recv_timeout(Duration::from_secs(1)).inspect(|it| assert_eq!(*it, event(2))).is_ok()
    };
    assert!((0..LONG.as_secs()).any(is_confirmed));
    assert_eq!(node.troubles.list(), [""; 0]);
}

#[test]
fn a_peer_that_cannot_reach_the_collector_has_another_deliver_what_it_kept() {
    let root = Scratch::new();
    let [mut node, mut peer] = two_nodes(&root);
    let gone = Member { incarnation: 0, ..members()[0].member };
    runtime().block_on(peer.stand_in.keep_for([(gone, vec![event(1)])].into())).unwrap();
    peer.export_to("127.0.0.1:1".to_owned());
    let collector = node.connect();
    let is_let_go = |_| {
        runtime().block_on(peer.stand_in.look(&peer.view));
        std::thread::sleep(Duration::from_secs(1));
        !root.path().join("1/kept-for-0-0").exists()
    };
    assert!((0..LONG.as_secs()).any(is_let_go));
    expect_received(collector, event(1));
}

#[test]
fn what_a_hung_collector_has_not_read_outlasts_the_loss_of_the_nodes_disk() {
    let root = Scratch::new();
    let [mut node, mut peer] = two_nodes(&root);
    let (_never_read, collector) = (node.connect(), peer.connect());
    node.report_until_confirmed(event(1));
    *peer.view.contacts.lock().unwrap() = contacts(&members(), 1, &[0]);
    let reader = std::thread::spawn(|| expect_received(collector, event(1)));
    while !reader.is_finished() {
        runtime().block_on(peer.stand_in.look(&peer.view));
        std::thread::sleep(GATHER);
    }
    reader.join().unwrap();
}

#[test]
fn what_a_hung_collector_has_not_read_outlasts_a_lost_disk_and_a_restart_of_the_peer() {
    let root = Scratch::new();
    let [mut node, _peer] = two_nodes(&root);
    let _never_read = node.connect();
    node.report_until_confirmed(event(1));

    // The peer's next run has the same disk, and finds the node gone.
    let [_, mut peer] = two_nodes(&root);
    *peer.view.contacts.lock().unwrap() = contacts(&members(), 1, &[0]);
    let mut collector = peer.connect();
    (0..2).for_each(|_| runtime().block_on(peer.stand_in.look(&peer.view)));
    // Whatever those looks have offered comes before this.
    peer.report.send(event(3)).unwrap();

    let [unread, last] = [1, 3].map(|n| ipfix_message(event(n))[20..].to_vec());
    let mut bytes = Vec::new();
    collector.set_read_timeout(Some(LONG)).unwrap();
    while !bytes.ends_with(&last) {
        let mut byte = [0];
        collector.read_exact(&mut byte).unwrap();
        bytes.extend(byte);
    }
    let has_come = bytes.windows(unread.len()).any(|it| it == unread);
    assert!(has_come, "the collector never gets what it had not read");
}
