//! What a worker runs.

use std::collections::BTreeSet;
use std::marker::PhantomData;
use std::net::IpAddr;
use std::ops::ControlFlow;
use std::time::{Duration, SystemTime};

use keel_functions::{Flow, Layout, Middlebox, Narrow, Occupancy};
use keel_node::admin::ShardFill;
use keel_node::function::{Plan as _, Service, StateOf};
use keel_state::{Formats, NetworkFunction, Store, Time};

use crate::plan::NodePlan;
use crate::process::calendar_ms;

/// The NAT and the firewall, with records of one layout.
pub struct Nat<L = Narrow>(PhantomData<L>);

impl<L: Layout> Service for Nat<L> {
    type Function = Middlebox<L>;
    type Plan = NodePlan;

    fn function(node: &NodePlan) -> Middlebox<L> {
        let mut function = Middlebox::new(node.plan.clone(), rand::random());
        // The node says so if the cluster writes a later one.
        function.use_format(Formats::RUNTIME.oldest);
        function.remember_drops();
        let changed_ms = node.policy().origin.as_ref().map_or(0, |it| it.at.as_millisecond().max(0) as u64);
        function.set_timeouts_since(changed_ms.min(calendar_ms()));
        function
    }

    fn derived(node: &NodePlan, size: keel_state::DerivedSize) -> Occupancy {
        Occupancy::sized(node.plan.clone(), size)
    }

    fn set_plan(function: &mut Middlebox<L>, node: &NodePlan) {
        function.set_plan(node.for_worker().clone());
    }

    fn require_policy(function: &mut Middlebox<L>, version: u64) {
        function.require_policy(version);
    }

    fn set_infrastructure(function: &mut Middlebox<L>, addresses: &BTreeSet<IpAddr>) {
        function.set_infrastructure(addresses.iter().copied().collect());
    }

    #[inline]
    fn begin_round(function: &mut Middlebox<L>) {
        function.follow_calendar(calendar_ms(), read_both_clocks);
    }

    fn counters(function: &Middlebox<L>) -> Vec<(&'static str, u64)> {
        function.notes().iter().collect()
    }

    fn fill(function: &Middlebox<L>, store: &Store<Flow<L>, Occupancy>) -> ShardFill {
        let (used, occupancy) = (store.used(), store.derived());
        let (taken, room) = occupancy.flow_usage(function.plan(), used.records as usize);
        let events = used.records - taken as u32;
        // A table that is still to grow has less.
        let capacity = (room + events as usize).min(store.usable().records as usize);
        ShardFill { used, capacity, events, log_records: occupancy.log_records() as u32 }
    }

    fn listed(function: &Middlebox<L>, store: &Store<Flow<L>, Occupancy>, flow: &Flow<L>) -> Flow<L> {
        function.listed(store, flow)
    }

    fn end(
        function: &mut Middlebox<L>,
        state: &mut StateOf<'_, Self>,
        flow: &Flow<L>,
        judge: Option<&NodePlan>,
    ) -> bool {
        match judge {
            Some(judge) => function.end_forbidden(state, &judge.plan, flow),
            None => function.end(state, flow),
        }
    }

    fn next_flow_of(
        function: &mut Middlebox<L>,
        state: &mut StateOf<'_, Self>,
        record: &Flow<L>,
        step: usize,
    ) -> ControlFlow<(), Option<Flow<L>>> {
        function.next_flow_of(state, record, step)
    }
}

/// The calendar, and the worker's clock at the same moment. A stall between the two would look like a step of the calendar.
fn read_both_clocks() -> (Duration, Time) {
    loop {
        let (before, calendar, after) = (crate::now(), SystemTime::UNIX_EPOCH.elapsed(), crate::now());
        if after.since(before) < Duration::from_millis(20) {
            return (calendar.unwrap_or_default(), after);
        }
    }
}
