//! Runs lanes against a middlebox, on a virtual clock.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use keel_load::frame::Packet;
use keel_load::{
    Division, Findings, Lane, Listing, Nanos, Parameters, Place, Record, SECOND, Scenario, Side, Wire,
    Workload, nanos,
};

use crate::nat::Nat;

const TICK: Nanos = 400_000;
/// The first listing is taken this long after the load has drained, so that the sweep is under way, as in a real run.
const LISTING_DELAY: Nanos = SECOND / 20;

/// Every kind of flow and ending, with some that outlive the warm-up.
const MIXED: &str = r#"
    timeouts = { udp_s = 4, tcp_s = 6, tcp_transitory_s = 1 }
    class = [
        { name = "dns", proto = "udp", share = 0.4, packets = [[0, 0.2], [1, 0.8]], gap_ms = 15, inbound = 1.0 },
        { name = "call", proto = "udp", share = 0.02, packets = [[200, 1.0]], gap_ms = 20 },
        { name = "web", proto = "tcp", share = 0.58, packets = [[0, 0.1], [5, 0.9]], train = 2, gap_ms = 400, end = { fin = 0.5, rst = 0.3, silence = 0.2 } },
    ]
"#;

const DEFAULTS: &str = "
    subscribers = 100
    addresses = 2
    connections_per_s = 200
    warmup_s = 2
    phase = [{ seconds = 4 }]
    derived = { packets_per_s = 0, live_flows = 0 }
";

/// The text of a workload: [`MIXED`] with some keys changed, and the `[derived]` that follows from them.
pub fn workload_text(changes: &str) -> String {
    let mut keys = toml::Table::new();
    [DEFAULTS, MIXED, changes].iter().for_each(|text| keys.extend(text.parse::<toml::Table>().unwrap()));
    let derived = keys.clone().try_into::<Workload>().unwrap().derive();
    keys["derived"]["packets_per_s"] = derived.packets_per_s.into();
    keys["derived"]["live_flows"] = derived.live_flows.into();
    keys.to_string()
}

/// A packet as it is sent from `side`, or as it arrives there.
#[derive(Clone, PartialEq)]
pub struct Frame {
    /// Since the warm-up began.
    pub at: Nanos,
    pub side: Side,
    pub bytes: Vec<u8>,
    /// The node that it comes out of, and how long it may have lain unread before `at`.
    pub node: u8,
    pub unread: Nanos,
}

impl Frame {
    pub fn is_in(&self, seconds: Range<f64>) -> bool {
        (nanos(seconds.start)..nanos(seconds.end)).contains(&self.at)
    }

    pub fn delayed(self, seconds: f64) -> Self {
        Self { at: self.at + nanos(seconds), ..self }
    }
}

/// Unless it is changed, the warm-up takes seconds 0 to 2, and the one phase 2 to 6.
pub struct Rig {
    workload: Workload,
    pub parameters: Parameters,
    /// How many shards have a canary.
    pub canaries: usize,
    /// In each part.
    pub lanes: usize,
    /// With none, there is one part.
    pub division: Option<Division>,
    /// Seconds in which the generator does not run.
    pub stall: Range<f64>,
    /// Seconds in which its last lane alone does not.
    pub lane_stall: Range<f64>,
}

pub struct Outcome {
    pub scenario: Arc<Scenario>,
    pub record: Record,
    pub nat: Nat,
    pub listings: [Listing; 2],
}

impl Rig {
    pub fn new(changes: &str) -> Self {
        let parameters =
            Parameters { nodes: 1, seed: 1, scale: 1.0, pace: 1.0, warmup_s: None, seconds: None };
        Self {
            workload: Workload::parse(&workload_text(changes)).unwrap(),
            parameters,
            canaries: 0,
            lanes: 2,
            division: None,
            stall: 0.0..0.0,
            lane_stall: 0.0..0.0,
        }
    }

    /// Through the correct NAT. Also returns all that was sent.
    pub fn capture(&self) -> (Findings, Vec<Frame>) {
        let mut sent = Vec::new();
        let findings = self.judge(|nat, frame| {
            sent.push(frame.clone());
            nat.forward(frame)
        });
        (findings, sent)
    }

    pub fn judge<Out: IntoIterator<Item = Frame>>(
        &self,
        middlebox: impl FnMut(&mut Nat, Frame) -> Out,
    ) -> Findings {
        self.play(middlebox).findings()
    }

    pub fn scenario(&self) -> Scenario {
        Scenario::new(self.workload.clone(), self.parameters).unwrap()
    }

    /// `middlebox` is given each packet, and a correct NAT to use or abuse.
    pub fn play<Out: IntoIterator<Item = Frame>>(
        &self,
        mut middlebox: impl FnMut(&mut Nat, Frame) -> Out,
    ) -> Outcome {
        let mut scenario = self.scenario();
        if self.canaries > 0 {
            scenario.add_canaries(|subscriber| subscriber.to_bits() as usize % self.canaries);
        }
        let scenario = Arc::new(scenario);
        let (parts, division) = (self.division.as_ref().map_or(1, |it| it.parts), self.division.as_ref());
        let places = (0..parts)
            .flat_map(|part| (0..self.lanes).map(move |lane| Place { part, parts, lane, lanes: self.lanes }));
        let mut lanes: Vec<_> = places.map(|place| Lane::new(scenario.clone(), place, division)).collect();
        let tagged = lanes.last().unwrap().number() + 1;
        let (mut nat, mut record, mut wire) = (Nat::new(&scenario), Record::default(), Sent::default());
        let mut on_the_way = BTreeMap::<Nanos, Vec<Frame>>::new();
        let (mut drained_at, mut first_listing) = (None, None);
        while !lanes.iter().all(Lane::is_done) {
            wire.now += TICK;
            assert!(wire.now < scenario.end() + 60 * SECOND, "the sweep does not end");
            if (nanos(self.stall.start)..nanos(self.stall.end)).contains(&wire.now) {
                continue;
            }
            while let Some(arrived) = on_the_way.first_entry().filter(|entry| *entry.key() <= wire.now) {
                for frame in arrived.remove() {
                    if let Some((lane, mut sighting)) =
                        record.sight(frame.side, wire.now, &frame.bytes, tagged)
                    {
                        (sighting.node, sighting.not_before) = (frame.node, wire.now - frame.unread);
                        lanes.iter_mut().find(|it| it.number() == lane).unwrap().observe(
                            wire.now,
                            &[sighting],
                            &mut wire,
                        );
                    }
                }
            }
            let is_stalled = (nanos(self.lane_stall.start)..nanos(self.lane_stall.end)).contains(&wire.now);
            let running = lanes.len() - usize::from(is_stalled);
            lanes[..running].iter_mut().for_each(|lane| lane.step(wire.now, &mut wire));
            for frame in wire.frames.drain(..).flat_map(|frame| middlebox(&mut nat, frame)) {
                on_the_way.entry(frame.at).or_default().push(frame);
            }
            drained_at = drained_at.or(lanes.iter().all(Lane::has_drained).then_some(wire.now));
            if drained_at.is_some_and(|at| wire.now >= at + LISTING_DELAY) {
                first_listing.get_or_insert_with(|| nat.list(wire.now));
            }
        }
        lanes.into_iter().for_each(|lane| record.merge(lane.finish()));
        let listings = [first_listing.unwrap_or_else(|| nat.list(wire.now)), nat.list(wire.now)];
        Outcome { scenario, record, nat, listings }
    }
}

impl Outcome {
    pub fn findings(self) -> Findings {
        Findings::new(&self.scenario, self.record, Some(self.listings), 0)
    }
}

#[derive(Default)]
struct Sent {
    now: Nanos,
    frames: Vec<Frame>,
}

impl Wire for Sent {
    fn send(&mut self, side: Side, packet: &Packet, write: impl FnOnce(&mut [u8])) {
        // Not zeros, since a real buffer holds the last packet.
        let mut bytes = vec![0xee; packet.wire_len().into()];
        write(&mut bytes);
        self.frames.push(Frame { at: self.now, side, bytes, node: 0, unread: 0 });
    }
}

/// No breach, not void, and exactly these limits missed.
#[track_caller]
pub fn assert_misses(findings: &Findings, limits: &[&str]) {
    assert_eq!(findings.breaches, Default::default(), "{:#?}", findings.breach_examples);
    assert_eq!((&findings.void_because, findings.survival.flows_unjudged), (&None, 0));
    assert_eq!(Vec::from_iter(findings.missed.iter().copied()), limits, "{:#?}", findings.phases);
}

#[track_caller]
pub fn assert_passes(findings: &Findings) {
    assert_misses(findings, &[]);
}

#[track_caller]
pub fn assert_near(found: f64, expected: f64, tolerance: f64) {
    assert!((found - expected).abs() <= tolerance * expected, "{found} is not near {expected}");
}
