//! What nodes say of floods, to commands and to each other.

use std::net::Ipv4Addr;
use std::time::Duration;

use keel_functions::SubscriberName;
use keel_node::function::FunctionRequest;
use serde::{Deserialize, Serialize};

/// Asks for so many of the addresses with the most dropped packets.
#[derive(Serialize, Deserialize)]
pub(crate) struct WorstAddresses(pub u16);

impl FunctionRequest for WorstAddresses {
    const TOPIC: u8 = 9;
    type Response = FloodReport;
}

#[derive(Serialize, Deserialize)]
pub(crate) struct FloodReport {
    /// The packets from outside that this node drops in a second, the worst first.
    pub rates: Vec<(SubscriberName, u64)>,
    pub holds: Vec<Hold>,
}

/// An address that has been given up for a flood.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Hold {
    pub address: Ipv4Addr,
    /// Of its announcement. No two nodes need agree on the time of day.
    pub left: Duration,
    /// What is left of the time for the routers to follow its withdrawal.
    pub rest: Duration,
}

/// Tells another node of all that the sender knows.
#[derive(Serialize, Deserialize)]
pub(crate) struct Holds(pub Vec<Hold>);

impl FunctionRequest for Holds {
    const TOPIC: u8 = 10;
    type Response = ();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn format_sample() {
        keel_samples::check("floods", |format| match format.runtime {
            ..16 => String::new(),
            _ => {
                keel_samples::message::<(WorstAddresses, FloodReport)>("WorstAddresses")
                    + &keel_samples::message::<Holds>("Holds")
            }
        });
    }
}
