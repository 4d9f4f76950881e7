//! What the flows of GRE, ESP and 6in4 need beyond those of UDP.
//!
//! A *tunnel* is known by its protocol and its two addresses. So one subscriber has each external address and far end, from the
//! tunnel's first packet until it has rested, and any other is refused. One that sleeps may be sending into a fault, and keeps its place.
//!
//! A translated tunnel holds a port all the same, one of ICMP's, which is in no packet and in no key. That keeps its subscriber on the
//! address and in the log of port blocks, and a retired address from being released.

use keel_packet::icmp_error::IcmpError;
use keel_packet::{Endpoint, Headers, Protocol};
use keel_state::{Record, Side};

use super::Middlebox;
use crate::flow::{self, Port};
use crate::plan::Translation;
use crate::{DropReason, Flow, Layout, State, mapping};

impl<L: Layout> Middlebox<L> {
    /// The external end for a new `tunnel` that has none yet.
    #[cold]
    #[inline(never)]
    pub(super) fn take_port_for_tunnel(
        &mut self,
        state: &mut State<'_, L>,
        translation: Translation,
        tunnel: Flow<L>,
    ) -> Result<std::net::SocketAddrV4, DropReason> {
        let (nat, subscriber) =
            (self.plan.nat.as_ref().expect("only a NAT has ports"), tunnel.subscriber_name());
        // Taking a port may log its block, so this comes first. Only the port is drawn at random, and not the address.
        let (external, _) = self.chooser.choose(
            nat,
            translation,
            state.shard(),
            state.derived(),
            subscriber,
            Protocol::Icmp,
        )?;
        self.in_place_of_earlier(state, tunnel.with_port(Port::Own(external)), |this, state| {
            this.take_port(state, translation, subscriber, Protocol::Icmp, 1)
        })
    }

    /// Has a new `tunnel` `take` its external end, unless another subscriber has that address and far end.
    pub(super) fn in_place_of_earlier<T>(
        &mut self,
        state: &mut State<'_, L>,
        tunnel: Flow<L>,
        take: impl FnOnce(&mut Self, &mut State<'_, L>) -> Result<T, DropReason>,
    ) -> Result<T, DropReason> {
        let (earlier, address) =
            (mapping::find(state, Side::Outside, &tunnel), *tunnel.as_ipv4().external().ip());
        if is_reflected(&tunnel)
            || earlier.is_some_and(|(_, it)| it.with_inside_port(0).inside() != tunnel.inside())
            || state.derived().has_anothers_tunnels(tunnel.subscriber(), tunnel.protocol(), address)
        {
            return Err(DropReason::TunnelTaken);
        }
        let taken = take(self, state)?;
        // The new tunnel keeps others away from now on. One that its packet has found is left to make way as any flow does.
        if let Some((slot, aside)) = earlier.filter(|(_, it)| it.inside() != tunnel.inside()) {
            state.update(slot, &aside.set_aside());
        }
        Ok(taken)
    }

    /// Whether a packet is of a tunnel that `firewall.pass_protocols` lets pass without a flow.
    pub(super) fn may_pass_untracked(&self, side: Side, headers: &Headers<L::End>) -> bool {
        self.lists_tunnel(side, headers.protocol(), [headers.source, headers.destination])
    }

    /// The same, unless it has a live flow from before that was so.
    pub(super) fn passes_untracked(
        &self,
        state: &mut State<'_, L>,
        side: Side,
        headers: &Headers<L::End>,
    ) -> bool {
        self.may_pass_untracked(side, headers) && {
            let found = state.find(flow::index_for(side), flow::key_for::<L>(side, headers));
            !found.map(|slot| state.get(slot)).is_some_and(|flow| self.is_open_to(state, &flow, side))
        }
    }

    /// Whether an error from `side` quotes such a packet.
    pub(super) fn is_about_untracked(&self, side: Side, error: &IcmpError<L::End>) -> bool {
        self.lists_tunnel(side, error.protocol, [error.quoted_destination, error.quoted_source])
    }

    fn lists_tunnel(&self, side: Side, protocol: Protocol, ends: [L::End; 2]) -> bool {
        let [local, remote] = [side, side.opposite()].map(|side| ends[side as usize].address());
        protocol.is_tunnel() && self.plan.passes_untracked(protocol as u8, local, remote)
    }
}

/// Whether a tunnel's packets would come round as its own answers. None opens.
fn is_reflected<L: Layout>(tunnel: &Flow<L>) -> bool {
    tunnel.is_translated() && tunnel.external().address() == tunnel.remote().address()
}

/// A record in which a `resting` tunnel goes on keeping others from its external address and far end, and which its subscriber's
/// packets no longer find. If its `successor` has those, only the port is left to rest.
pub(super) fn set_aside<L: Layout>(
    state: &mut State<'_, L>,
    resting: &Flow<L>,
    successor: &Flow<L>,
) -> Flow<L> {
    if successor.external().address() == resting.external().address() {
        return resting.set_aside();
    }
    let index = flow::index_for(Side::Inside);
    let mut records = (1..=u16::MAX).map(|port| resting.with_inside_port(port));
    records
        .find(|record| state.find(index, record.key(index)).is_none())
        .expect("it has left fewer addresses")
}
