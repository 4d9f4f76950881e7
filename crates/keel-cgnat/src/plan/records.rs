//! The NAT's records, as the runtime sees them.

use std::net::IpAddr;

use keel_functions::Flow;
use keel_node::function::{Chooser, Records, Selection};

use super::NodePlan;
use super::filter::{Filter, read};

impl Records for NodePlan {
    fn chooser(&self, selection: &Selection, to_end: bool) -> Option<Chooser<'_>> {
        let filter = Filter::of(selection)?;
        // The rules may forbid a former connection of a flow, though they allow the one that it shows.
        let unjudged = Filter { forbidden: filter.forbidden && !to_end, ..filter.clone() };
        Some(Box::new(move |shard, record| {
            read(record).is_some_and(|flow| {
                to_end && filter.takes_all_of(&flow)
                    || if flow.has_former() { &unjudged } else { &filter }.admits(&self.plan, shard, &flow)
            })
        }))
    }

    fn subscriber_of(&self, record: &[u8]) -> Option<u128> {
        Some(read(record)?.subscriber().to_bits().into())
    }

    fn ends_of(&self, record: &[u8]) -> Option<[IpAddr; 2]> {
        read(record).filter(Flow::is_flow).map(|flow| [flow.inside().ip(), flow.remote().ip()])
    }
}
