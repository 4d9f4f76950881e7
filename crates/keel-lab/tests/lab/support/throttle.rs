//! Holds a new copy back from outside, so that a test need not be quicker than it.

use anyhow::Result;
use keel_lab::Lab;
use keel_lab::addresses::Network;
use keel_lab::system::{Namespace, command};

/// Room for the tests' load, and for about 45,000 flows a second of a copy, which yields to the queue that it finds. On a
/// much thinner link the nodes would rightly give the sender up.
const RATE: &str = "40mbit";
const FIRST_WORKERS_PORT: u16 = 7401;

/// Makes a thin link of the way from one node to the first worker of some others. Heartbeats and etcd do not share it.
pub struct Throttle(Namespace);

impl Throttle {
    pub fn new(lab: &Lab, from: usize, to: &[usize]) -> Result<Self> {
        let throttle = Self(lab.cluster().node_namespace(from));
        throttle.tc("qdisc add", "root handle 1: htb")?;
        throttle.tc("class add", &format!("parent 1: classid 1:1 htb rate {RATE}"))?;
        for address in to.iter().map(|&node| Network::Cluster.node(node)) {
            let rule = format!("match ip dst {address} match ip dport {FIRST_WORKERS_PORT} 0xffff");
            throttle.tc("filter add", &format!("parent 1: protocol ip u32 {rule} flowid 1:1"))?;
        }
        Ok(throttle)
    }

    pub fn release(self) -> Result<()> {
        self.tc("qdisc delete", "root")
    }

    fn tc(&self, verb: &str, arguments: &str) -> Result<()> {
        let words = format!("{verb} dev {} {arguments}", Network::Cluster.name());
        self.0.run(command("tc").args(words.split(' '))).map(drop)
    }
}
