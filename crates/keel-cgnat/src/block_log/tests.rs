//! From entries to files, and from whatever is left of the files to an answer.

mod calendars;
mod clusters;
mod runs;
mod subjects;
mod surveys;

use std::fs;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use keel_functions::Happening::{Assigned, Held, Released};
use keel_functions::{BlockEvent, Checkpoint, Happening, LogEntry, Plan, Serial};
use keel_state::{ShardId, Time};

use super::gap::Gap;
use super::time::LOOK_BACK_MS;
use super::{Answer, Block, Excerpt, Files, timestamp};
use crate::process::calendar_ms;

const MINUTE_MS: u64 = 60_000;
const SHARD: ShardId = ShardId(0);
/// The first ports of three blocks.
const BUSY: u16 = 1024;
const CHANGING: u16 = 1088;
const UNUSED: u16 = 1152;

fn plan(nat: &str) -> Arc<Plan> {
    let settings =
        toml::from_str(&format!("subscribers.prefixes = ['100.64.0.0/10']\n[nat]\n{nat}")).unwrap();
    Arc::new(Plan::new(settings, 1).unwrap())
}

fn block(first_port: u16) -> Block {
    Block { shard: SHARD, address: [198, 18, 0, 1].into(), ports: [first_port, first_port + 63] }
}

fn after_days(days: u64) -> Time {
    Time::default() + Duration::from_hours(24 * days)
}

/// Six hours of one shard, which ended two days ago. Times are in minutes since its start.
struct Story {
    root: PathBuf,
    start_ms: u64,
    entries: Vec<LogEntry>,
}

impl Story {
    /// Subscriber 1 has one block from minute 5 on. Subscriber 2 has another from 200 to 210, and 3 has that from 220 to 230.
    fn new(name: &str) -> Self {
        let root = std::env::temp_dir().join(format!("keel-log-{}-{name}", std::process::id()));
        // Whatever the time is now, keeping two days keeps just the last two hours of it.
        let start_ms = ((calendar_ms() - LOOK_BACK_MS) / (60 * MINUTE_MS) - 52) * 60 * MINUTE_MS;
        let mut story = Self { root, start_ms, entries: Vec::new() };
        let mut last = Serial { log_ms: start_ms, number: 0 };
        for minute in 0..360 {
            let time_ms = story.ms(minute);
            story.entries.push(LogEntry::Checkpoint(Checkpoint {
                time_ms,
                last,
                ..Checkpoint::first(start_ms)
            }));
            let (happening, since, host, port) = match minute {
                5 => (Assigned, 5, 1, BUSY),
                _ if minute % 60 == 5 => (Held, 5, 1, BUSY),
                200 | 220 => (Assigned, minute, 2 + u8::from(minute > 210), CHANGING),
                210 | 230 => (Released, minute - 10, 2 + u8::from(minute > 210), CHANGING),
                _ => continue,
            };
            last.number += 1;
            let (subscriber, block) =
                ([100, 64, 0, host].into(), format!("198.18.0.1:{port}").parse().unwrap());
            let event =
                BlockEvent { time_ms, happening, since_ms: story.ms(since), subscriber, block, run: None };
            story.entries.push(LogEntry::Event(event, last));
        }
        story
    }

    fn ms(&self, minute: u64) -> u64 {
        self.start_ms + minute * MINUTE_MS
    }

    fn files(&self, node: &str) -> Files {
        Files::at(self.root.join(node), plan("pool = ['198.18.0.1']"))
    }

    /// Gives a node the entries of those minutes that it `has`.
    fn store(&self, node: &str, has: impl Fn(u64, Option<Happening>) -> bool) {
        let wanted = |entry: &&LogEntry| match entry {
            LogEntry::Event(it, _) => has((it.time_ms - self.start_ms) / MINUTE_MS, Some(it.happening)),
            LogEntry::Checkpoint(it) => has((it.time_ms - self.start_ms) / MINUTE_MS, None),
        };
        let entries: Vec<_> = self.entries.iter().filter(wanted).map(|&entry| (SHARD, entry)).collect();
        self.files(node).append(&entries).unwrap();
    }

    fn edit(&self, node: &str, minute: u64, change: impl Fn(String) -> String) {
        let path = self.files(node).path(self.ms(minute) / (60 * MINUTE_MS), SHARD);
        fs::write(&path, change(fs::read_to_string(&path).unwrap())).unwrap();
    }

    /// As a node does that has run for longer than `days` since it wrote the files.
    fn expire(&self, node: &str, days: u32) {
        let expiry = self.files(node).expiry(Time::default());
        for uptime in [0, days + 1] {
            expiry.delete_older_than(days, after_days(uptime.into()), calendar_ms()).unwrap();
        }
    }

    /// The hosts of the holders and of the possible holders, and the gap.
    fn ask(
        &self,
        nodes: &[&str],
        port: u16,
        minutes: RangeInclusive<u64>,
    ) -> (Vec<u8>, Vec<u8>, Option<Gap>) {
        let (times, mut excerpt) = (self.ms(*minutes.start())..=self.ms(*minutes.end()), Excerpt::default());
        for node in nodes {
            excerpt.merge(self.files(node).search(block(port - port % 64), &times).unwrap());
        }
        let Answer { holders, possible_holders, gap } = Answer::of_port(port, excerpt, &times, calendar_ms());
        let hosts =
            |of: Vec<super::Holding>| of.iter().map(|it| it.subscriber.id().to_bits() as u8).collect();
        (hosts(holders), hosts(possible_holders), gap)
    }

    fn gap(&self, nodes: &[&str], port: u16, minute: u64) -> Option<Gap> {
        let (holders, _, gap) = self.ask(nodes, port, minute..=minute);
        assert_eq!(holders, [0; 0]);
        gap
    }
}

impl Drop for Story {
    fn drop(&mut self) {
        fs::remove_dir_all(&self.root).unwrap();
    }
}

#[test]
fn a_whole_log_names_the_holders_or_nobody() {
    let story = Story::new("whole");
    story.store("a", |minute, _| minute < 215);
    story.store("b", |minute, _| minute > 205);
    for (port, minutes, holders) in [
        (BUSY, 4..=4, vec![]),
        (BUSY, 350..=350, vec![1]),
        (CHANGING, 199..=199, vec![]),
        (CHANGING, 200..=200, vec![2]),
        (CHANGING, 210..=210, vec![]),
        (CHANGING, 205..=225, vec![2, 3]),
        (UNUSED, 0..=0, vec![]),
        (UNUSED, 300..=300, vec![]),
    ] {
        assert_eq!(
            story.ask(&["a", "b"], port, minutes.clone()),
            (holders, vec![], None),
            "{port} {minutes:?}"
        );
    }
}

#[test]
fn a_time_outside_the_log_is_a_gap() {
    let mut story = Story::new("outside");
    story.store("a", |_, _| true);
    let ends = Some(Gap::Ends(timestamp(story.ms(359))));
    assert_eq!(story.ask(&["a"], BUSY, 359..=359), (vec![], vec![1], ends));
    assert_eq!(
        [1000, 5000].map(|minute| story.gap(&["a"], BUSY, minute)),
        [Gap::NoLog, Gap::Future].map(Some)
    );
    let begins = Some(Gap::Begins(timestamp(story.start_ms)));
    story.start_ms -= MINUTE_MS;
    assert_eq!(story.gap(&["a"], UNUSED, 0), begins);
}

#[test]
fn events_that_are_on_no_searched_disk_are_a_gap_and_blame_nobody() {
    let story = Story::new("missing");
    story.store("a", |minute, event| event.is_none() || !(210..=230).contains(&minute));
    // Subscriber 3 had it, and all that this disk knows is that 2 once got it.
    assert_eq!(story.ask(&["a"], CHANGING, 225..=225), (vec![], vec![2], Some(Gap::Missing(2))));
    assert_eq!(story.gap(&["a"], UNUSED, 300), Some(Gap::Missing(3)));
    assert_eq!(story.ask(&["a"], BUSY, 225..=225), (vec![1], vec![], None), "a later event proves it");
    assert_eq!(story.gap(&["a"], UNUSED, 355), None);
}

#[test]
fn a_damaged_line_is_a_gap_unless_another_disk_has_it() {
    let story = Story::new("damaged");
    ["a", "b"].iter().for_each(|node| story.store(node, |_, _| true));
    story.edit("a", 220, |text| text.replace("100.64.0.3", "100.64.0.9"));
    assert_eq!(story.gap(&["a"], CHANGING, 225), Some(Gap::Missing(1)));
    assert_eq!(story.ask(&["a", "b"], CHANGING, 225..=225), (vec![3], vec![], None));
}

#[test]
fn a_line_that_a_crash_cut_short_does_not_spoil_the_next() {
    let story = Story::new("cut");
    story.store("a", |minute, _| minute < 220);
    story.edit("a", 220, |text| text + "{\"ti");
    story.store("a", |minute, event| minute > 220 || minute == 220 && event.is_some());
    assert_eq!(story.gap(&["a"], UNUSED, 225), None);
}

#[test]
fn deleted_hours_are_a_gap() {
    let story = Story::new("deleted");
    story.store("a", |_, _| true);
    story.store("b", |minute, _| minute >= 240);
    assert_eq!(story.gap(&["b"], UNUSED, 300), Some(Gap::NoHistory));
    story.expire("a", 2);
    assert_eq!([100, 358].map(|minute| story.gap(&["a"], UNUSED, minute).is_some()), [true, true]);
    story.store("a", |_, _| true);
    story.expire("a", 3);
    assert_eq!([100, 358].map(|minute| story.gap(&["a"], UNUSED, minute)), [None, None]);
}

#[test]
fn a_shard_that_lost_its_state_leaves_a_gap_until_its_next_log_begins() {
    let mut story = Story::new("lost");
    story.store("a", |minute, _| minute <= 100);
    let log_ms = story.ms(110);
    let checkpoint = |minute| {
        let (time_ms, last) = (story.ms(minute), Serial { log_ms, number: 0 });
        LogEntry::Checkpoint(Checkpoint { time_ms, last, ..Checkpoint::first(log_ms) })
    };
    story.entries = (110..130).map(checkpoint).collect();
    story.store("a", |_, _| true);
    assert_eq!(story.ask(&["a"], BUSY, 99..=99), (vec![1], vec![], None));
    assert_eq!(story.ask(&["a"], BUSY, 105..=105), (vec![], vec![1], Some(Gap::Begins(timestamp(log_ms)))));
    assert_eq!(story.ask(&["a"], BUSY, 115..=115), (vec![], vec![], None));
}

#[test]
fn silence_proves_nothing_while_hourly_events_are_overdue() {
    let mut story = Story::new("overdue");
    let punctual_from_ms = story.ms(320);
    for entry in &mut story.entries {
        if let LogEntry::Checkpoint(checkpoint) = entry {
            checkpoint.punctual_from_ms = punctual_from_ms;
        }
    }
    story.store("a", |_, _| true);
    assert_eq!(story.gap(&["a"], UNUSED, 300), Some(Gap::Overdue(timestamp(punctual_from_ms))));
    assert_eq!(story.gap(&["a"], UNUSED, 330), None);
}

#[test]
fn after_the_calendar_goes_back_the_last_holder_is_named_and_the_repeated_time_is_a_gap() {
    let mut story = Story::new("back");
    // Subscriber 3 gets the block after 2 has released it, but by a calendar that says 190, and keeps it.
    let back_ms = story.ms(190);
    for entry in &mut story.entries {
        match entry {
            LogEntry::Event(event, _) if event.subscriber.id().to_bits() as u8 == 3 => {
                event.since_ms = back_ms;
                match event.happening {
                    Assigned => event.time_ms = back_ms,
                    _ => event.happening = Held,
                }
            }
            _ => {}
        }
    }
    story.store("a", |_, _| true);
    assert_eq!(story.ask(&["a"], CHANGING, 235..=235), (vec![3], vec![], None));
    assert_eq!(story.ask(&["a"], CHANGING, 185..=185), (vec![], vec![], None));
    for minute in [195, 205] {
        let (holders, possible_holders, gap) = story.ask(&["a"], CHANGING, minute..=minute);
        assert_eq!(
            (holders, possible_holders, gap.map(<&str>::from)),
            (vec![], vec![3, 2], Some("calendar"))
        );
    }
}

#[test]
fn a_log_of_other_addresses_or_other_blocks_proves_nothing() {
    let story = Story::new("other");
    story.store("a", |_, _| true);
    let times = story.ms(100)..=story.ms(100);
    let address = [198, 18, 0, 2].into();
    for block in [Block { address, ..block(BUSY) }, Block { ports: [1056, 1087], ..block(BUSY) }] {
        let excerpt = story.files("a").search(block, &times);
        assert_eq!(Answer::new(&excerpt.unwrap(), &times, calendar_ms()).gap, Some(Gap::NoLog));
    }
}

#[test]
fn files_without_numbers_name_only_possible_holders() {
    let story = Story::new("earlier");
    story.store("a", |_, event| event.is_some());
    let unnumbered = |line: &str| format!("{}}}\n", line.split_once(r#","log""#).unwrap().0);
    story.edit("a", 200, |text| text.lines().map(unnumbered).collect());
    assert_eq!(story.ask(&["a"], CHANGING, 205..=205), (vec![], vec![2], Some(Gap::NoLog)));
    assert_eq!(story.gap(&["a"], CHANGING, 215), Some(Gap::NoLog));
}

#[test]
fn an_hour_is_deleted_only_when_the_calendar_and_the_nodes_uptime_agree_that_it_is_old() {
    let story = Story::new("expiry");
    story.store("a", |_, _| true);
    let has = |minute| story.files("a").path(story.ms(minute) / (60 * MINUTE_MS), SHARD).exists();
    let next_year_ms = calendar_ms() + 365 * 24 * 60 * MINUTE_MS;
    let run_for = |days, calendar_ms| {
        // The machine has been up for long, which says nothing about the files.
        let expiry = story.files("a").expiry(after_days(500));
        (0..=days).for_each(|day| expiry.delete_older_than(10, after_days(500 + day), calendar_ms).unwrap());
    };
    [0, 4, 0, 6].into_iter().for_each(|days| run_for(days, next_year_ms));
    assert!(has(0) && has(100), "ten days have not passed");
    run_for(1, calendar_ms());
    assert!(has(0) && has(100), "the calendar says that they are two days old");
    // A calendar that is behind puts new events among the old.
    story.store("a", |minute, _| minute == 100);
    run_for(0, next_year_ms);
    assert_eq!([0, 100].map(has), [false, true]);
    run_for(11, next_year_ms);
    assert!(!has(100));
}

#[test]
fn an_hour_that_hangs_does_not_keep_the_others_from_expiring_and_a_link_is_not_followed() {
    let story = Story::new("hung-expiry");
    story.store("a", |_, _| true);
    let folders: Vec<_> =
        (0..6).map(|hour| story.files("a").folder(story.ms(60 * hour) / (60 * MINUTE_MS))).collect();
    assert!(
        std::process::Command::new("mkfifo").arg(folders[0].join("idle-since")).status().unwrap().success()
    );
    let moved = story.root.join("moved");
    fs::rename(&folders[1], &moved).unwrap();
    std::os::unix::fs::symlink(&moved, &folders[1]).unwrap();
    let (expiry, (done, outcomes)) = (story.files("a").expiry(Time::default()), std::sync::mpsc::channel());
    std::thread::spawn(move || {
        done.send([0, 2].map(|days| expiry.delete_older_than(1, after_days(days), calendar_ms()).is_ok()))
    });
    assert_eq!(outcomes.recv_timeout(Duration::from_secs(60)), Ok([false, false]));
    assert_eq!(folders.iter().filter(|it| it.exists()).collect::<Vec<_>>(), [&folders[0]]);
    assert!(moved.join("shard-0.jsonl").exists());
}

#[test]
fn a_file_that_hangs_holds_up_only_itself() {
    let story = Story::new("hung");
    story.store("a", |_, _| true);
    let files = story.files("a");
    let path = files.path(story.ms(100) / (60 * MINUTE_MS), SHARD);
    fs::remove_file(&path).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
    let (done, answers) = std::sync::mpsc::channel();
    let times = story.ms(205)..=story.ms(205);
    std::thread::spawn(move || {
        // If each waited for the file again, these would take minutes.
        for _ in 0..100 {
            let excerpt = files.search(block(CHANGING), &times).unwrap();
            done.send((Answer::new(&excerpt, &times, calendar_ms()), excerpt.damage)).unwrap();
        }
    });
    let give_up_at = std::time::Instant::now() + Duration::from_secs(60);
    for _ in 0..100 {
        let (answer, damage) = answers.recv_timeout(give_up_at - std::time::Instant::now()).unwrap();
        assert_eq!((answer.holders.len(), answer.gap), (1, None));
        assert_eq!(damage, [format!("cannot read {} (the disk does not answer)", path.display())]);
    }
}

#[test]
#[ignore = "it makes the files that scripts/time-who searches"]
fn write_a_day() {
    const EVENTS_PER_S: u64 = 78;
    let files = Files::at(std::env::var_os("KEEL_DAY").unwrap().into(), plan("pool = ['198.18.0.0/24']"));
    let log_ms = "2026-01-01T00:00Z".parse::<jiff::Timestamp>().unwrap().as_millisecond() as u64;
    let entries = |number: u64| {
        let (time_ms, last) = (log_ms + number * 1000 / EVENTS_PER_S, Serial { log_ms, number });
        let address = [198, 18, 0, rand::random_range(0..217)].into();
        let block = std::net::SocketAddrV4::new(address, 64 * rand::random_range(16..1024));
        let subscriber = [100, 64, rand::random(), rand::random()].into();
        let event =
            BlockEvent { time_ms, happening: Assigned, since_ms: time_ms, subscriber, block, run: None };
        let checkpoint = LogEntry::Checkpoint(Checkpoint { time_ms, last, ..Checkpoint::first(log_ms) });
        let checkpoint = number.is_multiple_of(10 * EVENTS_PER_S).then_some(checkpoint);
        [LogEntry::Event(event, last)].into_iter().chain(checkpoint).map(|entry| (SHARD, entry))
    };
    let hourly = 3600 * EVENTS_PER_S;
    for hour in 0..24 {
        files
            .append(&(hour * hourly + 1..=(hour + 1) * hourly).flat_map(entries).collect::<Vec<_>>())
            .unwrap();
    }
    // A search reads only the ends of the other shards' files, so a minute of each hour will do.
    let settings = toml::from_str("subscribers.prefixes = ['100.64.0.0/10']\nnat.pool = ['198.19.0.0/16']");
    let others = files.with_plan(Arc::new(Plan::new(settings.unwrap(), 288).unwrap()));
    for (shard, hour) in (1..288).flat_map(|shard| (15..19).map(move |hour| (ShardId(shard), hour))) {
        let minute = (hour * hourly + 1..=hour * hourly + 60 * EVENTS_PER_S).flat_map(entries);
        let elsewhere = |(_, mut entry)| {
            if let LogEntry::Event(event, _) = &mut entry {
                event.block.set_ip([198, 19, 0, 0].into());
            }
            (shard, entry)
        };
        others.append(&minute.map(elsewhere).collect::<Vec<_>>()).unwrap();
    }
}
