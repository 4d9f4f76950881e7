//! What a test needs of the machine. It says so by the way in which it starts its lab, and `scripts/run-apart` asks it.

use std::cell::Cell;
use std::{env, process};

use anyhow::{Result, ensure};
use keel_lab::system::cpus;
use nix::unistd::Pid;

/// With this set, a test prints its kind and exits, before it has started anything.
const ONLY_TELL: &str = "KEEL_TELL_KIND";
/// What the nodes of a timed test get, before any CPU is set aside for the rest of its lab.
const FEWEST_FOR_NODES: usize = 4;
const FEWEST_FOR_THE_REST: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Kind {
    /// It has no fault and tests no timing, so its timeouts are seconds long. See [`TestLab::calm`](super::TestLab::calm).
    Calm,
    /// It runs on the timers that ship, and waits for conditions.
    Strict,
    /// It judges how long something took, or that nothing was late. One such test runs at a time.
    Timed,
}

thread_local! {
    static DECLARED: Cell<Option<Kind>> = const { Cell::new(None) };
}

impl Kind {
    /// A test's first declaration holds for all its labs, so it must be the most demanding.
    pub fn declare(self) -> Result<()> {
        if env::var_os(ONLY_TELL).is_some() {
            println!("The test is of the kind {self:?}.");
            process::exit(0);
        }
        let first = DECLARED.get().unwrap_or(self);
        DECLARED.set(Some(first));
        ensure!(
            self <= first,
            "this test is {first:?} by its first lab; begin it with `Kind::{self:?}.declare()?`"
        );
        Ok(())
    }
}

/// In a timed test, returns CPUs for the nodes' servers, and moves this thread to the others. The routers, cards, clients and
/// floods that it goes on to start then take no time from a node. With too few CPUs, all share them.
pub fn set_cpus_aside() -> Result<Vec<usize>> {
    let mut rest = cpus::of(Pid::this())?;
    if DECLARED.get() != Some(Kind::Timed) || rest.len() < FEWEST_FOR_NODES + FEWEST_FOR_THE_REST {
        return Ok(Vec::new());
    }
    let for_nodes = rest.split_off(rest.len() - FEWEST_FOR_NODES.max(rest.len() / 2));
    cpus::confine_to(&rest)?;
    Ok(for_nodes)
}
