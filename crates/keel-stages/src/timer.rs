//! Each thread's timings, and the file that they go to.
#![cfg_attr(not(feature = "enabled"), allow(dead_code))]

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use strum::{EnumCount, VariantArray};

use crate::Stage;

const INTERVAL: Duration = Duration::from_millis(250);

thread_local! {
    static TIMER: RefCell<Timer> = RefCell::new(Timer::new(Instant::now()));
}

pub fn switch_to(stage: Stage) -> Stage {
    TIMER.with_borrow_mut(|timer| timer.switch_to(stage, Instant::now()))
}

pub fn end_round<C: Iterator<Item = (String, u64)>>(counters: impl FnOnce() -> C) {
    TIMER.with_borrow_mut(|timer| {
        timer.rounds += 1;
        if timer.switched_at >= timer.began_at + INTERVAL {
            let line = timer.take_line(counters());
            timer
                .file
                .get_or_insert_with(create_file)
                .write_all(line.as_bytes())
                .expect("cannot write timings");
        }
    });
}

fn create_file() -> File {
    let directory = std::env::var_os("KEEL_STAGES").expect("this build needs a directory in KEEL_STAGES");
    let name = format!("{}-{}.json", std::process::id(), std::thread::current().name().unwrap_or_default());
    File::create(Path::new(&directory).join(name)).expect("cannot make a file in KEEL_STAGES")
}

struct Timer {
    stage: Stage,
    switched_at: Instant,
    /// The rest is of the interval that began then.
    began_at: Instant,
    spent: [Duration; Stage::COUNT],
    rounds: u64,
    counters_before: BTreeMap<String, u64>,
    file: Option<File>,
}

impl Timer {
    fn new(now: Instant) -> Self {
        Self {
            stage: Stage::Idle,
            switched_at: now,
            began_at: now,
            spent: Default::default(),
            rounds: 0,
            counters_before: BTreeMap::new(),
            file: None,
        }
    }

    fn switch_to(&mut self, stage: Stage, now: Instant) -> Stage {
        self.spent[self.stage as usize] += now - std::mem::replace(&mut self.switched_at, now);
        std::mem::replace(&mut self.stage, stage)
    }

    /// Ends the interval. A name may come more than once among the `counters`, which count from the thread's start.
    fn take_line(&mut self, counters: impl Iterator<Item = (String, u64)>) -> String {
        let mut totals = BTreeMap::new();
        counters.for_each(|(name, count)| *totals.entry(name).or_default() += count);
        let before = std::mem::replace(&mut self.counters_before, totals);
        let growth =
            self.counters_before.iter().map(|(name, total)| (name, total - before.get(name).unwrap_or(&0)));
        let counters: Vec<_> = growth
            .filter(|&(_, count)| count > 0)
            .map(|(name, count)| format!("\"{name}\":{count}"))
            .collect();
        let stages = Stage::VARIANTS.iter().zip(std::mem::take(&mut self.spent));
        let stages: Vec<_> = stages
            .map(|(stage, spent)| format!("\"{}\":{}", <&str>::from(stage), spent.as_nanos()))
            .collect();
        self.began_at = self.switched_at;
        format!(
            "{{\"at_ms\":{},\"rounds\":{},\"ns\":{{{}}},\"counters\":{{{}}}}}\n",
            SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis(),
            std::mem::take(&mut self.rounds),
            stages.join(","),
            counters.join(",")
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_has_each_stages_own_time_and_what_the_counters_gained() {
        let start = Instant::now();
        let (mut timer, at) = (Timer::new(start), |nanos| start + Duration::from_nanos(nanos));
        timer.take_line([("sent".to_owned(), 5)].into_iter());
        let before_round = timer.switch_to(Stage::Round, at(10));
        let before_steer = timer.switch_to(Stage::Steer, at(30));
        timer.switch_to(before_steer, at(70));
        timer.switch_to(before_round, at(150));
        let line = timer.take_line([("sent".to_owned(), 6), ("sent".to_owned(), 2)].into_iter());
        for field in ["\"idle\":10,", "\"round\":100,", "\"steer\":40,", "{\"sent\":3}"] {
            assert!(line.contains(field), "{line} lacks {field}");
        }
    }
}
