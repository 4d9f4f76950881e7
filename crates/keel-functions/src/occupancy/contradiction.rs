//! Tells a record that cannot stand beside the others from an occupancy that bad memory has changed.

use super::Occupancy;
use crate::{Flow, Layout};

impl Occupancy {
    /// Whether the plan and the `others` leave no room for a `record`, and the occupancy did not say that there was.
    #[cold]
    pub(super) fn has_reason_to_refuse<'a, L: Layout>(
        &self,
        record: &Flow<L>,
        mut others: impl Iterator<Item = &'a Flow<L>>,
    ) -> bool {
        let (subscriber, external) = (record.subscriber(), record.as_ipv4().external());
        if !self.subscribers.has_room() && self.subscribers.get(subscriber).is_none() {
            return self.subscribers.has_counts_for(self.subscriber_limit);
        }
        let (Some(nat), protocol) = (&self.plan.nat, record.protocol_of_port()) else { return true };
        let has_place =
            |(later, &address)| self.place_if_ours(address) == Some(self.founding_addresses() + later);
        if !self.ports.has_layout(nat.first_port, nat.port_block)
            || !self.added.iter().enumerate().all(has_place)
        {
            return false;
        }
        let spot_on = |place| self.ports.spot(place, protocol, external.port());
        let Some(spot) = self.place_if_ours(*external.ip()).and_then(spot_on) else { return true };
        let stands_in_way = |other: &Flow<L>| {
            let theirs = other.as_ipv4().external();
            nat.block_of(theirs) == nat.block_of(external)
                && (other.subscriber() != subscriber
                    || theirs == external && other.protocol_of_port() == protocol)
        };
        !self.ports.free_blocks().is_free(spot.address, spot.block)
            && !self.ports.is_free_for(self.holdings_of(subscriber), protocol, spot)
            && others.any(|other| other.holds_port() && stands_in_way(other))
    }
}
