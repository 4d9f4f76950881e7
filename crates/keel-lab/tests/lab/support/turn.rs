//! Tests take turns to run labs, and a turn has a limit: a test that hangs fails, and leaves nothing behind.

use std::io::{self, Write};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Condvar, Mutex, Once};
use std::time::{Duration, Instant};
use std::{fs, process, thread};

use anyhow::Result;
use keel_lab::system::Site;
use keel_lab::system::wait::{self, PATIENCE};
use nix::sys::signal::{Signal, kill, raise};
use nix::unistd::Pid;

use super::Kind;

/// Several times what the longest test takes on two cores.
const LIMIT: Duration = Duration::from_secs(600);
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// The right to run a lab. A lab keeps a few cores busy, so only so many tests have one at a time.
pub struct Turn {
    /// Tells the turn's watchdog of a new deadline. Dropping it ends the watchdog.
    deadlines: mpsc::Sender<Instant>,
}

static TURNS_TAKEN: Mutex<usize> = Mutex::new(0);
static TURN_ENDED: Condvar = Condvar::new();

impl Turn {
    pub fn take() -> Result<Self> {
        Self::take_for(Kind::Strict)
    }

    pub(super) fn take_for(kind: Kind) -> Result<Self> {
        kind.declare()?;
        static CATCH: Once = Once::new();
        CATCH.call_once(|| wait::catch_interrupts().expect("these signals can be caught"));
        // The upper limit is for open files: every flow of every test is a socket of this process.
        let limit = (thread::available_parallelism()?.get() / 4).clamp(1, 3);
        let mut taken = TURN_ENDED.wait_while(TURNS_TAKEN.lock().unwrap(), |taken| *taken >= limit).unwrap();
        wait::check_interrupt()?;
        *taken += 1;
        let (test, (deadlines, news)) =
            (thread::current().name().unwrap_or("a test").to_owned(), mpsc::channel());
        thread::spawn(move || {
            if is_overdue(&news) {
                give_up(&test);
            }
        });
        Ok(Self { deadlines })
    }

    /// Counts the test as hung from now on.
    pub fn expire(&self) {
        self.deadlines.send(Instant::now()).expect("the watchdog runs for as long as the turn");
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        *TURNS_TAKEN.lock().unwrap() -= 1;
        TURN_ENDED.notify_all();
    }
}

/// Waits for the end of a turn or for its deadline. After Ctrl-C or SIGTERM, that is soon.
fn is_overdue(deadlines: &mpsc::Receiver<Instant>) -> bool {
    let mut deadline = Instant::now() + LIMIT;
    while Instant::now() < deadline {
        match deadlines.recv_timeout(LOOK_EVERY) {
            Ok(new) => deadline = new,
            Err(RecvTimeoutError::Disconnected) => return false,
            Err(RecvTimeoutError::Timeout) if wait::check_interrupt().is_ok() => {}
            Err(RecvTimeoutError::Timeout) => deadline = deadline.min(Instant::now() + PATIENCE),
        }
    }
    true
}

/// A thread cannot be ended alone, so the whole program ends, once the other tests have had time to.
fn give_up(test: &str) -> ! {
    // Not `eprintln!`, since the test harness keeps that until the test is over.
    let say = |text: String| _ = writeln!(io::stderr(), "{text}");
    say(format!("\ntest {test} has HUNG, so it fails, and the tests that have not ended are interrupted"));
    _ = raise(Signal::SIGTERM);
    // The lock is kept, so that this test cannot end after all and let the program exit before the clean-up.
    let _taken = TURN_ENDED.wait_timeout_while(TURNS_TAKEN.lock().unwrap(), PATIENCE, |taken| *taken > 1);
    let descendants = descendants_of(process::id());
    descendants.iter().for_each(|pid| _ = kill(Pid::from_raw(pid.cast_signed()), Signal::SIGKILL));
    let names = fs::read_dir("/run/keel-lab").into_iter().flatten().flatten();
    for name in names.filter_map(|site| site.file_name().into_string().ok()) {
        // The bench and the demo name their labs after their own processes.
        let is_ours = name.starts_with(&format!("test{}x", process::id()))
            || descendants
                .iter()
                .any(|pid| name.starts_with(&format!("bench-{pid}-")) || name == format!("demo{pid}"));
        if is_ours && let Err(error) = Site::named(&name).and_then(|site| site.remove()) {
            say(format!("cannot clean up: {error:#}; try `keel-lab down --name {name}`"));
        }
    }
    process::exit(1)
}

fn descendants_of(ancestor: u32) -> Vec<u32> {
    let with_parent = |process: fs::DirEntry| {
        let status = fs::read_to_string(process.path().join("status")).ok()?;
        let parent = status.lines().find_map(|line| line.strip_prefix("PPid:"))?.trim().parse().ok()?;
        Some((process.file_name().to_str()?.parse().ok()?, parent))
    };
    let all: Vec<(u32, u32)> =
        fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(with_parent).collect();
    let (mut found, mut parents) = (Vec::new(), vec![ancestor]);
    while !parents.is_empty() {
        parents = all.iter().filter(|(_, parent)| parents.contains(parent)).map(|&(pid, _)| pid).collect();
        found.extend(&parents);
    }
    found
}
