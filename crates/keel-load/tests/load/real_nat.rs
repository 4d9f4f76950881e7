//! The hosts against Keel's own NAT and firewall, behind a network that loses and reorders. Whatever that does to a flow, the judge
//! must not blame the NAT for refusing a packet that no real host would have sent.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use keel_functions::{Middlebox, Occupancy, Plan};
use keel_load::{Findings, Nanos, Scenario, Side};
use keel_state::testing::Pair;
use keel_state::{HashKey, Store};
use rand::prelude::*;

use crate::rig::{Frame, Rig};

const WORKLOAD: &str = r#"
    timeouts = { udp_s = 10, tcp_s = 100, tcp_transitory_s = 6 }
    connections_per_s = 1000
    phase = [{ seconds = 3 }]
    class = [
        { name = "call", proto = "udp", share = 0.1, packets = [[20, 1.0]], gap_ms = 20 },
        { name = "web", proto = "tcp", share = 0.88, packets = [[0, 0.1], [12, 0.9]], train = 2, gap_ms = 300, end = { fin = 0.5, rst = 0.3, silence = 0.2 } },
        { name = "download", proto = "tcp", share = 0.02, packets = [[1000, 1.0]], train = 16, gap_ms = 50, frame_bytes = [70, 1400], inbound = 0.7 },
    ]
"#;
/// The load's end.
const CALM_FROM: f64 = 5.0;

struct Keel {
    pair: Pair<Middlebox>,
    now: Nanos,
}

impl Keel {
    fn new(scenario: &Scenario) -> Self {
        let [first, last] = [scenario.pool.start, scenario.pool.end - 1].map(Ipv4Addr::from);
        let timeouts = scenario.workload.timeouts;
        let settings = format!(
            "subscribers = {{ prefixes = ['100.64.0.0/10'], max = 1000 }}
             flows = {{ max = 70000 }}
             nat = {{ pool = ['{first}-{last}'] }}
             timeouts = {{ udp_s = {}, tcp_s = {}, tcp_transitory_s = {} }}",
            timeouts.udp_s, timeouts.tcp_s, timeouts.tcp_transitory_s
        );
        let plan = Arc::new(Plan::new(toml::from_str(&settings).unwrap(), 1).unwrap());
        let function = || Middlebox::new(plan.clone(), [1; 32]);
        let plan = plan.clone();
        let store =
            move || Store::new(plan.records_per_shard(), HashKey([1, 2]), Occupancy::new(plan.clone()));
        Self { pair: Pair::new(1, function, store), now: 0 }
    }

    fn forward(&mut self, frame: Frame) -> Option<Frame> {
        while self.now + 1_000_000 <= frame.at {
            self.pair.advance(Duration::from_millis(1));
            self.now += 1_000_000;
        }
        let side =
            if frame.side == Side::Inside { keel_state::Side::Inside } else { keel_state::Side::Outside };
        let (_, bytes) = self.pair.send(side, &frame.bytes).pop()?;
        Some(Frame { bytes, side: frame.side.opposite(), ..frame })
    }
}

/// Until the load ends, these shares of the packets are lost before the NAT, lost after it, and held up after it.
fn through_keel([lost_before, lost_after, late]: [f64; 3]) -> Findings {
    let (rig, mut random) = (Rig::new(WORKLOAD), SmallRng::seed_from_u64(1));
    let mut keel = Keel::new(&rig.scenario());
    let outcome = rig.play(|_, frame| {
        let is_loaded = frame.is_in(0.0..CALM_FROM);
        let mut befalls = |share| is_loaded && random.random_bool(share);
        let out = Some(frame).filter(|_| !befalls(lost_before)).and_then(|frame| keel.forward(frame))?;
        let out = Some(out).filter(|_| !befalls(lost_after))?;
        Some(if befalls(late) { out.delayed(0.005) } else { out })
    });
    Findings::new(&outcome.scenario, outcome.record, None, 0)
}

#[track_caller]
fn assert_every_flow_answers(findings: &Findings) {
    assert_eq!(findings.breaches, Default::default(), "{:#?}", findings.breach_examples);
    let survival = &findings.survival;
    assert_eq!((survival.flows_unjudged, survival.flows_with_probes_dropped), (0, 0));
    assert!(survival.flows_swept > 1000, "only {} flows were probed", survival.flows_swept);
}

#[test]
fn every_flow_answers_after_losses_before_the_nat() {
    assert_every_flow_answers(&through_keel([0.1, 0.0, 0.0]));
}

#[test]
fn every_flow_answers_after_losses_behind_the_nat() {
    assert_every_flow_answers(&through_keel([0.0, 0.1, 0.0]));
}

#[test]
fn every_flow_answers_after_losses_and_disorder() {
    assert_every_flow_answers(&through_keel([0.05, 0.05, 0.2]));
}
