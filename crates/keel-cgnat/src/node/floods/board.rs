//! What the node knows of floods at this moment, and what it tells the operator.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::fmt::Display;
use std::net::Ipv4Addr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use keel_functions::{DropCounts, SubscriberName};
use keel_node::function::{FunctionStatus, LabelledGauge};

use super::blackholes::Blackholes;
use crate::admin::{FloodReport, Hold};

/// A rate is *sustained* over so many counts in a row.
const SUSTAINED: usize = 3;
/// Addresses that a warning names.
const NAMED: usize = 3;
/// The metrics have so many addresses at most, from this rate on. Every address is scanned, and each label is a series.
const IN_METRICS: (usize, u64) = (10, 100);

/// Dropped packets a second.
pub(super) type Rates = BTreeMap<SubscriberName, u64>;

#[derive(Clone)]
pub(in crate::node) struct Board {
    warn_pps: u64,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
pub(super) struct State {
    /// This node's, in the last count.
    own: Rates,
    /// With the other nodes' [parts](super::spread), in the last counts. The newest is first.
    rates: VecDeque<Rates>,
    pub blackholes: Blackholes,
    /// What keeps the node from defending an address.
    pub troubles: Vec<String>,
}

impl State {
    /// The IPv4 addresses that surely have a sustained rate of `pps` or more, the worst first.
    pub fn flooded(&self, pps: u64) -> Vec<Ipv4Addr> {
        let reaches = |rate: &u64| DropCounts::at_least(*rate) >= pps;
        let is_sustained = |address| {
            self.rates.iter().filter(|it| it.get(address).is_some_and(reaches)).count() == SUSTAINED
        };
        worst_first(self.rates.front())
            .iter()
            .filter(|(address, _)| is_sustained(address))
            .filter_map(|it| it.0.id().ipv4())
            .collect()
    }
}

fn worst_first(rates: Option<&Rates>) -> Vec<(SubscriberName, u64)> {
    let mut rates = Vec::from_iter(rates.cloned().unwrap_or_default());
    rates.sort_by_key(|&(_, pps)| Reverse(pps));
    rates
}

impl Board {
    pub(super) fn new(warn_pps: u64) -> Self {
        Self { warn_pps, state: Arc::default() }
    }

    pub(super) fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }

    pub(super) fn set_rates(&self, own: Rates, at_peers: Vec<(SubscriberName, u64)>) {
        let (mut state, mut rates) = (self.state(), own.clone());
        at_peers.into_iter().for_each(|(address, pps)| *rates.entry(address).or_default() += pps);
        state.own = own;
        state.rates.push_front(rates);
        state.rates.truncate(SUSTAINED);
    }

    /// With the `most` addresses that are worst off.
    pub fn report(&self, most: usize) -> FloodReport {
        let state = self.state();
        FloodReport {
            rates: worst_first(Some(&state.own)).into_iter().take(most).collect(),
            holds: state.blackholes.list(Instant::now()),
        }
    }

    /// From another node.
    pub fn learn(&self, holds: Vec<Hold>) {
        let blackholes = &mut self.state().blackholes;
        holds.into_iter().for_each(|hold| _ = blackholes.add(Instant::now(), hold, true));
    }

    pub fn add_to(&self, status: &mut FunctionStatus) {
        let FloodReport { rates, holds } = self.report(usize::MAX);
        let in_all = worst_first(self.state().rates.front());
        let flooded = in_all.iter().take_while(|&&(_, pps)| pps >= self.warn_pps);
        let (announced, resting): (Vec<&Hold>, _) = holds.iter().partition(|it| !it.left.is_zero());
        let warnings = [
            list(flooded.map(|(address, pps)| format!("{address} ({pps} a second)")))
                .map(|it| format!("packets from outside are dropped in a flood at {it}; see `keel pools --top`")),
            list(announced.iter().map(|it| it.address))
                .map(|it| format!("a flood has blackholed {it}, whose subscribers have been moved")),
            list(resting.iter().map(|it| it.address)).map(|it| {
                format!("the blackhole of {it} is withdrawn; it is used again a minute after every node is in contact")
            }),
        ];
        status.troubles.extend(warnings.into_iter().flatten().chain(self.state().troubles.clone()));
        let noteworthy = rates.iter().take(IN_METRICS.0).filter(|&&(_, pps)| pps >= IN_METRICS.1);
        status.labelled_gauges.extend([
            LabelledGauge {
                name: "address_drops_per_second",
                help: "Packets from outside that are dropped, for the addresses that have the most.",
                label: "address",
                values: series(noteworthy.map(|&(address, pps)| (address.to_string(), pps as f64))),
            },
            LabelledGauge {
                name: "address_blackholed",
                help: "1 for each address that is blackholed for a flood.",
                label: "address",
                values: series(announced.iter().map(|it| (it.address.to_string(), 1.0))),
            },
        ]);
    }
}

/// With one for no address, so that the metric is there while all is well.
fn series(values: impl Iterator<Item = (String, f64)>) -> Vec<(String, f64)> {
    values.chain([(String::new(), 0.0)]).collect()
}

/// The first few, and how many more there are. `None` if there is none.
pub(super) fn list(mut items: impl Iterator<Item = impl Display>) -> Option<String> {
    let named = Vec::from_iter(items.by_ref().take(NAMED).map(|it| it.to_string())).join(", ");
    (!named.is_empty()).then(|| match items.count() {
        0 => named,
        more => format!("{named} and {more} more"),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_that_is_spread_over_the_nodes_counts_whole_and_is_reported_once() {
        let (board, address, mut status) =
            (Board::new(50_000), Ipv4Addr::new(198, 18, 0, 9), FunctionStatus::default());
        for _ in 0..SUSTAINED {
            board.set_rates([(address.into(), 20_000)].into(), vec![(address.into(), 20_000); 2]);
        }
        board.add_to(&mut status);
        assert_eq!(board.state().flooded(50_000), [address]);
        assert!(status.troubles[0].contains("(60000 a second)"));
        assert_eq!(board.report(9).rates, [(address.into(), 20_000)]);
    }
}
