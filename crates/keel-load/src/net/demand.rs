//! How many lanes a scenario needs, if the generator is to keep to its schedule.
//!
//! More is not better. Each lane gathers its own trains, so with more lanes the middlebox is sent shorter ones, which
//! cost it more. The costs below were fitted on a virtual machine, to the loads at which one lane fell behind.

use std::collections::BTreeMap;

use super::runner::tick;
use super::wires::sockets_for_each_lane;
use crate::Scenario;
use crate::frame::{SMALLEST, SYN_LEN};
use crate::workload::HostileKind;

/// Seconds of a lane's time: to make a packet and judge it, for each of its bytes, and to open and retire a flow.
const PACKET: f64 = 300e-9;
const BYTE: f64 = 0.45e-9;
const FLOW: f64 = 600e-9;
/// For one send, however long its train.
const SEND: f64 = 4e-6;
/// A train has frames of one size. So a frame of any but the commonest size is likely to come back in a short one.
const ODD_SIZE: f64 = 500e-9;
/// For a packet that comes back in a datagram of its own.
const UNBATCHED: f64 = 1100e-9;
/// For a packet that is sent by a system call of its own, which may also interrupt the receiver's CPU.
const SINGLE_SEND: f64 = 8e-6;

/// How packets travel, as far as it bears on what they cost the generator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transport {
    /// Through the kernel.
    Sockets {
        /// Whether the generator sends many packets in one call.
        sends_trains: bool,
        /// Whether the middlebox does.
        receives_trains: bool,
    },
    /// Through shared memory.
    Rings,
}

/// The share of its time that a lane is trusted to spend on packets. It can do twice that, but is then late after
/// every burst, and an overloaded middlebox gives it more to do.
const TRUSTED: f64 = 0.51;
/// In the warm-up it need not be punctual, and only has to have caught up by the end.
const TRUSTED_IN_WARM_UP: f64 = 0.9;
/// A lane must be able to send all its trains within this many seconds, which is well inside the usual `p99_ms`.
const ROUND: f64 = 400e-6;
/// From this many bytes a second, a worker's ring fills while a lane that should read it is making traffic.
const READ_APART: f64 = 3e9 / 8.0;

/// What a scenario asks of one of the generator's machines.
pub struct Demand {
    /// In CPUs, without the sends of trains: at the busiest, and in the warm-up.
    busiest: f64,
    warm_up: f64,
    /// For each size of frame that goes in trains, how often a flow sends some at once, in a second at the busiest.
    bursts_per_s: Vec<f64>,
    /// In a second at the busiest.
    bytes_per_s: f64,
    nodes: usize,
}

impl Demand {
    /// On VXLAN in trains. `parts` machines share the scenario. `batched` is whether the middlebox sends trains too.
    pub fn new(scenario: &Scenario, parts: usize, batched: bool) -> Self {
        Self::on(Transport::Sockets { sends_trains: true, receives_trains: batched }, scenario, parts)
    }

    /// On any wire.
    pub fn on(transport: Transport, scenario: &Scenario, parts: usize) -> Self {
        // By length: packets, and bursts of them, in a second at load 1.
        let mut sizes = BTreeMap::<u16, (f64, f64)>::new();
        let mut add = |len: u16, packets: f64, bursts: f64| {
            let size = sizes.entry(len.max(SYN_LEN)).or_default();
            *size = (size.0 + packets, size.1 + bursts);
        };
        let (mut flows, mut filling, mut data) = (0.0, 0.0, 0.0);
        for script in &scenario.scripts {
            let (packets, inbound) =
                (script.per_s * f64::from(script.count), script.inbound as f64 / 2f64.powi(32));
            let trains = script.per_s * f64::from(script.count.div_ceil(script.train));
            for (len, share) in script.data_len.into_iter().zip([1.0 - inbound, inbound]) {
                add(len, share * packets, trains.min(share * packets));
            }
            (flows, data) = (flows + script.per_s, data + packets);
            filling += script.per_s * script.life.saturating_sub(scenario.start()) as f64;
        }
        let packets = scenario.packets_per_s();
        add(SMALLEST, packets - data, packets - data);

        let bytes: f64 = sizes.iter().map(|(&len, (packets, _))| f64::from(len) * packets).sum();
        let commonest = sizes.values().map(|&(packets, _)| packets).fold(0.0, f64::max);
        let receiving = match transport {
            Transport::Sockets { receives_trains: true, .. } => ODD_SIZE * (packets - commonest),
            Transport::Sockets { .. } => UNBATCHED * packets,
            Transport::Rings => 0.0,
        };
        let sending = match transport {
            Transport::Sockets { sends_trains: false, .. } => SINGLE_SEND * packets,
            _ => 0.0,
        };
        if !matches!(transport, Transport::Sockets { sends_trains: true, .. }) {
            sizes.clear();
        }
        let classes = PACKET * packets + BYTE * bytes + FLOW * flows + receiving + sending;
        let filling_per_s = if scenario.start() == 0 { 0.0 } else { filling / scenario.start() as f64 };
        let (load, parts) = (scenario.peak_packets_per_s() / packets, parts as f64);
        Self {
            busiest: (load * classes + hostile_cost(scenario)) / parts,
            warm_up: (classes + filling_per_s * (FLOW + 2.0 * PACKET)) / parts,
            bursts_per_s: sizes.values().map(|(_, bursts)| load * bursts / parts).collect(),
            bytes_per_s: load * bytes / parts,
            nodes: scenario.parameters.nodes,
        }
    }

    /// For a part that sends trains only to the node on its own machine. It also passes on other parts' packets, which
    /// with ECMP, or in a small cluster after a failover, may be as many as its own.
    pub fn beside_a_node(self) -> Self {
        Self { nodes: 1, busiest: 2.0 * self.busiest, ..self }
    }

    /// Whether lanes would be idle so much of the time that they are better left to the scheduler.
    pub fn is_light(&self) -> bool {
        self.busiest < TRUSTED / 8.0
    }

    /// On rings, how many more threads should do nothing but read what these `workers` send.
    pub fn readers(&self, workers: usize) -> usize {
        if self.bytes_per_s > READ_APART * workers as f64 { workers } else { 0 }
    }

    /// The fewest lanes that will do, given [`Setup::spread`](super::Setup::spread).
    pub fn lanes(&self, spread: usize) -> usize {
        let most = usize::from(u8::MAX);
        (1..most).find(|&lanes| self.is_met_by(lanes, spread)).unwrap_or(most)
    }

    /// The longer a round, the more packets share each send. A round must not need to be longer than [`ROUND`].
    fn is_met_by(&self, lanes: usize, spread: usize) -> bool {
        let round = ROUND.max(tick(self.nodes) as f64 / 1e9);
        let tracks = (self.nodes * sockets_for_each_lane(lanes, spread)) as f64;
        let lanes = lanes as f64;
        let trains_in_use = |per_s: &f64| tracks * (1.0 - (-per_s * round / lanes / tracks).exp());
        let sending = SEND * self.bursts_per_s.iter().map(trains_in_use).sum::<f64>() / round;
        let busy = self.busiest / lanes;
        busy <= TRUSTED && busy + sending <= 1.0 && self.warm_up / lanes <= TRUSTED_IN_WARM_UP
    }
}

/// In CPUs, were all the attacks to come at once. A flood opens flows, and most others search for one to aim at.
fn hostile_cost(scenario: &Scenario) -> f64 {
    let each = |kind| match kind {
        HostileKind::Unsolicited | HostileKind::Expired => PACKET,
        HostileKind::OutOfWindow | HostileKind::Malformed | HostileKind::SynFlood => PACKET + FLOW,
    };
    scenario.workload.hostile.iter().map(|hostile| scenario.rate(hostile.per_s) * each(hostile.kind)).sum()
}
