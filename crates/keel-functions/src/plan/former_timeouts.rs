//! When a flow was last used, for a late RADIUS message. A deadline says that only together with the timeout that set it, and the
//! policy may have had another then. So a policy that has room for sessions also remembers its former timeouts.

use keel_state::ShardTime;

use super::{IdleTimeouts, Plan, SettingsError};
use crate::policy::FormerTimeouts;
use crate::{Flow, Layout, Policy};

/// Sets of timeouts, beside those of the policy just before.
const MOST_REMEMBERED: usize = 16;
/// A shard's earlier owner may have taken a policy so much later than this node did.
const ROLLOUT_MS: i64 = 60_000;
/// A new owner's clock may be a little behind the last one's.
const CLOCK_SLACK_MS: i64 = 2000;

impl FormerTimeouts {
    pub(super) fn compile(&self) -> Result<Vec<IdleTimeouts>, SettingsError> {
        self.values.iter().map(|it| IdleTimeouts::new("former_timeouts", it)).collect()
    }
}

impl Policy {
    /// Whether every subscriber has the timeouts that it has by an `other`.
    fn has_timeouts_of(&self, other: &Self) -> bool {
        let [ours, theirs] = [self, other].map(|policy| {
            let classes = policy.subscribers.classes.iter().filter(|it| !it.timeouts.is_empty());
            classes.map(|it| (it.realm, &it.prefixes, &it.except, &it.timeouts))
        });
        self.timeouts == other.timeouts && ours.eq(theirs)
    }

    /// For the one that follows `old`.
    pub(super) fn remember_timeouts_of(&mut self, old: &Self) {
        self.former_timeouts = FormerTimeouts::default();
        if self.subscribers.max_sessions.is_none() {
            return;
        }
        let mut values = Vec::new();
        if !self.has_timeouts_of(old) {
            let of_classes = old.subscribers.classes.iter().map(|it| it.timeouts.put_over(&old.timeouts));
            for timeouts in of_classes.chain([old.timeouts.clone()]) {
                values.extend((!values.contains(&timeouts)).then_some(timeouts));
            }
        }
        let most = if values.is_empty() { usize::MAX } else { MOST_REMEMBERED };
        let earlier = old.former_timeouts.values.iter().filter(|it| !values.contains(it)).take(most);
        values.extend(Vec::from_iter(earlier.cloned()));
        self.former_timeouts = FormerTimeouts { values, ..old.former_timeouts };
    }

    /// For the one that follows `old` at this time of the calendar. That matters if it is the first with room for sessions.
    pub fn note_first_sessions(&mut self, old: &Self, calendar_ms: u64) {
        if self.subscribers.max_sessions.is_some() && old.subscribers.max_sessions.is_none() {
            self.former_timeouts.known_since_ms = calendar_ms;
        }
    }
}

impl Plan {
    /// Whether every flow has the timeouts that it had by an `earlier` plan, and by any in between.
    pub(crate) fn keeps_timeouts_of(&self, earlier: &Self) -> bool {
        let (old, new) = (earlier.policy(), self.policy());
        new.version <= old.version + 1 && new.has_timeouts_of(old)
    }

    /// For how long no packet has prolonged a flow, at the least. `now` is `calendar_ms`, and the present timeouts have been in force
    /// at least since `changed_ms`.
    pub(crate) fn silent_ms<L: Layout>(
        &self,
        flow: &Flow<L>,
        now: ShardTime,
        [calendar_ms, changed_ms]: [u64; 2],
    ) -> i64 {
        let age_of = |time_ms: u64| (calendar_ms as i64).saturating_sub_unsigned(time_ms);
        let if_set_by = |timeouts: &IdleTimeouts| {
            let if_used_now = now.after(timeouts.of_flow(flow));
            i64::from(if_used_now.millis_since(flow.deadline)) + i64::from(flow.credit_ms())
        };
        let by_present = if_set_by(self.timeouts_of(flow));
        let least_by_former = age_of(changed_ms).saturating_sub(ROLLOUT_MS);
        let by_former = self.former_timeouts.iter().map(if_set_by).filter(|&it| it >= least_by_former);
        let possible = by_former.chain([by_present]).filter(|&it| it >= -CLOCK_SLACK_MS);
        possible.min().unwrap_or(by_present).min(age_of(self.policy().former_timeouts.known_since_ms))
    }
}
