//! What the lanes saw. Records from any number of threads and machines merge into one.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::frame::{End, Packet, Reading, Sighting, Tag, show};
use crate::histogram::Histogram;
use crate::holdings::Holdings;
use crate::survival::{Drops, LiveFlow, TRIES, Unanswered};
use crate::workload::HostileKind;
use crate::{MILLISECOND, Nanos, Side};

/// Wrong answers. Any one of them fails a run, at any load.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, derive_more::AddAssign)]
pub struct Breaches {
    /// Packets of a live flow that came out with another external address or port, and flows listed with one.
    pub remapped: u64,
    /// Flows that had the external address and port of another live flow.
    pub duplicate_port: u64,
    /// Packets that came out corrupt, or for the wrong end.
    pub misdelivered: u64,
    /// Packets that came out although they must be dropped.
    pub leaked: u64,
    /// Live flows that the middlebox no longer had, by its listing or by their probes.
    pub lost_flows: u64,
    /// Flows whose packet counter was missing, below the packets delivered, or above the packets sent.
    pub counter_behind: u64,
}

impl Breaches {
    /// The kinds that there were any of, by their names in a report, each with its count.
    pub fn found(self) -> impl Iterator<Item = (&'static str, u64)> {
        let Self { remapped, duplicate_port, misdelivered, leaked, lost_flows, counter_behind } = self;
        let all = [
            ("remapped", remapped),
            ("duplicate_port", duplicate_port),
            ("misdelivered", misdelivered),
            ("leaked", leaked),
            ("lost_flows", lost_flows),
            ("counter_behind", counter_behind),
        ];
        all.into_iter().filter(|&(_, count)| count > 0)
    }
}

/// The packets that were due in one slice of the run. Hostile ones are not among them.
#[derive(Clone, Debug, Default, Serialize, Deserialize, derive_more::AddAssign)]
pub(crate) struct Slice {
    pub sent: u64,
    /// Sent so long after their time that they were no longer the load that was asked for.
    pub sent_late: u64,
    pub delivered: u64,
    pub delivered_bytes: u64,
    /// All but the tries of a flow's first packet, and how many of them were lost.
    pub followers: u64,
    pub lost: u64,
    /// First tries that had a right to a port, and how many of them were lost.
    pub firsts: u64,
    pub refused: u64,
    /// Flows that became live, and that ceased to be.
    pub opened: u64,
    pub closed: u64,
    pub reordered: u64,
    pub duplicates: u64,
    /// From when a packet was due to when it was delivered.
    pub latency: Histogram,
    /// From when a packet was due to when the generator got to it.
    pub lag: Histogram,
}

/// A flow, as its two ends know it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FlowKey {
    /// The subscriber's end.
    pub inside: End,
    /// The server's.
    pub remote: End,
    /// Otherwise UDP.
    pub tcp: bool,
}

/// Everything that a run's findings are worked out from.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Record {
    /// So far. Ports and the survival of flows are checked only at the end.
    pub breaches: Breaches,
    /// The first hundred breaches of each kind, in words. Each begins with its kind and a colon.
    pub examples: Vec<String>,
    /// Packets that the generator's own sockets and queues dropped.
    pub dropped_by_generator: u64,
    /// When the routers' next hops or the shards' owners were changing.
    pub changes: Vec<(Nanos, Nanos)>,
    pub(crate) slices: Vec<Slice>,
    /// For each slice, the longest outage that began in it.
    pub(crate) outages: Vec<Nanos>,
    /// The same, counting only packets that were lost.
    pub(crate) losses: Vec<Nanos>,
    pub(crate) holdings: Holdings,
    pub(crate) live: Vec<LiveFlow>,
    pub(crate) unswept: u64,
    /// Those that were still sending when the load stopped.
    pub(crate) canaries: usize,
    pub(crate) unanswered: BTreeMap<FlowKey, Unanswered>,
    /// The connections whose subscribers the middlebox has sent a reset.
    pub(crate) resets: BTreeSet<FlowKey>,
    /// Probes that came through only after three tries had not.
    pub(crate) answered_late: u64,
    pub(crate) drops: Drops,
    /// When a lane did not run. It read nothing then, and so not the answers to the other lanes' probes either.
    pub(crate) stalls: Vec<Range<Nanos>>,
    pub(crate) hostile: BTreeMap<String, u64>,
    /// Packets of expired flows that were not sent, since an outage may have prolonged the flow.
    pub(crate) expired_withheld: u64,
    pub(crate) subscribers_on_several_addresses: u64,
    /// How much of the schedule had not been reached when the run ended, in each lane that fell short.
    pub(crate) unreached: Nanos,
}

impl Record {
    /// Of each kind, so that many of one hide none of another.
    const EXAMPLES: usize = 100;

    /// Counts a breach.
    #[cold]
    pub fn breach(&mut self, kind: fn(&mut Breaches) -> &mut u64, example: impl FnOnce() -> String) {
        let mut one = Breaches::default();
        *kind(&mut one) = 1;
        self.breaches += one;
        if *kind(&mut self.breaches) <= Self::EXAMPLES as u64
            && let Some((name, _)) = one.found().next()
        {
            self.examples.push(format!("{name}: {}", example()));
        }
    }

    /// Reads a packet that came out on `side`. If it is for one of the `lanes` to judge, returns which.
    #[inline]
    pub fn sight(&mut self, side: Side, at: Nanos, bytes: &[u8], lanes: usize) -> Option<(usize, Sighting)> {
        let example = |what: &str| {
            format!(
                "{what} came out {side:?} at {} ms: {:02x?}",
                at / MILLISECOND,
                &bytes[..bytes.len().min(52)]
            )
        };
        match Packet::read(bytes) {
            Reading::Intact(packet, Tag::Genuine { lane, ticket }) if usize::from(lane) < lanes => {
                return Some((lane.into(), Sighting { packet, ticket, side, node: 0, at, not_before: at }));
            }
            Reading::Intact(packet, Tag::Forbidden { kind, expired_ms }) => {
                let why = || match HostileKind::from_repr(kind.into()) {
                    Some(HostileKind::Expired) => format!("its flow had expired {expired_ms} ms before"),
                    kind => format!("it was {}", kind.map_or("of no known kind", Into::into)),
                };
                let example =
                    || format!("{packet} came out {side:?} at {} ms, though {}", at / MILLISECOND, why());
                self.breach(|all| &mut all.leaked, example);
            }
            Reading::Corrupt { forbidden: true } => {
                self.breach(|all| &mut all.leaked, || example("a packet that was sent damaged"));
            }
            // A subscriber is told of a connection that the middlebox does not have. Whether that is so shows at the end.
            Reading::Reset { source: remote, destination: inside } if side == Side::Inside => {
                self.resets.insert(FlowKey { inside, remote, tcp: true });
            }
            Reading::Intact(..) | Reading::Corrupt { .. } | Reading::Reset { .. } => {
                self.breach(|all| &mut all.misdelivered, || example("a corrupt packet"))
            }
            Reading::Foreign => {}
        }
        None
    }

    /// Adds another lane's or machine's record of the same scenario.
    pub fn merge(&mut self, other: Self) {
        self.breaches += other.breaches;
        self.examples.extend(other.examples);
        let mut kept = BTreeMap::<String, usize>::new();
        self.examples.retain(|example| {
            let of_kind = kept.entry(example.split(':').next().unwrap_or_default().to_owned()).or_default();
            *of_kind += 1;
            *of_kind <= Self::EXAMPLES
        });
        self.dropped_by_generator += other.dropped_by_generator;
        self.changes.extend(other.changes);
        self.slices.resize_with(self.slices.len().max(other.slices.len()), Slice::default);
        self.slices.iter_mut().zip(other.slices).for_each(|(ours, theirs)| *ours += theirs);
        for (ours, theirs) in [(&mut self.outages, other.outages), (&mut self.losses, other.losses)] {
            ours.resize(self.slices.len(), 0);
            ours.iter_mut().zip(theirs).for_each(|(ours, theirs)| *ours = theirs.max(*ours));
        }
        self.holdings.merge(other.holdings);
        self.live.extend(other.live);
        self.unswept += other.unswept;
        self.canaries += other.canaries;
        self.unanswered.extend(other.unanswered);
        self.resets.extend(other.resets);
        self.answered_late += other.answered_late;
        self.drops.merge(other.drops);
        self.stalls.extend(other.stalls);
        other.hostile.into_iter().for_each(|(kind, count)| *self.hostile.entry(kind).or_default() += count);
        self.expired_withheld += other.expired_withheld;
        self.subscribers_on_several_addresses += other.subscribers_on_several_addresses;
        self.unreached = self.unreached.max(other.unreached);
    }

    /// Takes out all that is known of single flows, which is what a [`Verdict`](crate::Verdict) is reached on.
    pub fn take_flows(&mut self) -> Self {
        let (holdings, live, unanswered) =
            (take(&mut self.holdings), take(&mut self.live), take(&mut self.unanswered));
        Self { holdings, live, unanswered, resets: take(&mut self.resets), ..Self::default() }
    }

    /// The same, as a record for each of `judges`. A flow's survival goes to the `judge_of` its subscriber's address, and
    /// its port to that of its external address, so that two holders of one port always meet.
    pub fn deal_flows(&mut self, judges: usize, judge_of: impl Fn(Side, u32) -> usize) -> Vec<Self> {
        let Self { holdings, live, unanswered, resets, .. } = self.take_flows();
        let holdings = holdings.deal(judges, |address| judge_of(Side::Outside, address));
        let mut dealt: Vec<_> =
            holdings.into_iter().map(|holdings| Self { holdings, ..Self::default() }).collect();
        let judge_of = |key: FlowKey| judge_of(Side::Inside, key.inside.0);
        resets.into_iter().for_each(|key| _ = dealt[judge_of(key)].resets.insert(key));
        live.into_iter().for_each(|flow| dealt[judge_of(flow.key)].live.push(flow));
        unanswered
            .into_iter()
            .for_each(|(key, probe)| drop(dealt[judge_of(key)].unanswered.insert(key, probe)));
        dealt
    }

    /// The flows that were live after the load.
    pub fn live_flows(&self) -> impl Iterator<Item = FlowKey> {
        self.live.iter().map(|flow| flow.key)
    }

    /// The probes that went unanswered for as many tries as are allowed, each with its flow and the side that it was sent from.
    pub fn silent_probes(&self) -> impl Iterator<Item = (FlowKey, Side, Packet)> {
        let silent = self.unanswered.iter().filter(|(_, probe)| probe.tries.len() >= TRIES);
        silent.map(|(&key, probe)| (key, probe.from, probe.packet))
    }

    /// Finds flows that had the same port at the same time, by more than the machines' clocks may differ.
    pub(crate) fn check_ports(&mut self, clock_error: Nanos) {
        take(&mut self.holdings).find_overlaps(clock_error, |end, from_ms, held_until| {
            self.breach(
                |all| &mut all.duplicate_port,
                || format!("{} was given out at {from_ms} ms while held until {held_until} ms", show(end)),
            );
        });
    }
}

impl std::fmt::Display for FlowKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} {} to {}", if self.tcp { "tcp" } else { "udp" }, show(self.inside), show(self.remote))
    }
}
