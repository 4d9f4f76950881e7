//! A worker that is slow is warned of, and keeps its shards unless most nodes do better. One that has hung loses them, as does a main thread.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, bail};
use keel_lab::system::wait;
use nix::sys::ptrace;
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::Pid;

use crate::monitoring::get;
use crate::support::promises::{expect_promises_kept, expect_service, start_load};
use crate::support::{FIXED_TIMERS, SteadyLab, TestLab, steadily};

const VICTIM: usize = 2;
/// A round reads two sockets at least, so it then takes longer than a hung worker is given, or `cluster.hold_ms`.
const EACH_READ_TAKES: Duration = Duration::from_millis(160);

/// Two nodes of three have one, so it would gain nothing.
#[test]
fn a_slow_worker_is_warned_of_and_not_replaced() -> Result<()> {
    for timers in [&[][..], &FIXED_TIMERS] {
        steadily(|| TestLab::up(3, timers), slow_most_workers_down)?;
    }
    Ok(())
}

#[test]
fn a_node_whose_worker_alone_is_slow_stands_aside_until_that_ends() -> Result<()> {
    let lab = TestLab::up(3, &[])?;
    let traffic = start_load(&lab)?;
    while_slow(&lab, &[VICTIM], || {
        lab.expect_warning("n2 is too slow, and dropped packets")?;
        lab.cluster().wait_until_protected_without(VICTIM)?;
        expect_service(&traffic)
    })?;
    lab.wait_until_settled()?;
    expect_promises_kept(&lab, traffic)
}

fn while_slow(lab: &TestLab, nodes: &[usize], check: impl FnOnce() -> Result<()>) -> Result<()> {
    let workers = nodes.iter().map(|&node| lab.thread(node, "worker-0")).collect::<Result<Vec<_>>>()?;
    let is_over = &AtomicBool::new(false);
    thread::scope(|scope| {
        let brakes =
            Vec::from_iter(workers.iter().map(|&worker| scope.spawn(move || slow_down(worker, is_over))));
        let outcome = check();
        is_over.store(true, Ordering::Relaxed);
        brakes.into_iter().try_for_each(|brake| brake.join().expect("it does not panic")).and(outcome)
    })
}

fn slow_most_workers_down(lab: &SteadyLab) -> Result<()> {
    let (traffic, calm) = (start_load(lab)?, lab.calm()?);
    while_slow(lab, &[1, VICTIM], || {
        wait::sleep(Duration::from_secs(4))?;
        lab.expect_warning("on n2 is slow")
    })?;
    lab.expect_timely_heartbeats()?;
    expect_service(&traffic)?;
    lab.wait_until_settled()?;
    lab.expect_no_failover(&calm).context("slowness was taken for a failure")?;
    for node in 0..3 {
        let log = lab.cluster().node_daemon(node).log();
        assert!(!log.contains("are lost at a rate"), "slowness was taken for a bad path");
    }
    expect_promises_kept(lab, traffic)
}

#[test]
fn a_node_with_a_hung_worker_is_replaced() -> Result<()> {
    let lab = TestLab::up(3, &[])?;
    let (traffic, worker) = (start_load(&lab)?, lab.thread(VICTIM, "worker-0")?);
    ptrace::seize(worker, ptrace::Options::empty())?;
    ptrace::interrupt(worker)?;
    let outcome = lab.cluster().wait_until_protected_without(VICTIM).and_then(|_| expect_service(&traffic));
    ptrace::detach(worker, None)?;
    outcome?;
    lab.expect_logged(VICTIM, "a worker has hung")?;
    lab.wait_until_settled()?;
    expect_promises_kept(&lab, traffic)
}

/// It would go on forwarding, but could write no failover when a partner died.
#[test]
fn a_node_whose_main_thread_has_hung_is_unhealthy_and_is_replaced() -> Result<()> {
    let lab = TestLab::up(3, &[])?;
    let (traffic, main) = (start_load(&lab)?, lab.thread(VICTIM, "keel")?);
    ptrace::seize(main, ptrace::Options::empty())?;
    ptrace::interrupt(main)?;
    let outcome = lab.cluster().wait_until_protected_without(VICTIM).and_then(|_| expect_service(&traffic));
    let health = get(&lab, VICTIM, "/healthz");
    ptrace::detach(main, None)?;
    outcome?;
    assert_eq!(health?, "a thread of the node does not answer\n503");
    lab.wait_until_settled()?;
    expect_promises_kept(&lab, traffic)
}

/// The hung node then has the only copy of the shards that the two shared.
#[test]
fn a_node_whose_main_thread_has_hung_outlives_its_partner() -> Result<()> {
    let lab = TestLab::up(4, &[])?;
    let (traffic, main) = (start_load(&lab)?, lab.thread(VICTIM, "keel")?);
    ptrace::seize(main, ptrace::Options::empty())?;
    ptrace::interrupt(main)?;
    let outcome = lab.cluster().kill(3).and_then(|()| {
        [3, VICTIM]
            .into_iter()
            .try_for_each(|node| lab.cluster().wait_until_protected_without(node).map(drop))?;
        expect_service(&traffic)
    });
    ptrace::detach(main, None)?;
    outcome?;
    lab.cluster().restart(3)?;
    lab.wait_until_settled()?;
    expect_promises_kept(&lab, traffic)
}

#[test]
fn sigterm_ends_a_node_whose_main_thread_has_hung() -> Result<()> {
    let lab = TestLab::up(3, &[])?;
    let (traffic, main) = (start_load(&lab)?, lab.thread(VICTIM, "keel")?);
    ptrace::seize(main, ptrace::Options::empty())?;
    ptrace::interrupt(main)?;
    lab.cluster().wait_until_protected_without(VICTIM)?;
    wait::until("it to exit", || {
        // After one signal it would wait a minute, as does any drain that moves nothing.
        if lab.cluster().node_daemon(VICTIM).pid().is_some() {
            kill(main, Signal::SIGTERM)?;
            bail!("it is still there");
        }
        Ok(())
    })?;
    lab.expect_logged(VICTIM, "a thread of the node has hung")?;
    expect_service(&traffic)?;
    expect_promises_kept(&lab, traffic)
}

/// Holds a thread up before each of its reads.
fn slow_down(thread: Pid, is_over: &AtomicBool) -> Result<()> {
    ptrace::seize(thread, ptrace::Options::PTRACE_O_TRACESYSGOOD)?;
    ptrace::interrupt(thread)?;
    let mut is_in_read = false;
    loop {
        let stop = waitpid(thread, Some(WaitPidFlag::__WALL))?;
        if is_over.load(Ordering::Relaxed) {
            return Ok(ptrace::detach(thread, None)?);
        }
        let call = fs::read_to_string(format!("/proc/{thread}/syscall"))?;
        // It stops on the way into a system call, and again on the way out.
        if matches!(stop, WaitStatus::PtraceSyscall(_))
            && call.starts_with(&format!("{} ", nix::libc::SYS_recvmmsg))
        {
            is_in_read = !is_in_read;
            thread::sleep(if is_in_read { EACH_READ_TAKES } else { Duration::ZERO });
        }
        ptrace::syscall(thread, None)?;
    }
}
