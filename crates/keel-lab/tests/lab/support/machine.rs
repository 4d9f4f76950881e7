//! Measures the stalls of the machine that runs the tests, so that they are not held against Keel.
//!
//! A thread on each CPU sleeps for a millisecond at a time, and notes when it wakes late.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use keel_lab::system::cpus;
use keel_lab::traffic;
use nix::unistd::Pid;

use super::Kind;

const NAP: Duration = Duration::from_millis(1);
/// Any sleep may take so much longer.
const SLACK: Duration = Duration::from_millis(2);
/// Less cannot make a heartbeat, a BFD packet or a VRRP advertisement late enough to be missed.
pub const HARMFUL_STALL: Duration = Duration::from_millis(10);
/// Once a stall is over, a node sends at once, and its echo follows within the next beat. Two of the longest beats cover that.
const RECOVERY: Duration = Duration::from_millis(20);

/// For a test that passes only since the machine stalled. `scripts/run-apart` counts it as unjudged, and not as passed.
pub fn leave_unjudged(why: std::fmt::Arguments<'_>) {
    println!("The test is unjudged: {why}");
}

/// By the calendar, as the nodes' logs are.
pub type Span = Range<SystemTime>;

/// Its threads run ahead of all of Keel's, so that no load on a node counts: only a CPU that is taken from the whole machine.
pub struct StallWatch {
    stalls: Arc<Mutex<Vec<Span>>>,
    is_over: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
}

impl StallWatch {
    /// Only a timed test may have one.
    pub fn start() -> Result<Self> {
        Kind::Timed.declare()?;
        let mut watch = Self { stalls: Arc::default(), is_over: Arc::default(), threads: Vec::new() };
        for cpu in cpus::of(Pid::this())? {
            let (stalls, is_over) = (watch.stalls.clone(), watch.is_over.clone());
            watch.threads.push(thread::spawn(move || {
                keel_io::pin(cpu).expect("this CPU is allowed");
                // Where that is refused, it is refused to the nodes too.
                _ = keel_io::hurry_with(99);
                let mut last = SystemTime::now();
                while !is_over.load(Ordering::Relaxed) {
                    thread::sleep(NAP);
                    let now = SystemTime::now();
                    if now > last + NAP + SLACK {
                        stalls.lock().unwrap().push(last + NAP..now);
                    }
                    last = now;
                }
            }));
        }
        Ok(watch)
    }

    /// Waits for every CPU to run again, so that no stall is left out for not having ended.
    pub fn finish(mut self) -> Stalls {
        self.is_over.store(true, Ordering::Relaxed);
        self.threads.drain(..).for_each(|thread| thread.join().expect("a watcher does not panic"));
        self.so_far()
    }

    pub fn so_far(&self) -> Stalls {
        Stalls::new(self.stalls.lock().unwrap().clone())
    }
}

impl Drop for StallWatch {
    fn drop(&mut self) {
        self.is_over.store(true, Ordering::Relaxed);
    }
}

pub struct Stalls {
    /// The times at which some CPU was stalled, in order and apart.
    spans: Vec<Span>,
}

impl Stalls {
    fn new(mut spans: Vec<Span>) -> Self {
        spans.sort_by_key(|span| span.start);
        spans.dedup_by(|later, earlier| {
            let overlaps = later.start <= earlier.end;
            earlier.end = earlier.end.max(if overlaps { later.end } else { earlier.end });
            overlaps
        });
        Self { spans }
    }

    /// How much of `span` they cover.
    fn within(&self, span: Span) -> Duration {
        let overlap = |it: &Span| it.end.min(span.end).duration_since(it.start.max(span.start)).ok();
        self.spans.iter().filter_map(overlap).sum()
    }

    /// How much they cover of the longest time for which a UDP stream stopped.
    pub fn within_outage(&self, streams: traffic::Stalls) -> Duration {
        let end = SystemTime::now() - streams.udp_ended_at.map(|at| at.elapsed()).unwrap_or_default();
        self.within(end - streams.udp..end)
    }

    /// The length of the longest that lies at least partly in `span`.
    pub fn longest_touching(&self, span: Span) -> Duration {
        let touching = self.spans.iter().filter(|it| it.start < span.end && span.start < it.end);
        touching.filter_map(|it| it.end.duration_since(it.start).ok()).max().unwrap_or_default()
    }

    /// The length of a stall that can have caused a silence which lasted until `end`.
    pub fn cause_of_silence(&self, end: SystemTime) -> Option<Duration> {
        Some(self.longest_touching(end - RECOVERY..end)).filter(|&stall| stall >= HARMFUL_STALL)
    }

    /// The most that they cover of any span so long.
    pub fn most_within(&self, length: Duration) -> Duration {
        self.spans
            .iter()
            .map(|first| self.within(first.start..first.start + length))
            .max()
            .unwrap_or_default()
    }
}

fn span(millis: Range<u64>) -> Span {
    let at = |millis| SystemTime::UNIX_EPOCH + Duration::from_millis(millis);
    at(millis.start)..at(millis.end)
}

#[test]
fn a_stall_excuses_only_what_it_can_have_caused() {
    let stalls = Stalls::new([100..130, 300..305, 1000..1800].map(span).into());
    let cause = |end| stalls.cause_of_silence(span(0..end).end).map(|stall| stall.as_millis());
    assert_eq!([99, 125, 145, 155, 250, 306].map(cause), [None, Some(30), Some(30), None, None, None]);
    assert_eq!(stalls.most_within(Duration::from_millis(400)), Duration::from_millis(400));
}

#[test]
fn a_stall_before_or_after_an_outage_excuses_none_of_it() {
    let (now, minutes) = (SystemTime::now(), |count: u64| Duration::from_secs(60 * count));
    let stalls = Stalls::new(vec![
        now - minutes(9)..now - minutes(5),
        now - minutes(3)..now - minutes(2),
        now + minutes(1)..now + minutes(3),
    ]);
    let outage = traffic::Stalls {
        udp: minutes(4),
        udp_ended_at: Some(std::time::Instant::now()),
        ..Default::default()
    };
    assert_eq!(stalls.within_outage(outage), minutes(1));
}

#[test]
fn stalls_of_several_cpus_at_once_count_once() {
    let stalls = Stalls::new([50..70, 0..10, 15..40, 20..30, 35..45, 90..99].map(span).into());
    assert_eq!(stalls.within(span(12..60)), Duration::from_millis(40));
    assert_eq!(stalls.most_within(Duration::from_millis(40)), Duration::from_millis(35));
    assert_eq!(stalls.longest_touching(span(44..95)), Duration::from_millis(30));
    assert_eq!(stalls.longest_touching(span(70..90)), Duration::ZERO);
}
