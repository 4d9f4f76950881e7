//! What the report of a run on separate machines adds.

use std::net::Ipv4Addr;

use serde::Serialize;

#[derive(Debug, Serialize)]
pub struct Machines {
    pub nodes: Vec<Ipv4Addr>,
    pub generators: Vec<Ipv4Addr>,
    /// As the nodes were told it.
    pub mtu: usize,
    /// The most that two parts' times can have differed by. A port that was shared for less goes unnoticed.
    pub clock_error_ms: f64,
    /// Time 0, by part 0's calendar.
    pub start_unix_s: f64,
    /// `None` if the run had no faults.
    pub faults_injected_by: Option<String>,
}

impl std::fmt::Display for Machines {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { nodes, generators, mtu, clock_error_ms, faults_injected_by, .. } = self;
        write!(f, "{} nodes and {} generators on their own network, ", nodes.len(), generators.len())?;
        write!(f, "MTU {mtu}, clocks within {clock_error_ms:.2} ms")?;
        faults_injected_by.iter().try_for_each(|who| write!(f, "; faults injected by {who}"))
    }
}
