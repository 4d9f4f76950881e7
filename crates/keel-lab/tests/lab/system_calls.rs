//! The threads that must be punctual ask the kernel for nothing that it may make them wait for.

use std::fs;

use anyhow::{Result, ensure};
use keel_lab::system::wait;

use crate::monitoring::get;
use crate::support::TestLab;

const WATCHED: usize = 1;
/// Each of them needs a descriptor, or is the end of one.
const ON_DESCRIPTORS: [&str; 4] = ["openat", "socket", "accept4", "close"];

/// While any thread's new connection makes the process's table of descriptors grow, every other that wants one waits for the
/// kernel's next grace period. That can be longer than the failure timeout.
#[test]
fn heartbeats_and_packets_need_no_new_descriptor() -> Result<()> {
    let lab = TestLab::up(3, &[])?;
    let site = lab.cluster().site();
    let threads = ["pulse", "worker-0"];
    let calls_of = |thread: &str| fs::read_to_string(site.path(thread)).unwrap_or_default();
    for thread in threads {
        let (id, file) = (lab.thread(WATCHED, thread)?.to_string(), site.path(thread).display().to_string());
        let words = ["strace", "--raw=all", "--attach", &id, "--output", &file];
        site.daemon(&format!("strace-{thread}")).start(&lab.cluster().admin(), &words)?;
        wait::until("the first calls", || {
            ensure!(
                calls_of(thread).lines().count() > 100,
                "{thread} has made only these: {}",
                calls_of(thread)
            );
            Ok(())
        })?;
    }
    get(&lab, WATCHED, "/metrics")?;
    lab.kill_and_wait(2)?;
    for thread in threads {
        let calls = calls_of(thread);
        let is_on_descriptor =
            |call: &&str| call.split_once('(').is_some_and(|it| ON_DESCRIPTORS.contains(&it.0));
        assert_eq!(calls.lines().find(is_on_descriptor), None, "{thread}");
    }
    Ok(())
}
