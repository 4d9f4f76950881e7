//! Questions about a subscriber that has changed shard, with any part of the shards' files.

use std::net::Ipv4Addr;
use std::ops::Range;

use super::*;
use crate::block_log::fixtures::Scratch;
use crate::block_log::{Archive, Search, Survey};

const SUBSCRIBER: [u8; 4] = [100, 64, 0, 1];
const POOL: &str = "198.18.0.0/30";

fn plan_of(pool: &str, shards: u16) -> Plan {
    let settings = format!("subscribers.prefixes = ['100.64.0.0/10']\nnat.pool = ['{pool}']");
    Plan::new(toml::from_str(&settings).unwrap(), shards).unwrap()
}

fn ms(minute: u64) -> u64 {
    1_800_000_000_000 + minute * MINUTE_MS
}

/// Stores the logs of a cluster that ran during `minutes`, and returns their files. The subscriber had a block in each of some
/// shards, for some of them.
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
                let event =
                    BlockEvent { time_ms, happening, since_ms: ms(held.start), subscriber, block, run: None };
                entries.push((shard, LogEntry::Event(event, last)));
            }
        }
    }
    let files = Files::at(folder.path().join("n0"), plan);
    files.append(&entries).unwrap();
    files
}

/// The last byte of each address that the subscriber had, and the gap. A log that `is_old` does not say how many shards there
/// were, and the operator does.
fn ask(files: &Files, shards: &[u16], minute: u64, is_old: bool) -> (Vec<u8>, Option<Gap>) {
    let Answer { holders, gap, .. } =
        survey(files, shards, minute, is_old, is_old.then(|| files.plan.shards())).answer();
    (holders.iter().map(|it| it.address.octets()[3]).collect(), gap)
}

fn survey(files: &Files, shards: &[u16], minute: u64, is_old: bool, given: Option<u16>) -> Survey {
    let (archive, times) = (Archive::open(&[files.root().to_owned()]).unwrap(), ms(minute)..=ms(minute));
    let mut survey = Survey::new(times.clone(), given);
    for shard in shards.iter().copied().map(ShardId) {
        let mut excerpt =
            archive.search(Search::Subscriber(shard, Ipv4Addr::from(SUBSCRIBER).into()), &times).unwrap();
        excerpt.shard_counts.retain(|_, _| !is_old);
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
fn an_old_log_is_searched_up_to_the_first_shard_that_has_no_files() {
    let folder = Scratch::new();
    let files = store(&folder, 4, 0..20, &[(0, 6..12)]);
    let mut shards = vec![0, 1];
    while let wanted @ [_, ..] = &survey(&files, &shards, 7, true, None).wanted()[..] {
        shards.extend(wanted.iter().map(|it| it.0));
    }
    assert_eq!(shards, [0, 1, 2, 3, 4]);
    assert_eq!(ask(&files, &shards, 7, true), (vec![0], None));
    assert!(survey(&files, &[0, 1, 2, 3], 7, false, None).wanted().is_empty());
}

#[test]
fn part_of_an_old_log_never_passes_for_all_of_it() {
    let folder = Scratch::new();
    let files = store(&folder, 4, 0..20, &[(3, 2..8), (0, 6..12)]);
    for (part, minute) in (0..0b1111).flat_map(|part| [1, 5, 7, 10, 15].map(|minute| (part, minute))) {
        let shards = Vec::from_iter((0..4).filter(|shard| part >> shard & 1 == 1));
        for given in [None, Some(4)] {
            let answer = survey(&files, &shards, minute, true, given).answer();
            assert!(answer.gap.is_some(), "{shards:?} in minute {minute}: {answer:?}");
        }
    }
}

#[test]
fn the_operators_count_of_shards_is_believed_only_where_no_log_says_otherwise() {
    let folder = Scratch::new();
    let files = store(&folder, 4, 0..20, &[(3, 2..8)]);
    let ask = |shards, is_old, given| {
        let Answer { holders, gap, .. } = survey(&files, shards, 5, is_old, given).answer();
        (holders.len(), gap)
    };
    assert_eq!(ask(&[0, 1, 2, 3], true, Some(4)), (1, None));
    assert_eq!(ask(&[0, 1, 2, 3], true, None), (1, Some(Gap::Uncounted(4))));
    assert_eq!(ask(&[0, 1, 2, 3], true, Some(2)), (1, Some(Gap::Uncounted(4))));
    assert_eq!(ask(&[0, 1, 2, 3], true, Some(5)), (1, Some(Gap::NoLogOf(ShardId(4)))));
    assert_eq!(ask(&[0, 1], false, Some(2)), (0, Some(Gap::NoLogOf(ShardId(2)))));
    assert_eq!(ask(&[0, 1, 2, 3], false, Some(5)), (1, None));
}

#[test]
fn only_the_shards_of_the_cluster_of_that_time_are_needed() {
    let folder = Scratch::new();
    store(&folder, 1, 0..10, &[(0, 2..8)]);
    store(&folder, 4, 12..22, &[(3, 14..20)]);
    let files = store(&folder, 2, 24..34, &[(1, 26..32)]);
    for is_old in [false, true] {
        for (minute, shards, host) in [(5, 1, 0), (17, 4, 3), (29, 2, 2)] {
            let Answer { holders, gap, .. } =
                survey(&files, &[0, 1, 2, 3], minute, is_old, is_old.then_some(shards)).answer();
            let held = Vec::from_iter(holders.iter().map(|it| (it.address, it.since)));
            assert_eq!(
                (held, gap),
                (vec![(Ipv4Addr::new(198, 18, 0, host), timestamp(ms(minute - 3)))], None)
            );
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
    for is_old in [false, true] {
        assert_eq!(ask(&files, &[0], 17, is_old), (vec![], Some(Gap::NoLogOf(ShardId(1)))));
    }
    assert_eq!(survey(&files, &[0], 17, true, None).answer().gap, Some(Gap::NoLog));
}
