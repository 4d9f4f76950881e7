//! When a flow that the policy allows may be refused all the same, and when it must be (limits.md).

use std::collections::BTreeSet;

use keel_functions::{DropReason, Protocol};
use keel_state::Side::{self, Inside, Outside};

use super::ports::block_of;
use super::{Judge, Port, State};
use crate::draft::SMALL_TABLE;
use crate::packet::is_tunnel;
use crate::terms::Ends;

/// A prefix's rate and its resting blocks go on counting through a change of its length.
fn counts_as(earlier: &str, subscriber: &str) -> bool {
    earlier.split('/').next() == subscriber.split('/').next()
}

impl Judge {
    /// How many of a subscriber's flows `side` has opened: those that are live, and the closed connections.
    fn counts(&self, subscriber: &str, side: Side, but: Option<&Ends>) -> [usize; 2] {
        let own =
            self.live().filter(|it| it.subscriber == subscriber && it.payer == side && Some(&it.ends) != but);
        [false, true]
            .map(|is_closed| own.clone().filter(|it| (it.state == State::Closed) == is_closed).count())
    }

    /// `keel explain` must count as the judge does.
    pub fn check_room(&self, room: &keel_functions::Room) {
        if self.live().all(|it| !it.is_unclear && it.state != State::Closing) {
            let [[live, closed], inbound] =
                [Inside, Outside].map(|side| self.counts(&room.subscriber, side, None));
            let counted = [room.flows, room.closed, room.inbound].map(|it| it as usize);
            assert_eq!(counted, [live, closed, inbound.iter().sum()], "the counts of {}", room.subscriber);
        }
    }

    pub(super) fn check_is_within_limits(&self, side: Side, ends: &Ends) {
        if self.live().any(|it| it.ends == *ends) {
            return;
        }
        let (class, subscriber) = (self.terms.class(ends), self.terms.subscriber(ends).unwrap());
        let [live, closed] = self.counts(&subscriber, side, Some(ends));
        assert!(live < class.flow_limit, "a flow has opened beyond `flow_limit`");
        assert!(
            ends.protocol != Protocol::Tcp || closed < class.closed_limit,
            "a flow has opened beyond `closed_limit`"
        );
    }

    pub(super) fn may_refuse(&self, side: Side, ends: &Ends, reason: DropReason) -> bool {
        let (class, subscriber) = (self.terms.class(ends), self.terms.subscriber(ends).unwrap());
        let [live, closed] = self.counts(&subscriber, side, None);
        match (reason, side) {
            (DropReason::PoolFull, Inside) => self.may_wait_for_port(ends),
            (DropReason::Quota, Inside) => {
                live >= class.flow_limit
                    || class.block_limit.is_some_and(|it| self.most_blocks_of(&subscriber) >= it)
            }
            (DropReason::Quota, Outside) => {
                let ports = class.block_limit.map(|it| it * usize::from(crate::draft::PORT_BLOCK));
                live + self.counts(&subscriber, Inside, None)[0] >= class.flow_limit / 2
                    || ports.is_some_and(|it| live + closed >= it / 2)
            }
            (DropReason::ClosedQuota, _) => ends.protocol == Protocol::Tcp && closed >= class.closed_limit,
            (DropReason::RateLimit, Inside) => {
                self.openers.iter().filter(|it| counts_as(it, &subscriber)).count() >= class.new_flows_per_s
            }
            (DropReason::TableFull, _) | (DropReason::InboundShare, Outside) => self.has_small_table(),
            (DropReason::BacklogFull, _) => self.log.is_switching,
            (DropReason::TunnelTaken, _) => self.may_be_taken(ends),
            _ => false,
        }
    }

    pub(super) fn has_small_table(&self) -> bool {
        self.terms.settings.flows.max == SMALL_TABLE
    }

    pub(super) fn most_blocks_of(&self, subscriber: &str) -> usize {
        let flows = self
            .flows
            .iter()
            .filter(|it| counts_as(&it.subscriber, subscriber) && it.port != Port::Untranslated);
        let (tunnels, others): (Vec<_>, Vec<_>) = flows.partition(|it| is_tunnel(it.ends.protocol));
        let forwards = self.all_forwards().filter(|it| it.inside.ip().to_string() == subscriber);
        let ports = others.iter().map(|it| it.external).chain(forwards.map(|it| it.external.into()));
        BTreeSet::from_iter(ports.map(block_of)).len() + tunnels.len()
    }
}
