//! The part of a function that a worker runs.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::ops::ControlFlow;

use keel_state::{BurstFunction, DerivedSize, NetworkFunction, Store, Transaction};

use super::plan::Plan;
use crate::admin::ShardFill;

/// A service's record.
pub type RecordOf<S> = <<S as Service>::Function as NetworkFunction>::Record;
/// A transaction on one of its shards.
pub type StateOf<'a, S> =
    Transaction<'a, RecordOf<S>, <<S as Service>::Function as NetworkFunction>::Derived>;

/// Joins a [`NetworkFunction`], which knows nothing of the runtime, to a worker.
pub trait Service: 'static {
    /// What handles the packets.
    type Function: BurstFunction<Parsed: Send, Drop: Send> + Send;
    /// Its settings.
    type Plan: Plan;

    /// One for each worker.
    fn function(plan: &Self::Plan) -> Self::Function;

    /// The derived state of an empty table. The `size` may be that of another version of the policy than the plan's.
    fn derived(plan: &Self::Plan, size: DerivedSize) -> <Self::Function as NetworkFunction>::Derived;

    /// A new version of the policy is in force.
    fn set_plan(function: &mut Self::Function, plan: &Self::Plan);

    /// It must open no flow until it has this version (rule 17).
    fn require_policy(function: &mut Self::Function, version: u64);

    /// No flow may lead to these addresses of the nodes, their routers and etcd.
    fn set_infrastructure(function: &mut Self::Function, addresses: &BTreeSet<IpAddr>);

    /// Called before each of the worker's rounds.
    fn begin_round(_function: &mut Self::Function) {}

    /// What it has counted, by name. The engine counts its drops.
    fn counters(function: &Self::Function) -> Vec<(&'static str, u64)>;

    /// How full a shard is, by the measure with which the function admits flows.
    fn fill(
        _function: &Self::Function,
        store: &Store<RecordOf<Self>, <Self::Function as NetworkFunction>::Derived>,
    ) -> ShardFill {
        ShardFill::new(store.used(), store.usable().records as usize)
    }

    /// A record as commands see it. They get nothing else of its shard, so it may say more than the one that is stored.
    fn listed(
        _function: &Self::Function,
        _store: &Store<RecordOf<Self>, <Self::Function as NetworkFunction>::Derived>,
        record: &RecordOf<Self>,
    ) -> RecordOf<Self> {
        *record
    }

    /// Ends a flow that was listed a moment ago, or with a `judge` what that forbids of it. Returns whether any of it was live.
    fn end(
        function: &mut Self::Function,
        state: &mut StateOf<'_, Self>,
        record: &RecordOf<Self>,
        judge: Option<&Self::Plan>,
    ) -> bool;

    /// A record that has been given to [`end`](Self::end) may be the way in for flows that have opened since the listing. This is
    /// called for each `step` from 0 until it breaks, and any flow that it gives is ended too.
    fn next_flow_of(
        _function: &mut Self::Function,
        _state: &mut StateOf<'_, Self>,
        _record: &RecordOf<Self>,
        _step: usize,
    ) -> ControlFlow<(), Option<RecordOf<Self>>> {
        ControlFlow::Break(())
    }
}
