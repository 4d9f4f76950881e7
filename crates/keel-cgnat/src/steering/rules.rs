//! The routing rules that take a marked packet to the table of the same number.
//!
//! The tables are the routing daemon's. It empties one when BFD with its node goes down, and the packet then
//! falls through to the main table's ECMP route, whether or not the agent knows, or even runs.

use std::process::Command;

use anyhow::{Context, Result, ensure};
use ipnet::Ipv4Net;

/// The last before the main table's 32766. A rule goes behind those that have its priority, so every rule of the operator's comes
/// first, such as one that keeps a realm apart whose subscribers have the same addresses.
const PRIORITY: u32 = 32_765;

/// Dropping them removes them. If they are left behind they match no mark, and the next run replaces them.
pub(super) struct Rules(Vec<String>);

impl Rules {
    pub fn add(subscribers: &[Ipv4Net], tables: impl Iterator<Item = u32>) -> Result<Self> {
        // Only what would take the default route is for the cluster.
        let others =
            |prefix| format!("priority {PRIORITY} from {prefix} lookup main suppress_prefixlength 0");
        let marked = |table| format!("priority {PRIORITY} fwmark {table} lookup {table}");
        let rules = Self(subscribers.iter().map(others).chain(tables.map(marked)).collect());
        rules.remove();
        rules.0.iter().try_for_each(|rule| ip_rule("add", rule))?;
        Ok(rules)
    }

    fn remove(&self) {
        // It is no error that one is not there.
        self.0.iter().for_each(|rule| drop(ip_rule("delete", rule)));
    }
}

impl Drop for Rules {
    fn drop(&mut self) {
        self.remove();
    }
}

fn ip_rule(verb: &str, rule: &str) -> Result<()> {
    let output = Command::new("ip").args(["rule", verb]).args(rule.split(' ')).output();
    let output = output.context("cannot run `ip`; install iproute2")?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "`ip rule {verb} {rule}` failed: {}", complaint.trim());
    Ok(())
}
