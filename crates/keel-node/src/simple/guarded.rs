//! Keeps, for a small function, the two rules that the runtime leaves to functions.

use std::collections::BTreeSet;
use std::net::IpAddr;

use keel_packet::ip;
use keel_state::{
    BurstFunction, ClassifiedBy, Exit, Fate, NetworkFunction, Record, ShardId, Side, Slot, Splice, Timeout,
};

use super::function::{Function, State};
use super::plan::SimplePlan;
use crate::function::{Plan, Service};

/// `F`, but it opens no flow by a replaced policy (rule 17), and sees and forwards no packet to or from a node, a router or etcd.
pub(super) struct Guarded<F> {
    pub function: F,
    policy: u64,
    required_policy: u64,
    format: keel_state::Format,
    infrastructure: BTreeSet<IpAddr>,
    /// That of the packet which has just passed.
    splice: Option<Splice>,
    dropped_for_policy: u64,
    dropped_for_infrastructure: u64,
}

impl<F: Function> Guarded<F> {
    /// Gives the function a turn, and keeps what it emits from the infrastructure.
    pub fn transact<T>(
        &mut self,
        state: &mut State<'_, F>,
        run: impl FnOnce(&mut F, &mut State<'_, F>) -> T,
    ) -> T {
        let result = run(&mut self.function, state);
        let dropped =
            state.drop_emitted(|exit, packet| exit != Exit::Report && self.is_infrastructure(packet));
        self.dropped_for_infrastructure += dropped as u64;
        result
    }

    fn is_infrastructure(&self, packet: &[u8]) -> bool {
        ip::addresses(packet)
            .is_ok_and(|(from, to)| self.infrastructure.contains(&from) || self.infrastructure.contains(&to))
    }
}

impl<F: Function> Service for Guarded<F> {
    type Function = Self;
    type Plan = SimplePlan<F>;

    fn function(plan: &Self::Plan) -> Self {
        Self {
            function: plan.function(),
            policy: plan.policy().version,
            required_policy: 0,
            format: plan.formats().oldest,
            infrastructure: BTreeSet::new(),
            splice: None,
            dropped_for_policy: 0,
            dropped_for_infrastructure: 0,
        }
    }

    fn derived(_: &Self::Plan, _: keel_state::DerivedSize) -> F::Derived {
        F::Derived::default()
    }

    fn set_plan(guarded: &mut Self, plan: &Self::Plan) {
        guarded.function.update(plan.function());
        // That may have replaced it with one that has never been told.
        guarded.function.use_format(guarded.format);
        guarded.policy = plan.policy().version;
    }

    fn require_policy(guarded: &mut Self, version: u64) {
        guarded.required_policy = version.max(guarded.required_policy);
    }

    fn set_infrastructure(guarded: &mut Self, addresses: &BTreeSet<IpAddr>) {
        guarded.infrastructure.clone_from(addresses);
    }

    fn counters(guarded: &Self) -> Vec<(&'static str, u64)> {
        let drops = [
            ("drop_old_policy", guarded.dropped_for_policy),
            ("drop_infrastructure", guarded.dropped_for_infrastructure),
        ];
        guarded.function.counters().into_iter().chain(drops).collect()
    }

    fn end(_: &mut Self, state: &mut State<'_, F>, listed: &F::Record, judge: Option<&Self::Plan>) -> bool {
        // The key may have gone to another flow since it was listed.
        let found = state.find(0, listed.key(0));
        let doomed =
            found.filter(|&slot| judge.is_none_or(|plan| F::forbids(&plan.settings, &state.get(slot))));
        doomed.map(|slot| state.remove(slot)).is_some()
    }
}

/// Passes these methods on to the function.
macro_rules! pass_on {
    ($(fn $name:ident(&self $(, $argument:ident: $kind:ty)*) $(-> $result:ty)?;)*) => {$(
        #[inline]
        fn $name(&self $(, $argument: $kind)*) $(-> $result)? {
            self.function.$name($($argument),*)
        }
    )*};
}

#[deny(clippy::missing_trait_methods, reason = "the function's own would be ignored")]
impl<F: Function> NetworkFunction for Guarded<F> {
    type Record = F::Record;
    type Derived = F::Derived;
    type Parsed = F::Parsed;
    type Drop = F::Drop;

    fn process(
        &mut self,
        state: &mut State<'_, F>,
        parsed: &F::Parsed,
        found: Option<Slot>,
        packet: &mut [u8],
    ) -> Result<Fate, F::Drop> {
        if self.is_infrastructure(packet) {
            self.dropped_for_infrastructure += 1;
        } else if self.policy < self.required_policy
            && (found.is_none()
                || [Side::Inside, Side::Outside]
                    .into_iter()
                    .any(|side| self.function.opens_flow(side, packet)))
        {
            self.dropped_for_policy += 1;
        } else {
            let fate =
                self.transact(state, |function, state| function.process(state, parsed, found, packet))?;
            let splice = self.function.take_splice().filter(|_| fate != Fate::Taken);
            let spliced = splice.map(|it| it.applied_to(packet));
            if fate == Fate::Taken || !self.is_infrastructure(spliced.as_deref().unwrap_or(packet)) {
                self.splice = splice;
                return Ok(fate);
            }
            self.dropped_for_infrastructure += 1;
        }
        Ok(Fate::Taken)
    }

    #[inline]
    fn take_splice(&mut self) -> Option<Splice> {
        self.splice.take()
    }

    /// The guard takes packets too, and counts them together with what it has kept the function from emitting.
    fn consumed(&self) -> Option<u64> {
        None
    }

    fn expire(&mut self, state: &mut State<'_, F>, slot: Slot) {
        self.transact(state, |function, state| function.expire(state, slot));
    }

    fn give_way(&mut self, state: &mut State<'_, F>, slot: Slot) {
        self.transact(state, |function, state| function.give_way(state, slot));
    }

    fn use_format(&mut self, format: keel_state::Format) {
        self.format = format;
        self.function.use_format(format);
    }

    fn note_refused(&mut self, side: Side, packet: &[u8]) {
        self.function.note_refused(side, packet);
    }

    fn begin_owning(&mut self, shard: ShardId) {
        self.function.begin_owning(shard);
    }

    pass_on! {
        fn steer(&self, side: Side, packet: &[u8]) -> Result<ShardId, F::Drop>;
        fn classify(&self, side: Side, packet: &[u8]) -> Result<ClassifiedBy<F>, F::Drop>;
        fn opens_flow(&self, side: Side, packet: &[u8]) -> bool;
        fn subscriber_of(&self, side: Side, packet: &[u8]) -> Option<u64>;
        fn origin_of_new_flow(&self, parsed: &F::Parsed) -> Option<Side>;
        fn idle_timeout(&self, record: &F::Record) -> Option<Timeout>;
        fn longest_idle_timeout(&self) -> Option<Timeout>;
        fn fixed_lifetime(&self, record: &F::Record) -> Option<std::time::Duration>;
        fn is_hit_by(&self, record: &F::Record, cut: &keel_state::Cut) -> bool;
        fn unanswered_since(&self, record: &F::Record) -> Option<(Side, keel_state::ShardTime)>;
        fn may_sleep(&self, record: &F::Record) -> bool;
        fn frees_room_at(&self, derived: &F::Derived, record: &F::Record) -> Option<keel_state::ShardTime>;
        fn is_short_of_room(&self, derived: &F::Derived, records: usize) -> bool;
        fn rescheduled(&self, record: &F::Record, deadline: keel_state::ShardTime, is_asleep: bool) -> F::Record;
        fn outlasts_upgrade(&self, store: &keel_state::Store<F::Record, F::Derived>, record: &F::Record, format: keel_state::Format) -> bool;
        fn outlives_expiry(&self, record: &F::Record) -> bool;
    }
}

/// A fast path of the function's own is never taken, since it would pass the guard.
impl<F: Function> BurstFunction for Guarded<F> {}
