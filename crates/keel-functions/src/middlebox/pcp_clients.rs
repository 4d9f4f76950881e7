//! What a subscriber has been told by PCP or NAT-PMP: its epoch, and its external address.
//!
//! One record has both. A subscriber that has no ports starts on that address, for NAT-PMP's mappings name only a port. If the address
//! changes all the same, or a mapping is taken away, the epoch begins again, and so its clients map again (RFC 6887, section 8.5).

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use keel_state::{ShardTime, Side, Slot};
use zerocopy::FromZeros;

use super::Middlebox;
use crate::flow::{Class, Typed, contents};
use crate::{Flow, Layout, State, mapping};

/// The record has a permit's class, and this number for a protocol.
const CLIENT: u8 = 4;
/// It counts on this often, long before the shard's clock wraps.
const REVIEW: Duration = Duration::from_secs(60);
/// It stays for so long after a request, and for as long as its subscriber has any flow or port.
const KEPT_MS: u64 = 900_000;

contents! {
    struct Epoch {
        /// Its age at the last request.
        asked_ms: u64,
        /// As of [`REVIEW`] before the deadline.
        age_ms: u64,
        deadline: ShardTime,
        /// Unless it is zero, a forward has been granted as a mapping while the subscriber's forwards had this digest.
        forwards: u32,
        unused: [u32; 5],
    }
}

impl Epoch {
    fn at(self, now: ShardTime) -> Self {
        let deadline = now.after(REVIEW);
        Self { age_ms: self.age_ms + deadline.millis_since(self.deadline).max(0) as u64, deadline, ..self }
    }
}

impl<L: Layout> Flow<L> {
    pub(crate) fn is_pcp_client(&self) -> bool {
        self.class() == Class::Permit && self.protocol_number() == CLIENT
    }
}

fn keys_of<L: Layout>(subscriber: Ipv4Addr, told: Ipv4Addr) -> Flow<L> {
    Flow::aside(Class::Permit, CLIENT, [subscriber, told, subscriber].map(|it| SocketAddrV4::new(it, 0)))
}

/// Begins a subscriber's epoch again, since a mapping of its has ended without its asking.
pub(super) fn forget<L: Layout>(state: &mut State<'_, L>, subscriber: Ipv4Addr) {
    if let Some((slot, _)) = mapping::find(state, Side::Inside, &keys_of(subscriber, Ipv4Addr::UNSPECIFIED)) {
        state.remove(slot);
    }
}

impl<L: Layout> Middlebox<L> {
    /// The epoch for an answer that tells a subscriber an `address`, unless that is unspecified. `None` if there is no room to remember it.
    ///
    /// A mapping that `is_forward` has no record to be taken away, so the epoch then lasts only while the subscriber's forwards stay as they are.
    pub(super) fn epoch_s(
        &self,
        state: &mut State<'_, L>,
        subscriber: Ipv4Addr,
        (address, is_forward): (Ipv4Addr, bool),
    ) -> Option<u32> {
        const NOBODY: Ipv4Addr = Ipv4Addr::UNSPECIFIED;
        // That format has one record for the whole shard.
        let (whose, address) =
            if self.format.runtime < 17 { (NOBODY, NOBODY) } else { (subscriber, address) };
        let found = Typed::<Epoch, L>::find(state, Side::Inside, &keys_of(whose, NOBODY));
        let occupancy = state.derived();
        let has_room = || {
            let (_, records) = occupancy.own_flows_and_records(subscriber.into());
            (records.is_some() || occupancy.pcp_clients() < self.plan.subscribers_per_shard())
                && self.table_has_room(state, subscriber.into(), records.unwrap_or(0))
        };
        if found.is_none() && !has_room() {
            return None;
        }
        let earlier = found.map_or(NOBODY, |(_, it)| *it.as_ipv4().external().ip());
        let told = if address == NOBODY { earlier } else { address };
        let forwards = || self.plan.nat.as_ref().map_or(0, |nat| nat.reserved.digest_for(subscriber));
        let goes_on =
            |it: &Epoch| [NOBODY, told].contains(&earlier) && (it.forwards == 0 || it.forwards == forwards());
        let mut epoch = match found.map(|(_, it)| it.contents()).filter(goes_on) {
            Some(epoch) => epoch.at(state.now()),
            None => Epoch { deadline: state.now().after(REVIEW), ..Epoch::new_zeroed() },
        };
        epoch.asked_ms = epoch.age_ms;
        if is_forward && whose != NOBODY {
            epoch.forwards = forwards();
        }
        state.put(found.map(|(slot, _)| slot), &Typed::new(keys_of(whose, told), epoch))?;
        Some((epoch.age_ms / 1000) as u32)
    }

    /// For such a record, when it is due. It goes when `[pcp]` has, as the leases do.
    pub(super) fn review_pcp_client(&self, state: &mut State<'_, L>, slot: Slot, record: Flow<L>) {
        let epoch = Typed::<Epoch, L>::of(record).contents().at(state.now());
        let is_wanted = self.format.runtime < 17
            || epoch.age_ms.saturating_sub(epoch.asked_ms) < KEPT_MS
            || state.derived().has_subscriber(record.subscriber());
        match is_wanted && self.plan.pcp().is_some() {
            true => state.update(slot, &Typed::new(record, epoch)),
            false => state.remove(slot),
        }
    }
}
