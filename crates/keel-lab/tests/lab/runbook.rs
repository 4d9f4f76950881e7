//! The procedures of `docs/operate/runbook.md`, one after another, with every command that the page shows.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use keel_lab::system::wait;

use crate::etcd_forks::open_flows;
use crate::support::sockets::{UdpFlow, expect_blocked};
use crate::support::{TestLab, server, subscriber};

const RUNBOOK: &str = include_str!("../../../../docs/operate/runbook.md");
const QUESTIONS: [&str; 12] = [
    "status",
    "status --all",
    "status --counters",
    "status --json",
    "events",
    "events --json --all",
    "flows",
    "policy history",
    "pools --top",
    "rules",
    "subscribers --by blocks",
    "verify",
];

fn shown() -> impl Iterator<Item = &'static str> {
    RUNBOOK.split('`').filter_map(|it| it.strip_prefix("keel "))
}

#[test]
fn its_commands_work_one_after_another_and_lose_no_flow() -> Result<()> {
    let lab = TestLab::up(4, &["timeouts.udp_s=402"])?;
    let flows = open_flows(&lab)?;
    let unwanted = UdpFlow::open(&lab, subscriber(200, 1), server(200, 70))?;
    let mut untried: BTreeSet<_> = shown().collect();
    let mut run = |command: &str, more: &[&str]| {
        ensure!(shown().any(|it| it == command), "the page does not show `keel {command}`");
        // The page also names a command by its first words alone.
        untried.retain(|it| !command.starts_with(it));
        let typed = command.replace("NODE", "n3").replace("ADDRESS", &unwanted.inside.ip().to_string());
        let words: Vec<_> = typed.split(' ').chain(more.iter().copied()).collect();
        wait::until(&format!("`keel {typed}` to succeed"), || lab.keel(&words))?;
        flows.iter().try_for_each(UdpFlow::expect_alive)
    };

    QUESTIONS.into_iter().try_for_each(|it| run(it, &[]))?;
    run("top", &["--frames=1"])?;
    run("drain NODE", &[])?;
    lab.expect_answer(&["status"], "drained")?;
    run("undrain NODE", &[])?;
    lab.wait_until_settled()?;
    run("flows kill --subscriber ADDRESS", &["--yes"])?;
    expect_blocked(&unwanted.server, unwanted.external, &unwanted.client)?;

    let file = lab.changed_config(0, &["timeouts.udp_s=403"], "new.toml")?.display().to_string();
    run("apply", &["--yes", &file])?;
    lab.expect_answer(&["policy", "show"], "udp_s = 403")?;
    run("restore-map", &[])?;
    run("policy rollback", &["--yes"])?;
    lab.expect_answer(&["policy", "show"], "udp_s = 402")?;
    run("upgrade finish", &["--yes"])?;

    lab.kill_and_wait(3)?;
    run("forget NODE --dry-run", &[])?;
    run("forget NODE", &["--yes"])?;
    QUESTIONS.into_iter().try_for_each(|it| run(it, &[]))?;
    assert!(untried.is_empty(), "the page also shows {untried:?}");
    lab.expect_no_warning()
}
