//! Keel or Linux between two silent hosts, and how to learn what it did with a segment.

use std::fs;
use std::net::SocketAddrV4;
use std::time::Duration;

use anyhow::{Result, ensure};
use keel_lab::addresses::{DEFAULT_POOL, SERVERS, SUBSCRIBERS, Side, host};
use keel_lab::system::{Namespace, Site, wait};

use super::story::{Step, Story, Verdict};
use crate::support::nftables::Table;
use crate::support::packets::{Forger, Sniffer};
use crate::support::{TestLab, server, subscriber};

/// Keel's counters for the segments that it judges and refuses.
const REFUSALS: [&str; 4] = ["no_flow", "out_of_window", "malformed_tcp_flags", "malformed_tcp_checksum"];
/// A segment that has neither arrived nor been counted by now was lost, as Keel may do on a crowded machine.
const LOST_AFTER: Duration = Duration::from_secs(5);

/// No verdict rests on waiting: a segment has passed once it arrives, and is dropped once it is counted.
pub struct Firewall<'a> {
    inside: Host,
    outside: Host,
    count_drops: Box<dyn Fn() -> Result<u64> + 'a>,
    drops: u64,
    translates: bool,
    last_port: u16,
}

struct Host {
    forger: Forger,
    sniffer: Sniffer,
}

impl Host {
    fn new(namespace: &Namespace) -> Result<Self> {
        // Or its kernel would answer the segments with resets of its own.
        Table::new(namespace, "chain deaf { type filter hook input priority filter; policy drop; }")?;
        Ok(Self { forger: Forger::new(namespace)?, sniffer: Sniffer::new(namespace)? })
    }
}

impl<'a> Firewall<'a> {
    pub fn keel(lab: &'a TestLab) -> Result<Self> {
        Self::between(Side::ALL.map(|side| lab.host(side)), true, || {
            let status = lab.cluster().status()?;
            Ok(REFUSALS.iter().map(|reason| status.counter(&format!("drop_{reason}"))).sum())
        })
    }

    /// Conntrack at its strictest, with Keel's default policy.
    pub fn linux(site: &Site) -> Result<Self> {
        let router = site.add_namespace("linux")?;
        let hosts = [site.add_namespace("linuxinside")?, site.add_namespace("linuxoutside")?];
        for (link, (name, behind, addresses)) in
            [("inside", &hosts[0], SUBSCRIBERS), ("outside", &hosts[1], SERVERS)].into_iter().enumerate()
        {
            router.ip(&format!(
                "link add name {name} type veth peer name uplink netns {}
                 address add 169.254.{link}.1/30 dev {name}
                 link set dev {name} up
                 route add {addresses} via 169.254.{link}.2",
                behind.name(),
            ))?;
            behind.ip(&format!(
                "address add 169.254.{link}.2/30 dev uplink
                 link set dev uplink up
                 route add default via 169.254.{link}.1"
            ))?;
        }
        let table = Table::new(
            &router,
            "counter dropped {}
             chain forward {
                 type filter hook forward priority filter; policy drop;
                 ct state established accept
                 ct state new iifname inside accept
                 counter name dropped
             }",
        )?;
        let settings = [
            ("ipv4/ip_forward", "1"),
            ("netfilter/nf_conntrack_tcp_loose", "0"),
            ("netfilter/nf_conntrack_tcp_be_liberal", "0"),
            ("netfilter/nf_conntrack_checksum", "1"),
        ];
        for (key, value) in settings {
            router.enter(|| Ok(fs::write(format!("/proc/sys/net/{key}"), value)?))?;
        }
        Self::between(hosts, false, move || table.count("dropped"))
    }

    fn between(
        [inside, outside]: [Namespace; 2],
        translates: bool,
        count_drops: impl Fn() -> Result<u64> + 'a,
    ) -> Result<Self> {
        let (inside, outside) = (Host::new(&inside)?, Host::new(&outside)?);
        Ok(Self {
            inside,
            outside,
            count_drops: Box::new(count_drops),
            drops: 0,
            translates,
            last_port: 5000,
        })
    }

    /// The verdict on each segment. If one gets none, the story starts again on new ports.
    pub fn judge(&mut self, story: &Story, origins: [u32; 2]) -> Result<Vec<Verdict>> {
        wait::until("a verdict on every segment", || {
            self.last_port += 1;
            let (client, remote) = (subscriber(1, self.last_port), server(1, self.last_port));
            // Until a segment has come out, the outside can only guess.
            let guess = SocketAddrV4::new(host(DEFAULT_POOL, 1), client.port());
            let mut external = if self.translates { guess } else { client };
            let verdicts = story.steps.iter().map(|step| {
                let (from, to) =
                    if step.side == Side::Inside { (client, remote) } else { (remote, external) };
                let Some(source) = self.send(step, &step.packet(from, to, origins)?, remote)? else {
                    return Ok(Verdict::Drops);
                };
                if step.side == Side::Inside {
                    external = source;
                }
                Ok(Verdict::Passes)
            });
            verdicts.collect()
        })
    }

    /// Returns the source that the segment arrived with, or nothing if it was dropped.
    fn send(&mut self, step: &Step, packet: &[u8], remote: SocketAddrV4) -> Result<Option<SocketAddrV4>> {
        let (sender, receiver) = match step.side {
            Side::Inside => (&self.inside, &self.outside),
            Side::Outside => (&self.outside, &self.inside),
        };
        let arrival = || {
            let packets = receiver.sniffer.take();
            packets.iter().find(|packet| [packet.from, packet.to].contains(&remote)).map(|packet| packet.from)
        };
        assert_eq!(arrival(), None, "something arrived unasked before {}", step.place);
        sender.forger.send(packet)?;
        // This only saves time, since reading the counters is slow.
        wait::sleep(Duration::from_millis(2))?;
        wait::until_within(LOST_AFTER, &step.place, || {
            if let Some(source) = arrival() {
                return Ok(Some(source));
            }
            let drops = (self.count_drops)()?;
            ensure!(drops > self.drops, "it has neither arrived nor been counted");
            self.drops = drops;
            Ok(None)
        })
    }
}
