//! Runs of nodes on the same folders, which talk over loopback only when a test says so.

use std::fs;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use keel_cluster::Registration;
use keel_functions::{BlockEvent, Checkpoint, LogEntry, OpenedFlow};
use keel_node::admin::{self, Credentials, Identity, Responder, serve};
use keel_node::function::Envelope;
use keel_state::{ShardId, Time};

use super::*;
use crate::block_log::arrears::Arrears;
use crate::block_log::cursor::{Source, this_hour};
use crate::block_log::fixtures::{
    Scratch, contacts, credentials, event, flow, plan_with_blocks_of, registration,
};
use crate::block_log::format::Format;
use crate::block_log::syslog::Syslog;
use crate::block_log::{Files, FlowStore, HOUR_MS, Request, Response};

impl Chronicle {
    pub(in crate::block_log) fn hear_of_loss(&self, node: &str) {
        self.state().facts.disks.entry(node.to_owned()).or_default().watched_from_ms += 1;
    }
}

#[derive(Clone)]
struct Server(Files);

impl Responder for Server {
    async fn respond(&self, _: &admin::Caller, request: admin::Request) -> Option<admin::Response> {
        let admin::Request::Function(request) = request else { return None };
        Some(admin::Response::Function(match request.open::<Exchange>() {
            Some(it) => Envelope::reply::<Exchange>(&Ok(it.answer(&self.0))),
            None => Envelope::reply::<Request>(&Response::Stored(Ok(()))),
        }))
    }
}

/// A later time than any that has been read.
fn tick() -> u64 {
    std::thread::sleep(Duration::from_millis(2));
    let time_ms = calendar_ms();
    std::thread::sleep(Duration::from_millis(2));
    time_ms
}

fn files_of(root: &Scratch, node: u8, cluster: &str, block: u16) -> Files {
    let files = Files::at(root.path().join(format!("n{node}")), plan_with_blocks_of(block));
    files.in_cluster(&Credentials { cluster: cluster.to_owned(), ..credentials() })
}

fn start_in(root: &Scratch, node: u8, cluster: &str, block: u16) -> Files {
    tick();
    let files = files_of(root, node, cluster, block);
    files.prepare().unwrap();
    keeper::begin(&files);
    files.chronicle.state().is_asking = false;
    files.chronicle.add_feed(siem(), "there");
    keeper::save(&files).unwrap();
    files
}

fn start(root: &Scratch, node: u8) -> Files {
    start_in(root, node, "east", 64)
}

fn siem() -> Feed {
    Feed { kind: EventKind::Blocks, collector: Some("siem".to_owned()) }
}

async fn serving(files: &Files) -> Registration {
    let listener = tokio::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let address = SocketAddrV4::new(Ipv4Addr::LOCALHOST, listener.local_addr().unwrap().port());
    let me = registration(files.chronicle.0.node[1..].parse().unwrap(), '.', address);
    let identity = Identity { cluster: credentials().cluster, node: me.member.node, address };
    tokio::spawn(serve(listener, credentials().keys, identity, Server(files.clone())));
    me
}

async fn talk(chronicle: &Chronicle, files: &Files) -> keeper::Answers {
    consult(chronicle, [&serving(files).await], &credentials()).await
}

/// As `keel resend` has it, from a file with other blocks.
fn command() -> Chronicle {
    Chronicle::new("", "east", None)
}

fn block_at(time_ms: u64) -> BlockEvent {
    BlockEvent { time_ms, since_ms: time_ms, ..event(1).1.event().unwrap() }
}

/// The cluster that syslog names for a block and for a flow of that time.
fn name_at(files: &Files, time_ms: u64) -> String {
    let (plan, chronicle) = (files.plan.clone(), files.chronicle.clone());
    let mut syslog = Syslog { plan, chronicle, node: "n".into(), templates: <_>::default(), is_udp: true };
    let flow = OpenedFlow { time_ms, ..flow(["192.0.2.1:1"; 3]) };
    let [of_block, of_flow] = [syslog.events(0, &[block_at(time_ms)]), syslog.flows(0, &[flow])]
        .map(|sent| String::from_utf8(sent.concat()).unwrap().split('"').nth(3).unwrap().to_owned());
    assert_eq!(of_block, of_flow);
    of_block
}

#[tokio::test]
async fn an_event_keeps_its_clusters_name_through_rebuilds_and_on_a_new_disk() {
    let (root, names) = (Scratch::new(), ["east", "second", "east", "third"]);
    let runs = names.map(|name| (start_in(&root, 0, name, 64), tick()));
    let (restarted, new) = (start_in(&root, 0, "third", 64), start_in(&root, 1, "third", 64));
    talk(&new.chronicle, &restarted).await;
    talk(&command(), &restarted).await;
    for files in [restarted, new] {
        assert_eq!(runs.each_ref().map(|&(_, time_ms)| name_at(&files, time_ms)), names);
        assert_eq!(files.chronicle.clusters().earlier().count(), 3);
    }
}

#[test]
fn a_folder_of_an_earlier_release_names_its_cluster_in_its_checkpoints() {
    let (root, time_ms) = (Scratch::new(), tick());
    let checkpoint = (ShardId(0), LogEntry::Checkpoint(Checkpoint::first(time_ms)));
    files_of(&root, 0, "east", 64).append(&[checkpoint]).unwrap();
    let files = start_in(&root, 0, "second", 64);
    assert_eq!([name_at(&files, time_ms), name_at(&files, tick())], ["east", "second"]);
}

#[test]
fn what_an_earlier_cluster_owed_is_read_with_the_ports_that_it_had() {
    let (root, twin) = (Scratch::new(), registration(1, '.', "127.0.0.1:1".parse().unwrap()).member);
    Arrears::new(start(&root, 0)).add(twin, &[event(1)]).unwrap();
    let files = start_in(&root, 0, "east", 128);
    let arrears = Arrears::new(files.clone());
    arrears.list().unwrap();
    let (_, events) = arrears.read_next().unwrap().unwrap();
    assert_eq!(Vec::from_iter(events.iter().map(|it| it.ports(&files.plan))), [Some([1024, 1087])]);
}

#[tokio::test]
async fn a_gap_outlasts_its_node_and_is_named_until_all_of_it_has_been_sent_again() {
    let root = Scratch::new();
    let [first, second] = [0, 1].map(|node| start(&root, node));
    first.chronicle.note_gaps(&siem(), &Periods::from_iter([[1500, 8500]]));
    talk(&first.chronicle, &second).await;
    keeper::save(&second).unwrap();
    let second = start(&root, 1);
    let named = |from: u8| {
        let [from, until] = [from, 9].map(|second| format!("1970-01-01T00:00:0{second}Z"));
        [format!(
            "the collector `siem` may lack blocks from {from} to {until}; run `keel resend --from {from} --until {until} --only blocks --collector siem`"
        )]
    };
    assert_eq!(second.chronicle.warnings(), named(1));
    let resend = async |period| {
        let command = command();
        let answers = talk(&command, &second).await;
        assert!(answers.go_to(&siem(), "there") && !answers.go_to(&siem(), "elsewhere"));
        assert!(command.fill(&siem(), period).is_empty());
        talk(&command, &second).await;
    };
    resend([0, 4999]).await;
    assert_eq!(second.chronicle.warnings(), named(5));
    resend([5000, 9000]).await;
    talk(&first.chronicle, &second).await;
    assert!(first.chronicle.warnings().is_empty() && second.chronicle.warnings().is_empty());
}

#[tokio::test]
async fn a_gap_that_opens_while_its_period_is_being_sent_again_stays() {
    let (root, command, gap) = (Scratch::new(), command(), Periods::from_iter([[1, 2]]));
    let files = start(&root, 0);
    files.chronicle.note_gaps(&siem(), &gap);
    talk(&command, &files).await;
    files.chronicle.note_gaps(&siem(), &gap);
    command.fill(&siem(), [0, u64::MAX]);
    talk(&command, &files).await;
    assert_eq!(files.chronicle.warnings().len(), 1);
}

#[test]
fn many_gaps_make_few_warnings_that_leave_none_out() {
    let warnings = siem().warnings((0..9).map(|day| [day * 24 * HOUR_MS; 2]).collect());
    assert!(warnings.len() == 3 && warnings[2].contains("from 1970-01-03T00:00:00Z to 1970-01-09T00:00:00Z"));
}

#[test]
fn an_hour_that_is_deleted_before_a_collector_has_it_is_named_and_cannot_be_filled() {
    let (root, time_ms) = (Scratch::new(), event(1).1.event().unwrap().time_ms);
    for (node, sent_ms, deleted) in [(0, time_ms - 1, 1), (1, time_ms + HOUR_MS, 0)] {
        let files = start(&root, node);
        files.append(&[event(1)]).unwrap();
        files.chronicle.note_sent(&siem(), sent_ms);
        let expiry = files.expiry(Time::default());
        for days in [0, 2] {
            expiry
                .delete_older_than(1, Time::default() + Duration::from_hours(24 * days), calendar_ms())
                .unwrap();
        }
        assert_eq!(files.chronicle.warnings().len(), deleted);
        assert_eq!(files.chronicle.fill(&siem(), [time_ms; 2]).iter().count(), deleted);
    }
}

#[tokio::test]
async fn a_new_disk_sends_what_the_others_have_yet_to_deliver_and_names_what_is_too_old_for_that() {
    for (hours, warnings) in [(3, 0), (30, 1)] {
        let root = Scratch::new();
        let [old, new] = [0, 1].map(|node| start(&root, node));
        old.chronicle.note_sent(&siem(), (this_hour() - hours) * HOUR_MS);
        new.chronicle.state().present.insert("n0".to_owned());
        talk(&new.chronicle, &old).await;
        let flows = FlowStore::new(&new, 1);
        let source = Source { kind: EventKind::Blocks, name: siem().collector, files: new.clone(), flows };
        assert!(source.cursor(0).unwrap().from_hour <= this_hour() - hours);
        assert_eq!(new.chronicle.warnings().len(), warnings);
    }
}

#[tokio::test]
async fn a_disk_stands_in_for_an_absent_node_only_if_it_has_been_watched_since_that_compared_with_it() {
    let root = Scratch::new();
    let [away, keeper] = [0, 1].map(|node| start(&root, node));
    let is_doubted = async |keeper: &Files, from_ms| {
        let command = command();
        !talk(&command, keeper).await.doubted(&command, "n0", &[siem()], from_ms).is_empty()
    };
    let compare = async |keeper: &Files| {
        away.chronicle.note_compared(EventKind::Blocks, tick());
        talk(&away.chronicle, keeper).await;
        keeper::save(keeper).unwrap();
    };
    assert!(is_doubted(&keeper, 0).await, "they have never been compared");
    talk(&away.chronicle, &keeper).await;
    assert!(!is_doubted(&keeper, 0).await, "both began empty, and neither has restarted");
    compare(&keeper).await;
    assert!(!is_doubted(&keeper, 0).await);

    let keeper = start(&root, 1);
    assert!(is_doubted(&keeper, 0).await, "it has restarted");
    assert!(!is_doubted(&keeper, tick()).await, "it has run throughout the period");
    compare(&keeper).await;
    assert!(!is_doubted(&keeper, 0).await);
    fs::remove_dir_all(keeper.root()).unwrap();
    assert!(is_doubted(&keeper, 0).await, "its disk was swapped while it ran");
}

#[tokio::test]
async fn a_disk_that_is_emptied_is_held_against_a_node_until_that_has_compared_with_it_and_said_so() {
    let root = Scratch::new();
    let [away, keeper] = [0, 1].map(|node| start(&root, node));
    talk(&away.chronicle, &keeper).await;
    let look = async |other: &Files| {
        let mut view = contacts(&[serving(&away).await, serving(other).await], 0, &[]);
        view.me.name = "n0".to_owned();
        keeper::tell_peers(&away.chronicle, &view, &credentials()).await;
        (other.chronicle.emptied_behind("n0"), away.chronicle.owes_comparison())
    };
    keeper::save(&keeper).unwrap();
    assert_eq!(look(&start(&root, 1)).await, (vec![], false), "it has only restarted");
    assert_eq!(look(&start(&root, 2)).await, (vec![], false), "that is a new node");
    fs::remove_dir_all(keeper.root()).unwrap();
    let keeper = start(&root, 1);
    assert_eq!(look(&keeper).await, (vec!["n1".to_owned()], true));
    away.chronicle.note_compared(EventKind::Blocks, tick());
    assert!(away.chronicle.owes_comparison());
    assert_eq!(look(&keeper).await, (vec![], false));
}

#[tokio::test]
async fn a_nodes_word_that_it_has_copied_a_forgotten_run_outlasts_it_and_holds_for_no_other_run() {
    let (root, run) = (Scratch::new(), registration(7, '.', "127.0.0.1:1".parse().unwrap()).member);
    let [first, second] = [0, 1].map(|node| start(&root, node));
    first.chronicle.note_copied(vec![run]);
    talk(&first.chronicle, &second).await;
    let later = keel_state::Member { incarnation: run.incarnation + 1, ..run };
    let words =
        [("n0", run), ("n0", later), ("n1", run)].map(|(node, run)| second.chronicle.has_copied(node, run));
    assert_eq!(words, [true, false, false]);
}

#[test]
fn a_time_from_a_calendar_that_was_fast_vouches_for_nothing() {
    let chronicle = command();
    chronicle.note_compared(EventKind::Blocks, calendar_ms() + HOUR_MS);
    chronicle.hear_of_loss("n1");
    assert!(!chronicle.has_kept("n1", "", EventKind::Blocks, 0));
}

#[test]
fn format_sample() {
    keel_samples::check("block-log-chronicle", |format| match format.runtime {
        ..17 => String::new(),
        _ => keel_samples::json::<Facts>("Facts") + &keel_samples::message::<keeper::Reply>("Reply"),
    });
}
