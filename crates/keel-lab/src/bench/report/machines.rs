//! What the report of a run on separate machines adds.

use std::net::Ipv4Addr;

use serde::Serialize;

use super::Slices;

#[derive(Debug, Serialize)]
pub struct Machines {
    pub nodes: Vec<Ipv4Addr>,
    pub generators: Vec<Ipv4Addr>,
    /// As the nodes were told it.
    pub mtu: usize,
    /// The most that two parts' times can have differed by. A port that was shared for less goes unnoticed.
    pub clock_error_ms: f64,
    /// Time 0, by the calendar of the part that reports.
    pub start_unix_s: f64,
    /// `None` if the run had no faults.
    pub faults_injected_by: Option<String>,
    /// `None` if the generator had machines of its own.
    pub slices: Option<Slices>,
}

impl std::fmt::Display for Machines {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { nodes, generators, mtu, clock_error_ms, faults_injected_by, .. } = self;
        match self.slices {
            Some(_) => write!(f, "{}, each with a node and a slice of the generator, ", nodes.len())?,
            None => {
                write!(f, "{} nodes and {} generators on their own network, ", nodes.len(), generators.len())?
            }
        }
        write!(f, "MTU {mtu}, clocks within {clock_error_ms:.2} ms")?;
        faults_injected_by.iter().try_for_each(|who| write!(f, "; faults injected by {who}"))
    }
}
