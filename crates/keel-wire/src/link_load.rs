//! Tells whether the node's links to its routers carry more than usual, by comparing them with the other nodes'.
//!
//! A policer drops the excess of a flood without a queue, which to an echo looks just like a fault. But a flood adds to what the
//! link carries, and a fault does not. The kernel's counters are used, since they include what no worker sees.

use std::array::from_fn;
use std::time::Duration;

use keel_cluster::Traffic;
use keel_io::InterfaceCounters;
use keel_state::Time;
use tracing::warn;

use crate::settings::Wire;

/// Rates are averaged over about this long, which is well under the least time in which a link is given up.
const SMOOTHING: Duration = Duration::from_millis(50);
/// A node may always carry more or less than others. That is learnt so slowly that a flood cannot soon pass for it.
const LEARNING: Duration = Duration::from_secs(1800);
/// [`Traffic`]'s, in bytes and packets.
const UNITS: [f64; 4] = [1000.0, 1.0, 1000.0, 1.0];
/// Added to both sides of a comparison, in [`Traffic`]'s units, since a few flows are never spread evenly.
/// So a heavy load is also at least 20 Mbit/s, or 5,000 packets a second, over the normal one.
const FLOOR: [f64; 4] = [10_000.0, 20_000.0, 10_000.0, 20_000.0];
/// Of the node's normal share.
const HEAVY: f64 = 1.25;
const LIGHT: f64 = 0.9;

/// What the links carry, against what is to be expected from the other nodes' links.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Load {
    /// Fewer bytes arrive.
    Light,
    /// About as much, or it is not known.
    #[default]
    Normal,
    /// Heavy since the last beat, but not on average.
    Burst,
    /// Well over that, in bytes or packets and in either direction.
    Heavy,
}

/// Compares the traffic on this node's links to the routers with the other nodes'.
pub struct LoadGauge {
    interfaces: Vec<String>,
    counters: Option<InterfaceCounters>,
    last: Option<(Time, [u64; 4])>,
    rates: [f64; 4],
    /// What it has carried for each unit that the other nodes did, while its links were sound.
    normal_share: [f64; 4],
}

impl LoadGauge {
    /// For the interfaces that `wire` uses.
    pub fn new(wire: &Wire) -> Self {
        let addresses = keel_io::host_addresses().unwrap_or_default().into_iter();
        // A tunnel's address may be on the loopback interface, and its packets on any other.
        let of_tunnel =
            addresses.filter(|(name, ip)| name != "lo" && wire.listen.is_some_and(|it| it.ip() == ip));
        let of_sides = wire.networks().into_iter().filter_map(|(_, network)| network.interface.clone());
        let counters = InterfaceCounters::open().inspect_err(|error| {
            warn!("cannot read the interfaces' counters ({error}), so a flood may be taken for a faulty link")
        });
        Self {
            counters: counters.ok(),
            ..Self::of(of_tunnel.map(|(name, _)| name).chain(of_sides).collect())
        }
    }

    /// With no `interfaces`, it goes by all of them.
    pub(super) fn of(interfaces: Vec<String>) -> Self {
        Self { interfaces, counters: None, last: None, rates: [0.0; 4], normal_share: [1.0; 4] }
    }

    /// Call it at each beat, with what is `usual` among the other nodes, and whether this one's links are all up and lose nothing.
    /// Without the wire's [`own_totals`](crate::Neighbours::totals), it reads the kernel's.
    pub fn measure(
        &mut self,
        now: Time,
        own_totals: Option<[u64; 4]>,
        usual: Option<Traffic>,
        is_sound: bool,
    ) -> Load {
        let totals = own_totals.or_else(|| self.counters.as_mut()?.totals(&self.interfaces).ok());
        totals.map_or(Load::Normal, |totals| self.handle_totals(now, totals, usual, is_sound))
    }

    /// The rates at the last measurement.
    pub fn traffic(&self) -> Traffic {
        self.rates.map(|rate| rate as u32)
    }

    pub(super) fn handle_totals(
        &mut self,
        now: Time,
        totals: [u64; 4],
        usual: Option<Traffic>,
        is_sound: bool,
    ) -> Load {
        let Some((then, before)) = self.last.replace((now, totals)) else { return Load::Normal };
        let elapsed = now.since(then);
        let added: [f64; 4] = from_fn(|at| totals[at].saturating_sub(before[at]) as f64 / UNITS[at]);
        let span = (SMOOTHING + elapsed).as_secs_f64();
        self.rates = from_fn(|at| (self.rates[at] * SMOOTHING.as_secs_f64() + added[at]) / span);
        let Some(usual) = usual else { return Load::Normal };
        let expected: [f64; 4] = from_fn(|at| (f64::from(usual[at]) + FLOOR[at]) * self.normal_share[at]);
        let excess: [f64; 4] = from_fn(|at| (self.rates[at] + FLOOR[at]) / expected[at]);
        let is_burst =
            (0..4).any(|at| added[at] > (HEAVY * expected[at] - FLOOR[at]) * elapsed.as_secs_f64());
        if is_sound {
            // By a bounded factor, so that a great flood teaches no more than a small one.
            let weight = elapsed.min(SMOOTHING).div_duration_f64(LEARNING);
            self.normal_share = from_fn(|at| self.normal_share[at] * excess[at].clamp(0.5, 2.0).powf(weight));
        }
        match excess {
            _ if excess.iter().any(|&it| it > HEAVY) => Load::Heavy,
            _ if is_burst => Load::Burst,
            [bytes_in, ..] if bytes_in < LIGHT => Load::Light,
            _ => Load::Normal,
        }
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    /// 100 MB and 100,000 packets a second, each way.
    pub const USUAL: Traffic = [100_000; 4];

    /// A gauge whose interfaces carry a given multiple of what the other nodes' do.
    pub struct Meter {
        gauge: LoadGauge,
        totals: [u64; 4],
        now: Time,
    }

    impl Default for Meter {
        fn default() -> Self {
            Self { gauge: LoadGauge::of(Vec::new()), totals: [0; 4], now: Time::default() }
        }
    }

    impl Meter {
        pub fn beat(&mut self, multiples: [f64; 4], is_sound: bool) -> Load {
            self.now = self.now + Duration::from_millis(10);
            self.totals = from_fn(|at| self.totals[at] + (multiples[at] * [1e6, 1e3][at % 2]) as u64);
            self.gauge.handle_totals(self.now, self.totals, Some(USUAL), is_sound)
        }

        fn run(&mut self, seconds: usize, multiples: [f64; 4], is_sound: bool) -> Load {
            (0..100 * seconds).fold(Load::Normal, |_, _| self.beat(multiples, is_sound))
        }
    }

    #[test]
    fn a_flood_of_bytes_or_of_packets_shows_in_either_direction_for_as_long_as_it_causes_loss() {
        for flooded in 0..4 {
            let (mut meter, flood) = (Meter::default(), from_fn(|at| if at == flooded { 1.5 } else { 0.7 }));
            assert_eq!(meter.run(1, [1.0; 4], true), Load::Normal);
            assert!((0..10).any(|_| meter.beat(flood, true) == Load::Heavy));
            assert_eq!(meter.run(7200, flood, false), Load::Heavy);
            assert_eq!(meter.run(1, [1.0; 4], true), Load::Normal);
        }
    }

    #[test]
    fn a_node_that_always_carries_more_or_less_is_compared_with_that() {
        for (share, at_first) in [(2.0, Load::Heavy), (0.5, Load::Light)] {
            let mut meter = Meter::default();
            assert_eq!(meter.run(600, [share; 4], true), at_first);
            assert_eq!(meter.run(3600, [share; 4], true), Load::Normal);
            assert_eq!(meter.run(1, [1.5 * share; 4], true), Load::Heavy);
        }
    }
}
