//! A thread's stage is one byte of its own, which a signal samples. To enter a stage so costs a few instructions, where reading the
//! clock would cost a third as much as a packet's fast path, and would wait for every load before it.

use std::cell::RefCell;
use std::mem::ManuallyDrop;
use std::ops::Range;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU8, AtomicU64, compiler_fence};
use std::time::Duration;

use nix::sys::signal::{SaFlags, SigAction, SigEvent, SigHandler, SigSet, SigevNotify, Signal, sigaction};
use nix::sys::timer::{Expiration, Timer, TimerSetTimeFlags};
use nix::time::{ClockId, clock_gettime};
use nix::unistd::gettid;
use strum::{EnumCount, VariantArray};

use crate::Stage;

/// The time from one sample to the next is drawn from this. A signal delays the round that it strikes, so rounds of a fixed length
/// would fall into step with any fixed period, and some stages would never be sampled.
const PAUSE_NS: Range<u64> = 100_000..500_000;

/// A figure for each stage.
pub type ByStage = [u64; Stage::COUNT];

/// Only one thread uses it. The fields are atomic since its handler may come between any two of that thread's instructions.
struct Samples {
    stage: AtomicU8,
    sampled_at_ns: AtomicU64,
    spent_ns: [AtomicU64; Stage::COUNT],
    entries: [AtomicU64; Stage::COUNT],
}

thread_local! {
    static SAMPLES: Samples = const {
        Samples {
            stage: AtomicU8::new(Stage::Idle as u8),
            sampled_at_ns: AtomicU64::new(0),
            spent_ns: [const { AtomicU64::new(0) }; Stage::COUNT],
            entries: [const { AtomicU64::new(0) }; Stage::COUNT],
        }
    };
    /// With nothing to drop, it needs no initialization either.
    static TIMER: RefCell<ManuallyDrop<Option<Timer>>> = const { RefCell::new(ManuallyDrop::new(None)) };
}

/// Counts an entry into `stage`, and returns the stage before.
#[inline(always)]
pub fn enter(stage: Stage) -> Stage {
    SAMPLES.with(|it| {
        let entries = &it.entries[stage as usize];
        entries.store(entries.load(Relaxed) + 1, Relaxed);
        let before = Stage::VARIANTS[usize::from(it.stage.load(Relaxed))];
        switch_to(stage);
        before
    })
}

/// The fences keep the compiler from moving a stage's work out of it.
#[inline(always)]
pub fn switch_to(stage: Stage) {
    compiler_fence(SeqCst);
    SAMPLES.with(|it| it.stage.store(stage as u8, Relaxed));
    compiler_fence(SeqCst);
}

/// Samples this thread for as long as it exists.
pub struct Sampler(());

impl Drop for Sampler {
    fn drop(&mut self) {
        TIMER.with_borrow_mut(|timer| **timer = None);
    }
}

impl Sampler {
    pub fn start() -> nix::Result<Self> {
        SAMPLES.with(|it| it.sampled_at_ns.store(now_ns(), Relaxed));
        let action = SigAction::new(SigHandler::Handler(sample), SaFlags::SA_RESTART, SigSet::empty());
        #[expect(unsafe_code, reason = "there is no safe way to handle a signal")]
        // SAFETY: the handler only reads the clock, sets a timer, and uses thread-locals that need no initialization.
        unsafe { sigaction(Signal::SIGPROF, &action) }?;
        let (signal, thread_id) = (Signal::SIGPROF, gettid().as_raw());
        let event = SigEvent::new(SigevNotify::SigevThreadId { signal, thread_id, si_value: 0 });
        let timer = Timer::new(ClockId::CLOCK_MONOTONIC, event)?;
        TIMER.with_borrow_mut(|kept| set(kept.insert(timer), now_ns()))?;
        Ok(Self(()))
    }

    /// Each stage's nanoseconds since the last call, and how often it was entered.
    pub fn take(&self) -> [ByStage; 2] {
        SAMPLES
            .with(|it| [&it.spent_ns, &it.entries].map(|all| all.each_ref().map(|one| one.swap(0, Relaxed))))
    }
}

/// A sample stands for all the time since the last. Signals do not queue, so a long system call or a stall gets only one.
extern "C" fn sample(_: i32) {
    SAMPLES.with(|it| {
        let now = now_ns();
        let elapsed = now - it.sampled_at_ns.swap(now, Relaxed);
        it.spent_ns[usize::from(it.stage.load(Relaxed))].fetch_add(elapsed, Relaxed);
        // If it is in use, or cannot be set, its last pause comes again.
        TIMER.with(|timer| timer.try_borrow_mut().ok().and_then(|mut it| set(it.as_mut()?, now).ok()));
    });
}

/// The lowest bits of the time are random enough to draw the pause by.
fn set(timer: &mut Timer, now_ns: u64) -> nix::Result<()> {
    let drawn = (now_ns.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) % (PAUSE_NS.end - PAUSE_NS.start);
    timer.set(
        Expiration::Interval(Duration::from_nanos(PAUSE_NS.start + drawn).into()),
        TimerSetTimeFlags::empty(),
    )
}

fn now_ns() -> u64 {
    clock_gettime(ClockId::CLOCK_MONOTONIC).map_or(0, |now| Duration::from(now).as_nanos() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_goes_to_the_innermost_stage_of_the_thread_that_is_sampled() {
        let sampler = Sampler::start().unwrap();
        let (outer, inner) = (enter(Stage::Round), enter(Stage::Cipher));
        sampler.take();
        std::thread::spawn(|| enter(Stage::Steer)).join().unwrap();
        let began = now_ns();
        while SAMPLES.with(|it| it.sampled_at_ns.load(Relaxed)) < began + 20_000_000 {}
        let [spent, entries] = sampler.take();
        assert!(spent[Stage::Cipher as usize] >= 20_000_000);
        assert_eq!(spent.iter().sum::<u64>(), spent[Stage::Cipher as usize]);
        assert_eq!((outer, inner, entries), (Stage::Idle, Stage::Round, [0; Stage::COUNT]));
    }
}
