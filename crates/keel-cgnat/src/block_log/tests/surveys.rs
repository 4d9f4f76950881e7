//! Questions about a subscriber that has changed shard, with any part of the shards' files.

use std::net::Ipv4Addr;
use std::ops::Range;
use std::path::PathBuf;

use super::*;
use crate::block_log::fixtures::Scratch;
use crate::block_log::{Archive, Census, Search, Survey};

const SUBSCRIBER: [u8; 4] = [100, 64, 0, 1];
const POOL: &str = "198.18.0.0/30";

fn plan_of(pool: &str, shards: u16) -> Plan {
    let settings = format!("subscribers.prefixes = ['100.64.0.0/10']\nnat.pool = ['{pool}']");
    Plan::new(toml::from_str(&settings).unwrap(), shards).unwrap()
}

fn ms(minute: u64) -> u64 {
    1_800_000_000_000 + minute * MINUTE_MS
}

/// The address that a cluster of so many `shards` gives the subscriber, unless that is pinned.
fn home(shards: u16) -> Ipv4Addr {
    Ipv4Addr::new(198, 18, 0, keel_functions::founding_homes(shards, 4).unwrap()(SUBSCRIBER.into()) as u8)
}

/// Stores the logs of a cluster that ran during `minutes` on two disks, and returns one. The subscriber had a block in each of some
/// shards, for some of them.
fn store(folder: &Scratch, shards: u16, minutes: Range<u64>, holdings: &[(u16, Range<u64>)]) -> Files {
    let (plan, mut entries) = (Arc::new(plan_of(POOL, shards)), Vec::new());
    for shard in (0..shards).map(ShardId) {
        let mut last = Serial { log_ms: ms(minutes.start), number: 0 };
        let own = Some(home(shards)).filter(|&it| plan.shard_of_external(it) == Some(shard));
        let block = format!("{}:1024", own.unwrap_or(plan.addresses_of(shard)[0].first())).parse().unwrap();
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
    Files::at(folder.path().join("n1"), plan.clone()).append(&entries).unwrap();
    let files = Files::at(folder.path().join("n0"), plan);
    files.append(&entries).unwrap();
    files
}

/// The last byte of each address that the subscriber had, and the gap. A log that `is_old` does not say how many shards there were.
fn ask(files: &Files, shards: &[u16], minute: u64, is_old: bool) -> (Vec<u8>, Option<Gap>) {
    let Answer { holders, gap, .. } =
        survey(files, shards, minute, is_old, None).answer(is_old.then_some(&files.plan));
    (holders.iter().map(|it| it.address.octets()[3]).collect(), gap)
}

/// Through the nodes of a `running` cluster, or else from an archive.
fn survey(files: &Files, shards: &[u16], minute: u64, is_old: bool, running: Option<&Plan>) -> Survey {
    survey_of(&[files.root().to_owned()], shards, minute, |shard, census| {
        census.shards.take_if(|_| is_old);
        running.inspect(|plan| census.compare(shard, plan));
    })
}

/// After a `change` to what was read of each shard.
fn survey_of(
    folders: &[PathBuf],
    shards: &[u16],
    minute: u64,
    change: impl Fn(ShardId, &mut Census),
) -> Survey {
    let (archive, times) = (Archive::open(folders).unwrap(), ms(minute)..=ms(minute));
    let mut survey = Survey::new(times.clone());
    for shard in shards.iter().copied().map(ShardId) {
        let mut excerpt =
            archive.search(Search::Subscriber(shard, Ipv4Addr::from(SUBSCRIBER).into()), &times).unwrap();
        excerpt.censuses.values_mut().for_each(|census| change(shard, census));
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
        for (minute, shards) in [(5, 1), (17, 4), (29, 2)] {
            let age = |_, it: &mut Census| _ = it.shards.take_if(|_| is_old);
            let Answer { holders, gap, .. } =
                survey_of(&[folder.path().into()], &[0, 1, 2, 3], minute, age).answer(None);
            let held = Vec::from_iter(holders.iter().map(|it| (it.address, it.since)));
            assert_eq!((held, gap), (vec![(home(shards), timestamp(ms(minute - 3)))], None));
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

/// How many blocks a whole old log of one subscriber has, and its gap, in these `disks`, after a `change` to what was read.
fn whole_old_log(
    disks: &[&str],
    plan: Option<&Plan>,
    change: impl Fn(ShardId, &mut Census),
) -> (usize, Option<Gap>) {
    let folder = Scratch::new();
    store(&folder, 2, 0..10, &[(1, 2..8)]);
    let disks = Vec::from_iter(disks.iter().map(|name| folder.path().join(name)));
    let survey = survey_of(&disks, &[0, 1], 5, |shard, census| {
        census.shards = None;
        change(shard, census);
    });
    let Answer { holders, gap, .. } = survey.answer(plan);
    (holders.len(), gap)
}

#[test]
fn addresses_that_were_added_later_give_an_old_log_no_gap() {
    let grow =
        |shard: ShardId, it: &mut Census| it.addresses.push([Ipv4Addr::new(198, 18, 1, shard.0 as u8); 2]);
    assert_eq!(whole_old_log(&["n0"], Some(&plan_of(POOL, 2)), grow), (1, None));
    assert_eq!(whole_old_log(&["n0", "n1"], None, grow), (1, None));
}

/// A node of 0.2.0 gives no census.
#[test]
fn a_whole_old_archive_has_no_gap_through_old_nodes() {
    assert_eq!(whole_old_log(&["n0", "n1"], None, |_, it| *it = Census::default()), (1, None));
}

#[test]
fn a_whole_old_log_has_no_gap_for_the_further_shards_of_a_later_cluster() {
    for later in [POOL, "198.18.0.0/29"].map(|pool| plan_of(pool, 4)) {
        assert_eq!(whole_old_log(&["n0", "n1"], Some(&later), |_, _| ()), (1, None));
        assert_eq!(whole_old_log(&["n0", "n1"], None, |shard, it| it.compare(shard, &later)), (1, None));
    }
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
fn a_whole_old_archive_of_one_subscriber_needs_no_configuration() {
    assert_eq!(whole_old_log(&["n0", "n1"], None, |_, _| ()), (1, None));
    assert_eq!(whole_old_log(&["n0", "n0"], None, |_, _| ()), (1, Some(Gap::Uncounted(2))));
}

#[test]
fn an_old_log_that_has_lost_both_copies_of_its_last_shards_has_a_gap_if_its_subscribers_show_that() {
    let folder = Scratch::new();
    store(&folder, 4, 0..20, &[(3, 2..8), (0, 6..12)]);
    for shards in [&[0, 1][..], &[0, 1, 2]] {
        let old = survey_of(&[folder.path().into()], shards, 5, |_, it| it.shards = None);
        assert_eq!(old.answer(None).gap, Some(Gap::Uncounted(shards.len() as u16)));
    }
}

/// The cluster that asks was founded with just the shards that are left of the earlier one's, each with the same addresses.
#[test]
#[should_panic = "nobody"]
fn open_bug_part_of_an_old_archive_is_told_from_the_log_of_a_cluster_that_is_just_that_part() {
    let folder = Scratch::new();
    let old = survey(&store(&folder, 4, 0..20, &[(3, 2..8), (0, 6..12)]), &[0, 1], 5, true, None);
    assert_ne!(old.answer(Some(&plan_of("198.18.0.0/31", 2))), Answer::default(), "nobody");
}
