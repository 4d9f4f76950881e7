//! Questions about a subscriber that has changed shard, with any part of the shards' files.

use std::net::Ipv4Addr;
use std::ops::Range;

use super::*;
use crate::block_log::fixtures::Scratch;
use crate::block_log::{Census, Search, Survey};

const SUBSCRIBER: [u8; 4] = [100, 64, 0, 1];
const POOL: &str = "198.18.0.0/30";

fn plan_of(pool: &str, shards: u16) -> Plan {
    let settings = format!("subscribers.prefixes = ['100.64.0.0/10']\nnat.pool = ['{pool}']");
    Plan::new(toml::from_str(&settings).unwrap(), shards).unwrap()
}

fn ms(minute: u64) -> u64 {
    1_800_000_000_000 + minute * MINUTE_MS
}

/// Stores the logs of a cluster that ran during `minutes`. The subscriber had a block in each of some shards, for some of them.
fn store(folder: &Scratch, shards: u16, minutes: Range<u64>, holdings: &[(u16, Range<u64>)]) -> Files {
    let (plan, mut entries) = (Arc::new(plan_of(POOL, shards)), Vec::new());
    for shard in (0..shards).map(ShardId) {
        let mut last = Serial { log_ms: ms(minutes.start), number: 0 };
        let block = format!("{}:1024", plan.addresses_of(shard)[0].first()).parse().unwrap();
        for minute in minutes.clone() {
            let (time_ms, subscriber) = (ms(minute), SUBSCRIBER.into());
            entries.push((
                shard,
                LogEntry::Checkpoint(Checkpoint { time_ms, last, ..Checkpoint::first(last.log_ms) }),
            ));
            for (_, held) in
                holdings.iter().filter(|(of, it)| *of == shard.0 && [it.start, it.end].contains(&minute))
            {
                let happening = if minute == held.start { Assigned } else { Released };
                last.number += 1;
                let event = BlockEvent { time_ms, happening, since_ms: ms(held.start), subscriber, block };
                entries.push((shard, LogEntry::Event(event, last)));
            }
        }
    }
    let files = Files::at(folder.path().join("n0"), plan);
    files.append(&entries).unwrap();
    files
}

/// The last byte of each address that the subscriber had, and the gap. A log that `is_old` does not say how many shards there were.
fn ask(files: &Files, shards: &[u16], minute: u64, is_old: bool) -> (Vec<u8>, Option<Gap>) {
    let Answer { holders, gap, .. } = survey(files, shards, minute, is_old, None).answer(Some(&files.plan));
    (holders.iter().map(|it| it.address.octets()[3]).collect(), gap)
}

/// Through the nodes of a `running` cluster, or else from an archive.
fn survey(files: &Files, shards: &[u16], minute: u64, is_old: bool, running: Option<&Plan>) -> Survey {
    let times = ms(minute)..=ms(minute);
    let mut survey = Survey::new(times.clone());
    for shard in shards.iter().copied().map(ShardId) {
        let mut excerpt =
            files.search(Search::Subscriber(shard, Ipv4Addr::from(SUBSCRIBER).into()), &times).unwrap();
        for census in excerpt.censuses.values_mut() {
            census.shards.take_if(|_| is_old);
            running.inspect(|plan| census.compare(shard, plan));
        }
        survey.add(shard, excerpt, u64::MAX);
    }
    survey
}

#[test]
fn a_subscriber_that_moved_is_found_in_each_shard_and_no_part_of_the_shards_proves_more() {
    let folder = Scratch::new();
    let files = store(&folder, 4, 0..20, &[(3, 2..8), (0, 6..12)]);
    for (minute, addresses) in [(1, vec![]), (4, vec![3]), (7, vec![0, 3]), (10, vec![0]), (15, vec![])] {
        for is_old in [false, true] {
            assert_eq!(ask(&files, &[0, 1, 2, 3], minute, is_old), (addresses.clone(), None));
            assert_eq!(ask(&files, &[1, 2, 3], minute, is_old).1, Some(Gap::NoLogOf(ShardId(0))));
        }
        for part in 0..0b1111 {
            let shards = Vec::from_iter((0..4).filter(|shard| part >> shard & 1 == 1));
            assert!(ask(&files, &shards, minute, false).1.is_some(), "{shards:?} in minute {minute}");
        }
    }
}

#[test]
fn part_of_an_old_log_has_a_gap_whatever_shards_the_cluster_that_asks_has() {
    let folder = Scratch::new();
    let files = store(&folder, 4, 0..20, &[(3, 2..8), (0, 6..12)]);
    let plans = [1, 2, 3, 4].map(|shards| plan_of(POOL, shards));
    for plan in plans.iter().map(Some).chain([None]) {
        for (part, minute) in (0..0b1111).flat_map(|part| [1, 5, 7, 10, 15].map(|minute| (part, minute))) {
            let shards = Vec::from_iter((0..4).filter(|shard| part >> shard & 1 == 1));
            for (running, operators) in [(plan, None), (None, plan)] {
                let answer = survey(&files, &shards, minute, true, running).answer(operators);
                assert!(answer.gap.is_some(), "{shards:?} in minute {minute}: {answer:?}");
            }
        }
    }
}

#[test]
fn only_the_shards_of_the_cluster_of_that_time_are_needed() {
    let folder = Scratch::new();
    store(&folder, 1, 0..10, &[(0, 2..8)]);
    store(&folder, 4, 12..22, &[(3, 14..20)]);
    let files = store(&folder, 2, 24..34, &[(1, 26..32)]);
    for is_old in [false, true] {
        for (minute, shards, address) in [(5, 1, 0), (17, 4, 3), (29, 2, 2)] {
            let files = Files::at(folder.path().join("n0"), Arc::new(plan_of(POOL, shards)));
            assert_eq!(ask(&files, &[0, 1, 2, 3], minute, is_old), (vec![address], None));
        }
        assert_eq!(ask(&files, &[0, 1, 2, 3], 11, is_old), (vec![], Some(Gap::Begins(timestamp(ms(12))))));
    }
}

/// In the next cluster, the subscriber may be in a shard whose files are lost.
#[test]
fn a_later_log_in_a_subscribers_old_shard_does_not_prove_that_it_had_no_port() {
    let folder = Scratch::new();
    store(&folder, 1, 0..10, &[(0, 2..8)]);
    let files = store(&folder, 2, 12..22, &[(1, 14..20)]);
    assert_eq!(ask(&files, &[0], 17, false), (vec![], Some(Gap::NoLogOf(ShardId(1)))));
    assert_eq!(ask(&files, &[0], 17, true), (vec![], Some(Gap::NoLog)));
}

/// The gap of a whole old log with the configuration of its time, after a `change` to what was read of each shard.
fn gap_after(change: impl Fn(u8, &mut Census)) -> Option<Gap> {
    let (folder, times) = (Scratch::new(), ms(5)..=ms(5));
    let (files, mut survey) = (store(&folder, 2, 0..10, &[(1, 2..8)]), Survey::new(times.clone()));
    for number in 0..2_u8 {
        let shard = ShardId(number.into());
        let mut excerpt =
            files.search(Search::Subscriber(shard, Ipv4Addr::from(SUBSCRIBER).into()), &times).unwrap();
        for census in excerpt.censuses.values_mut() {
            census.shards = None;
            change(number, census);
        }
        survey.add(shard, excerpt, u64::MAX);
    }
    survey.answer(Some(&files.plan)).gap
}

#[test]
fn addresses_that_were_added_later_give_an_old_log_no_gap() {
    assert_eq!(gap_after(|shard, it| it.addresses.push([Ipv4Addr::new(198, 18, 1, shard); 2])), None);
}

/// A node of 0.2.0 gives no census.
#[test]
#[should_panic = "a needless gap"]
fn open_bug_a_whole_old_archive_has_no_gap_through_old_nodes() {
    assert_eq!(gap_after(|_, it| *it = Census::default()), None, "a needless gap");
}

#[test]
fn a_whole_old_log_is_known_by_the_cluster_that_wrote_it() {
    let folder = Scratch::new();
    let files = store(&folder, 2, 0..10, &[(1, 2..8)]);
    let answer = survey(&files, &[0, 1], 5, true, Some(&files.plan)).answer(None);
    assert_eq!((answer.holders.len(), answer.gap), (1, None));
}

#[test]
fn a_whole_old_log_of_a_few_subscribers_has_no_gap_whichever_cluster_asks() {
    let (folder, plan) = (Scratch::new(), Arc::new(plan_of("198.18.0.0/24", 2)));
    let (home, mut entries) = (keel_functions::founding_homes(2, 256).unwrap(), Vec::new());
    for shard in [0, 1].map(ShardId) {
        let mut last = Serial { log_ms: ms(0), number: 0 };
        for address in
            (1..=8).map(|host| [100, 64, 0, host]).filter(|&it| plan.shard_of_subscriber(it.into()) == shard)
        {
            let subscriber = keel_functions::SubscriberName::from(address);
            let block = format!("198.18.0.{}:1024", home(address.into())).parse().unwrap();
            let event =
                BlockEvent { time_ms: ms(2), happening: Assigned, since_ms: ms(2), subscriber, block };
            last.number += 1;
            entries.push((shard, LogEntry::Event(event, last)));
        }
        entries.push((
            shard,
            LogEntry::Checkpoint(Checkpoint { time_ms: ms(9), last, ..Checkpoint::first(ms(0)) }),
        ));
    }
    let (files, later) = (Files::at(folder.path().join("n0"), plan), plan_of("198.18.0.0/23", 4));
    files.append(&entries).unwrap();
    for (running, operators) in [(None, None), (Some(&later), None), (None, Some(&later))] {
        let ask = |minute| survey(&files, &[0, 1], minute, true, running).answer(operators);
        assert_eq!((ask(1), ask(5).holders.len(), ask(5).gap), (Answer::default(), 1, None));
    }
}

#[test]
#[should_panic = "a needless gap"]
fn open_bug_a_whole_old_archive_of_one_subscriber_needs_no_configuration() {
    let folder = Scratch::new();
    let old = survey(&store(&folder, 2, 0..10, &[(1, 2..8)]), &[0, 1], 5, true, None);
    assert_eq!(old.answer(None).gap, None, "a needless gap");
}

/// The cluster that asks was founded with just the shards that are left of the earlier one's, each with the same addresses.
#[test]
#[should_panic = "nobody"]
fn open_bug_part_of_an_old_archive_is_told_from_the_log_of_a_cluster_that_is_just_that_part() {
    let folder = Scratch::new();
    let old = survey(&store(&folder, 4, 0..20, &[(3, 2..8), (0, 6..12)]), &[0, 1], 5, true, None);
    assert_ne!(old.answer(Some(&plan_of("198.18.0.0/31", 2))), Answer::default(), "nobody");
}
