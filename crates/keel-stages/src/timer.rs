//! Each thread's timings, and the file that they go to.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use strum::VariantArray;

use crate::Stage;
use crate::sampler::{ByStage, Sampler};

const USUAL_INTERVAL: Duration = Duration::from_millis(250);

thread_local! {
    static TIMER: RefCell<Timer> = RefCell::new(Timer::start());
}

pub fn end_round<C: Iterator<Item = (String, u64)>>(counters: impl FnOnce() -> C) {
    TIMER.with_borrow_mut(|Timer { sampler, file, interval, began_at, lines }| {
        lines.rounds += 1;
        let now = Instant::now();
        if now >= *began_at + *interval {
            *began_at = now;
            let line = lines.next(sampler.take(), counters());
            file.write_all(line.as_bytes()).expect("cannot write timings");
        }
    });
}

struct Timer {
    sampler: Sampler,
    file: File,
    interval: Duration,
    began_at: Instant,
    lines: Lines,
}

impl Timer {
    fn start() -> Self {
        let directory = std::env::var_os("KEEL_STAGES").expect("this build needs a directory in KEEL_STAGES");
        let name =
            format!("{}-{}.json", std::process::id(), std::thread::current().name().unwrap_or_default());
        let millis = |text: String| text.parse().expect("KEEL_STAGES_MS must be a whole number");
        Self {
            file: File::create(Path::new(&directory).join(name)).expect("cannot make a file in KEEL_STAGES"),
            interval: std::env::var("KEEL_STAGES_MS")
                .map(millis)
                .map_or(USUAL_INTERVAL, Duration::from_millis),
            sampler: Sampler::start().expect("cannot start a timer"),
            began_at: Instant::now(),
            lines: Lines::default(),
        }
    }
}

/// What has happened since the last line.
#[derive(Default)]
struct Lines {
    rounds: u64,
    counters_before: BTreeMap<String, u64>,
}

impl Lines {
    /// A name may come more than once among the `counters`, which count from the thread's start.
    fn next(&mut self, by_stage: [ByStage; 2], counters: impl Iterator<Item = (String, u64)>) -> String {
        let mut totals = BTreeMap::new();
        counters.for_each(|(name, count)| *totals.entry(name).or_default() += count);
        let before = std::mem::replace(&mut self.counters_before, totals);
        let growth = self.counters_before.iter().map(|(name, total)| {
            (name.as_str(), total.saturating_sub(before.get(name).copied().unwrap_or(0)))
        });
        let [spent, entries] = by_stage.map(|all| members(Stage::VARIANTS.iter().map(<&str>::from).zip(all)));
        format!(
            "{{\"at_ms\":{},\"rounds\":{},\"ns\":{{{spent}}},\"entries\":{{{entries}}},\"counters\":{{{}}}}}\n",
            SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis(),
            std::mem::take(&mut self.rounds),
            members(growth.filter(|&(_, count)| count > 0))
        )
    }
}

/// Of an object in JSON.
fn members<'a>(figures: impl Iterator<Item = (&'a str, u64)>) -> String {
    Vec::from_iter(figures.map(|(name, figure)| format!("\"{name}\":{figure}"))).join(",")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_has_each_stages_own_time_and_what_the_counters_gained() {
        let (mut lines, spent) = (Lines::default(), std::array::from_fn(|stage| 10 + stage as u64));
        let by_stage = [spent, spent.map(|ns| ns - 10)];
        lines.next(by_stage, [("sent".to_owned(), 5)].into_iter());
        let line = lines.next(by_stage, [("sent".to_owned(), 6), ("sent".to_owned(), 2)].into_iter());
        for field in [r#""ns":{"idle":10,"round":11,"#, r#""entries":{"idle":0,"round":1,"#, r#"{"sent":3}"#]
        {
            assert!(line.contains(field), "{line} lacks {field}");
        }
    }
}
