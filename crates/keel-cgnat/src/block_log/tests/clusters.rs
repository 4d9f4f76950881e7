//! One folder, in which clusters with other shards, addresses and blocks follow one another within an hour.

use std::net::SocketAddrV4;
use std::sync::Arc;

use keel_functions::{BlockEvent, Checkpoint, Era, Happening, LogEntry, Plan, Serial};
use keel_node::admin::Credentials;
use keel_state::ShardId;

use super::MINUTE_MS;
use crate::block_log::fixtures::{Scratch, credentials};
use crate::block_log::gap::Gap;
use crate::block_log::report::file_of;
use crate::block_log::{
    Answer, Archive, Attribution, Excerpt, Files, FindReports, HOUR_MS, Holding, Report, Status, runtime,
    timestamp,
};

const HOUR_BEGAN_MS: u64 = 1_800_000_000_000;
const EXTERNAL: &str = "198.18.0.1:5000";

fn plan(shards: u16, nat: &str) -> Arc<Plan> {
    let settings = format!("subscribers.prefixes = ['100.64.0.0/10']\n[nat]\n{nat}");
    Arc::new(Plan::new(toml::from_str(&settings).unwrap(), shards).unwrap())
}

fn ms(minute: u64) -> u64 {
    HOUR_BEGAN_MS + minute * MINUTE_MS
}

/// What a cluster logs in ten minutes from `minute`. Subscriber `host` gets the block of [`EXTERNAL`] in the second, as
/// event 1 of its shard. Each shard then has many events of other blocks, so that no sample reads all of a file.
fn log(plan: &Plan, shards: u16, minute: u64, host: u8) -> Vec<(ShardId, LogEntry)> {
    let (log_ms, external, mut entries) = (ms(minute), EXTERNAL.parse::<SocketAddrV4>().unwrap(), Vec::new());
    for shard in (0..shards).map(ShardId) {
        let mut last = Serial { log_ms, number: 0 };
        for time_ms in (log_ms..=ms(minute + 10)).step_by(10_000) {
            let checkpoint = Checkpoint { time_ms, last, ..Checkpoint::first(log_ms) };
            entries.push((shard, LogEntry::Checkpoint(checkpoint)));
            for _ in 0..if time_ms < ms(minute + 1) { 0 } else { 100 } {
                last.number += 1;
                let is_asked_about =
                    last.number == 1 && plan.shard_of_external(*external.ip()) == Some(shard);
                let port = if is_asked_about { external.port() } else { 60_000 };
                let address =
                    if is_asked_about { *external.ip() } else { plan.addresses_of(shard)[0].first() };
                let block = SocketAddrV4::new(address, plan.block_around(port).unwrap()[0]);
                let (happening, subscriber) = (Happening::Assigned, [100, 64, 0, host].into());
                let event =
                    BlockEvent { time_ms, happening, since_ms: time_ms, subscriber, block, run: None };
                entries.push((shard, LogEntry::Event(event, last)));
            }
        }
    }
    entries
}

/// The holders' hosts and ports, and the gap.
fn ask(folder: &Scratch, minute: u64) -> (Vec<(u8, u16, u16)>, Option<Gap>) {
    let archive = Archive::open(&[folder.path().to_owned()]).unwrap();
    let times = ms(minute)..=ms(minute);
    let blocks = archive.locate(&[(EXTERNAL.parse().unwrap(), times.clone())]).remove(0).blocks;
    let excerpt = Excerpt::of_port(blocks.into_iter().map(|block| archive.search(block, &times).unwrap()));
    let Answer { holders, gap, .. } = Answer::of_clusters(excerpt, |it| Answer::new(&it, &times, u64::MAX));
    (
        holders.iter().map(|it| (it.subscriber.id().to_bits() as u8, it.first_port, it.last_port)).collect(),
        gap,
    )
}

#[test]
fn each_clusters_holder_is_named_whatever_its_shards_pool_and_blocks_were() {
    let folder = Scratch::new();
    let clusters = [
        (2, "pool = ['198.18.0.0/31']", Some([4992, 5055])),
        (2, "pool = ['198.18.0.0/30']\nport_block = 16", Some([4992, 5007])),
        (
            3,
            "pool = ['198.17.0.0/31', '198.18.0.1']\nfirst_port = 2000\nport_block = 1000",
            Some([5000, 5999]),
        ),
        (3, "pool = ['198.18.1.0/30']", None),
    ];
    for (host, (shards, nat, _)) in (0..).zip(clusters) {
        let plan = plan(shards, nat);
        let entries = log(&plan, shards, 12 * u64::from(host), host);
        Files::at(folder.path().join("n0"), plan).append(&entries).unwrap();
    }
    for (host, (.., ports)) in (0..).zip(clusters) {
        let (minute, Some([first, last])) = (12 * u64::from(host), ports) else { continue };
        assert_eq!(ask(&folder, minute + 5), (vec![(host, first, last)], None));
        assert_eq!(ask(&folder, minute), (vec![], None), "nobody had it yet");
        assert!(matches!(ask(&folder, minute + 11), (holders, Some(_)) if holders.is_empty()));
    }
}

#[test]
fn the_shard_that_had_the_address_before_neither_fills_holes_nor_casts_doubt() {
    let folder = Scratch::new();
    let (old, new) = (plan(2, "pool = ['198.18.0.0/31']"), plan(2, "pool = ['198.18.0.0/30']"));
    Files::at(folder.path().join("n0"), old.clone()).append(&log(&old, 2, 0, 1)).unwrap();
    let mut entries = log(&new, 2, 12, 2);
    let era = Era { from_ms: ms(14), after: 0 };
    let step = Checkpoint { time_ms: ms(14), era, skew_ms: 60_000, ..Checkpoint::first(ms(12)) };
    entries.push((ShardId(1), LogEntry::Checkpoint(step)));
    let (first, rest): (Vec<_>, Vec<_>) = entries
        .into_iter()
        .partition(|it| matches!(it, (ShardId(0), LogEntry::Event(_, Serial { number: 1, .. }))));

    let files = Files::at(folder.path().join("n0"), new);
    files.append(&rest).unwrap();
    assert_eq!(ask(&folder, 17), (vec![], Some(Gap::Missing(1))));
    files.append(&first).unwrap();
    assert_eq!(ask(&folder, 17), (vec![(2, 4992, 5055)], None));
}

/// The old cluster runs on, and its checkpoints still list the address. Each comes with a digit of its key, if it names itself.
fn ask_both(
    keys: [Option<&str>; 2],
    edit_old: impl FnOnce(&mut Vec<(ShardId, LogEntry)>),
) -> (Vec<(u8, u16, u16)>, Option<Gap>) {
    let (folder, plan) = (Scratch::new(), plan(1, "pool = ['198.18.0.0/31']"));
    let files = |name, key: Option<&str>| {
        let files = Files::at(folder.path().join(name), plan.clone());
        let Some(key) = key else { return files };
        files.in_cluster(&Credentials { keys: key.repeat(64).parse().unwrap(), ..credentials() })
    };
    let idle =
        |time_ms| (ShardId(0), LogEntry::Checkpoint(Checkpoint { time_ms, ..Checkpoint::first(ms(0)) }));
    let mut old = Vec::from_iter((ms(0)..=ms(22)).step_by(10_000).map(idle));
    edit_old(&mut old);
    files("old", keys[0]).append(&old).unwrap();
    files("new", keys[1]).append(&log(&plan, 1, 12, 2)).unwrap();
    ask(&folder, 17)
}

#[test]
fn an_address_that_moved_between_running_clusters_is_found_in_their_joint_archive() {
    assert_eq!(ask_both([Some("a"), Some("b")], |_| {}), (vec![(2, 4992, 5055)], None));
}

#[test]
fn two_clusters_make_a_gap_if_both_had_a_holder_or_one_lacks_events() {
    let plan = plan(1, "pool = ['198.18.0.0/31']");
    for lost in [0, 1] {
        let edit = |old: &mut Vec<_>| {
            *old = log(&plan, 1, 10, 1);
            old.retain(|it| !matches!(it.1, LogEntry::Event(_, serial) if serial.number == lost));
        };
        assert_eq!(ask_both([Some("a"), Some("b")], edit), (vec![], Some(Gap::Calendar)));
    }
}

/// One cluster writes the same lines if it loses the shard, and begins its next log by a calendar that is slow.
#[test]
fn two_logs_of_one_time_make_a_gap_unless_they_name_two_clusters() {
    for keys in [[None, None], [None, Some("b")], [Some("a"), Some("a")]] {
        assert_eq!(ask_both(keys, |_| {}), (vec![], Some(Gap::Calendar)), "{keys:?}");
    }
}

/// Two sites that both have 100.64.0.1. The account that is proved for the first's port, and those of the sessions.
fn accounts_in_joint_archive(
    edit: impl FnOnce(&dyn Fn(&str) -> Files),
) -> (Option<String>, Vec<String>, usize) {
    let folder = Scratch::new();
    let plans = ["198.18.0.0/31", "198.18.1.0/31"].map(|pool| plan(1, &format!("pool = ['{pool}']")));
    let files = |name: &str| {
        let (plan, keys) =
            (&plans[usize::from(name.starts_with('b'))], name[..1].repeat(64).parse().unwrap());
        Files::at(folder.path().join(name), plan.clone()).in_cluster(&Credentials { keys, ..credentials() })
    };
    files("a0").append(&log(&plans[0], 1, 0, 1)).unwrap();
    files("b0").append(&log(&plans[1], 1, 0, 1)).unwrap();
    // This node has accounts, and none of the block's events.
    files("a1").append(&log(&plans[0], 1, 0, 1)[..1]).unwrap();
    add_session(&files("a1"), "alice", [1, 9]);
    add_session(&files("b0"), "bob", [2, 8]);
    edit(&files);
    let (archive, subscriber) = (Archive::open(&[folder.path().to_owned()]).unwrap(), [100, 64, 0, 1].into());
    let (since, address) = (timestamp(ms(1)), [198, 18, 0, 1].into());
    let holding = Holding { subscriber, since, until: None, address, first_port: 4992, last_port: 5055 };
    let (times, search) = (ms(5)..=ms(5), async |it: &FindReports| archive.reports(&holding, it));
    let found = runtime().block_on(Attribution::find(subscriber, &times, search)).unwrap();
    (found.account, found.sessions.into_iter().map(|it| it.account).collect(), found.not_searched.len())
}

fn add_session(files: &Files, account: &str, minutes: [u64; 2]) {
    for (event, minute) in [Status::Start, Status::Stop].into_iter().zip(minutes) {
        let report = Report {
            time: timestamp(ms(minute)),
            event,
            subscriber: Some([100, 64, 0, 1].into()),
            account: account.to_owned(),
            session: "1".to_owned(),
            nas: "bng".to_owned(),
            nas_time: None,
            session_s: None,
        };
        files
            .append_each(report.lines().map(|(file, line)| ((ms(0) / HOUR_MS, file), line)).collect())
            .unwrap();
    }
}

#[test]
fn only_the_accounts_of_the_cluster_that_gave_out_the_port_count() {
    let alice = || "alice".to_owned();
    assert_eq!(accounts_in_joint_archive(|_| {}), (Some(alice()), vec![alice()], 0));
    // No checkpoint says whose this folder is.
    let unplaced = accounts_in_joint_archive(|files| add_session(&files("c0"), "carol", [20, 30]));
    assert_eq!(unplaced, (None, vec![alice()], 0));
}

#[test]
fn folders_whose_accounts_cannot_be_read_are_named_and_two_leave_no_proof() {
    for (names, is_proved) in [(&["a0"][..], true), (&["a0", "a2"], false)] {
        let spoil = |files: &dyn Fn(&str) -> Files| {
            for files in names.iter().map(|name| files(name)) {
                add_session(&files, "carol", [20, 30]);
                let path = files.path(ms(0) / HOUR_MS, file_of([100, 64, 0, 1].into()));
                std::fs::rename(&path, path.with_added_extension("gz")).unwrap();
            }
        };
        let (account, _, unread) = accounts_in_joint_archive(spoil);
        assert_eq!((account.is_some(), unread), (is_proved, names.len()));
    }
}

#[test]
fn a_packed_log_of_accounts_is_noticed_though_it_lacks_the_subscribers_file() {
    let folder = Scratch::new();
    let files = Files::at(folder.path().join("n0"), plan(1, "pool = ['198.18.0.0/31']"));
    add_session(&files, "alice", [1, 9]);
    let (own, other) = (file_of([100, 64, 0, 1].into()), [100, 64, 0, 2].into());
    assert_ne!(own, file_of(other));
    let path = files.path(ms(0) / HOUR_MS, own);
    std::fs::rename(&path, path.with_added_extension("gz")).unwrap();
    let (times, search) = (ms(5)..=ms(5), async |it: &FindReports| it.answer(&files).unwrap());
    assert_eq!(runtime().block_on(Attribution::find(other, &times, search)), Some(Attribution::default()));
}

#[test]
fn a_log_that_ended_an_hour_earlier_is_found_and_proves_nothing() {
    let (folder, plan) = (Scratch::new(), plan(2, "pool = ['198.18.0.0/31']"));
    Files::at(folder.path().join("n0"), plan.clone()).append(&log(&plan, 2, 0, 1)).unwrap();
    assert_eq!(ask(&folder, 70), (vec![], Some(Gap::Ends(timestamp(ms(10))))));
}
