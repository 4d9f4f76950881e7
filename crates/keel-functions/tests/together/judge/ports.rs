//! Which external end a new flow may have, and who may reach one.

use std::net::{IpAddr, SocketAddr};

use keel_functions::{Filtering, Forward, Protocol};
use keel_state::Side;

use super::{Answer, Flow, Invitation, Judge, Port, State};
use crate::draft::{FIRST_PORT, PORT_BLOCK};
use crate::packet::{Packet, has_ports, is_tunnel};
use crate::terms::{Ends, Terms, is_among};

/// A flow may expire a second late, and so may its rest, and the clock moves in whole seconds.
const LATE_S: f64 = 4.0;
/// The manual does not say how soon a forward that is no longer wanted begins its rest.
pub const FORWARD_LATE_S: f64 = 10.0;

/// The block that the log has for an external end.
pub fn block_of(external: SocketAddr) -> SocketAddr {
    let port = external.port();
    SocketAddr::new(external.ip(), if port < FIRST_PORT { port } else { port - port % PORT_BLOCK })
}

impl Flow {
    /// Whether it has that external end. A tunnel has its address only towards its far end.
    fn has(&self, ends: &Ends, external: SocketAddr) -> bool {
        (self.ends.protocol, self.external) == (ends.protocol, external)
            && (!is_tunnel(ends.protocol) || self.ends.remote == ends.remote)
    }
}

impl Judge {
    /// Whether any of the chosen flows is translated, and is live or rests.
    pub(super) fn holds(&self, is_chosen: impl Fn(&Flow) -> bool) -> Answer {
        let chosen = self.flows.iter().filter(|it| it.port != Port::Untranslated && is_chosen(it));
        let holds =
            |it: &Flow| Answer::from(it.rest.is_none_or(|[until, _]| self.now < until)).max(Answer::Maybe);
        chosen.map(holds).max().unwrap_or(Answer::No)
    }

    /// Those of the policy, and those that may have yet to give up their ports.
    pub(super) fn all_forwards(&self) -> impl Iterator<Item = &Forward> {
        self.terms.forwards.iter().chain(self.former_forwards.iter().map(|(it, _)| it))
    }

    pub(super) fn end_at(&mut self, at: usize, time: f64) {
        let (flow, nat) = (&self.flows[at], &self.terms.settings.nat);
        let is_last = self.live().filter(|it| it.has(&flow.ends, flow.external)).count() == 1;
        let timeout = self.timeout(flow);
        let is_short =
            flow.ends.protocol == Protocol::Udp && timeout < self.terms.class(&flow.ends).timeouts.udp_s;
        let rest = if is_short { nat.port_rest_s.min(timeout) } else { nat.port_rest_s };
        let least = if is_last && nat.resting_limit.is_none() { rest } else { 0.0 };
        let most = match flow.port {
            Port::Own => rest + LATE_S,
            Port::Forwarded => nat.port_rest_s + FORWARD_LATE_S,
            _ => nat.port_rest_s + LATE_S,
        };
        self.flows[at].rest = Some([time + least - 0.1, time + most]);
    }

    /// A port that is used again has ended its rest.
    pub(super) fn note_port_in_use(&mut self, new: &Flow) {
        let earlier = self.flows.iter_mut().filter(|it| it.has(&new.ends, new.external));
        earlier.flat_map(|it| &mut it.rest).for_each(|[until, _]| *until = 0.0);
    }

    pub(super) fn note_new_pools(&mut self, old: &Terms) {
        let removed = old.forwards.iter().filter(|it| !self.terms.forwards.contains(it));
        let (old, new) = (&old.settings, &self.terms.settings);
        self.former_forwards.extend(removed.map(|&it| (it, self.now + new.nat.port_rest_s + FORWARD_LATE_S)));
        let [was, is] = [old, new].map(|it| {
            let classes = it
                .subscribers
                .classes
                .iter()
                .map(|it| (&it.prefixes, &it.except, &it.pool, &it.deterministic));
            format!(
                "{:?}",
                (
                    &it.nat.pool,
                    &it.nat.pools,
                    &it.nat.exclude,
                    &it.nat.forwards,
                    &it.nat.one_to_one,
                    Vec::from_iter(classes)
                )
            )
        });
        if was != is {
            self.paired.clear();
        }
        if new.nat.resting_limit.is_some() {
            // Their rest may have yet to begin.
            let of_forwards = self.flows.iter_mut().filter(|it| it.port == Port::Forwarded);
            of_forwards.flat_map(|it| &mut it.rest).for_each(|[until, _]| *until = 0.0);
        }
    }

    /// The port of a forward that has been removed is held down from the next customer, even if that is given the same (accounts.md).
    pub fn note_change_of_customer(&mut self, subscriber: &str) {
        let free = self.now + self.terms.settings.nat.port_rest_s + FORWARD_LATE_S;
        let former = self.former_forwards.iter().map(|&(it, _)| it);
        let left =
            former.filter(|it| it.inside.ip().to_string() == subscriber && !self.terms.forwards.contains(it));
        self.inherited_forwards.extend(left.map(|it| (it, free)));
    }

    /// A forward waits while its port is in use, or its block is another subscriber's (forwards.md).
    fn works(&self, forward: &Forward) -> Answer {
        let (external, subscriber) = (SocketAddr::from(forward.external), forward.inside.ip().to_string());
        let is_in_the_way = self.holds(|it| {
            let has_it = (it.ends.protocol, it.external) == (forward.protocol, external)
                && !(it.port == Port::Forwarded && it.ends.is_of(forward))
                || block_of(it.external) == block_of(external) && it.subscriber != subscriber;
            has_it && !(is_tunnel(it.ends.protocol) && it.port == Port::Own)
        });
        // No packet shows which block a tunnel keeps.
        let may_be_tunnels = external.port() >= FIRST_PORT
            && self.flows.iter().any(|it| {
                is_tunnel(it.ends.protocol)
                    && it.external.ip() == external.ip()
                    && it.subscriber != subscriber
            });
        let may_be_forwards = self
            .former_forwards
            .iter()
            .any(|(it, _)| it != forward && block_of(it.external.into()) == block_of(external))
            || self.inherited_forwards.iter().any(|(it, _)| it == forward);
        match is_in_the_way {
            Answer::Yes => Answer::No,
            Answer::No if !may_be_tunnels && !may_be_forwards => Answer::Yes,
            _ => Answer::Maybe,
        }
    }

    /// For a packet that has no flow.
    pub(super) fn invitation(&self, packet: &Packet) -> Invitation {
        let ends = Ends { protocol: packet.protocol, realm: None, inside: packet.to, remote: packet.from };
        if let Some(&Flow { ends: its, port, .. }) = self.ftp_invitation(packet).map(|at| &self.flows[at]) {
            return Invitation { ends: Ends { remote: packet.from, ..its }, port, holds: Answer::Yes };
        }
        let mut on_port = self.live().filter(|it| has_ports(packet.protocol) && it.has(&ends, packet.to));
        if let Some(&Flow { ends: its, port: port @ Port::Shared(filtering), .. }) = on_port.clone().next() {
            let holds = match filtering {
                Filtering::AddressAndPortDependent => self.has_asked_tftp_server(packet),
                Filtering::AddressDependent => {
                    on_port.any(|it| it.ends.remote.ip() == packet.from.ip()).into()
                }
                Filtering::EndpointIndependent => Answer::Yes,
            };
            return Invitation { ends: Ends { remote: packet.from, ..its }, port, holds };
        }
        if let Some(Flow { ends: its, port, .. }) = self.request_with_no_port_to_share(packet) {
            let holds = self.has_asked_tftp_server(packet);
            return Invitation { ends: Ends { remote: packet.from, ..its }, port, holds };
        }
        match self.terms.forward_at(Side::Outside, packet.protocol, packet.to) {
            Some(it) => Invitation {
                ends: Ends { inside: it.inside.into(), ..ends },
                port: Port::Forwarded,
                holds: self.works(&it),
            },
            None => Invitation { ends, port: Port::Untranslated, holds: Answer::Yes },
        }
    }

    /// Whether the NAT lets the far end of a live flow open another on its ports.
    pub(super) fn invites_again(&self, flow: &Flow) -> Answer {
        match flow.port {
            Port::Untranslated | Port::Shared(_) => Answer::Yes,
            Port::Own => Answer::No,
            Port::Forwarded => {
                let forward = self.terms.forward_at(Side::Outside, flow.ends.protocol, flow.external);
                forward.is_some_and(|it| flow.ends.is_of(&it)).into()
            }
        }
    }

    /// Whether a subscriber may be given a new port on an `address` (classes.md, forwards.md, and "The pool" in policy.md).
    pub(super) fn may_be_put_on(&self, ends: &Ends, address: IpAddr) -> bool {
        let (nat, subscriber) = (&self.terms.settings.nat, self.terms.subscriber(ends).unwrap());
        let is_own = |it: &&Forward| it.inside.ip().to_string() == subscriber;
        if let Some(fixed) = self.terms.place_of(ends).map(|it| it.0).or(self.terms.whole_address(ends)) {
            return address == fixed;
        } else if self.terms.is_given_whole(address) {
            return false;
        } else if let Some(forward) = nat.forwards.iter().find(is_own) {
            return address == *forward.external.ip();
        }
        let is_there = |it: &Flow, address| it.subscriber == subscriber && it.external.ip() == address;
        if let Some(&paired) = self
            .paired
            .get(&subscriber)
            .filter(|&&at| self.live().any(|it| is_there(it, at) && it.port != Port::Forwarded))
        {
            return address == paired;
        }
        let may_stay = self.holds(|it| is_there(it, address)) != Answer::No
            || self.all_forwards().filter(is_own).any(|it| address == *it.external.ip());
        !is_among(&nat.exclude, address)
            && (is_among(&self.terms.class(ends).pool, address)
                || may_stay && !self.terms.offered().contains(&address))
    }

    /// Checks the `external` end that a subscriber's new flow has left from. That may have replaced a live one, which is `known`.
    pub(super) fn check_new_port(&mut self, ends: &Ends, external: SocketAddr, known: Option<usize>) -> Port {
        if let Some(old) = known.map(|at| &self.flows[at])
            && (old.state == State::Open || self.now < old.former_until && old.external == external)
        {
            assert_eq!(external, old.external, "a connection that may live has lost its translation");
            return old.port;
        }
        if !self.terms.translates(ends) {
            assert_eq!(external, ends.inside, "it is translated");
            return Port::Untranslated;
        }
        let forwards = self.terms.forwards.clone();
        if let Some(forward) = self.forward_from(ends) {
            let works = self.works(&forward);
            if external == forward.external.into() && works != Answer::No {
                return Port::Forwarded;
            }
            assert!(works != Answer::Yes, "a flow does not leave from its forward: {forward}");
        }
        let sharing = self.terms.sharing(ends, self.is_upgraded);
        let is_mapping =
            |it: &Flow| it.ends.endpoint() == ends.endpoint() && matches!(it.port, Port::Shared(_));
        if let Some(other) = self.live().find(|it| sharing.is_some() && is_mapping(it)) {
            assert_eq!(external, other.external, "the mapping depends on the far end");
            return other.port;
        }

        let (port, subscriber) =
            (sharing.map_or(Port::Own, Port::Shared), self.terms.subscriber(ends).unwrap());
        assert!(
            self.may_be_put_on(ends, external.ip()),
            "a port on the wrong address: {external} for {subscriber}"
        );
        self.give_back_closed_port(ends, external);
        let is_its_own =
            |it: &Flow| (it.port == port || is_tunnel(ends.protocol)) && (it.ends == *ends || is_mapping(it));
        let is_taken = self.holds(|it| it.has(ends, external) && !is_its_own(it));
        assert!(is_taken != Answer::Yes, "a port is given out that is in use or rests: {external}");
        assert!(!self.terms.is_given_whole(external.ip()), "a port of 1:1 NAT is drawn: {external}");
        if !is_tunnel(ends.protocol) {
            let block = block_of(external);
            self.check_place(ends, block);
            let is_for_forwards = external.port() < FIRST_PORT
                || forwards.iter().any(|it| block_of(it.external.into()) == block);
            assert!(!is_for_forwards, "a port is given out that is for forwards: {external}");
            let is_anothers = self.holds(|it| block_of(it.external) == block && it.subscriber != subscriber);
            assert!(
                is_anothers != Answer::Yes,
                "a port is given out in another subscriber's block: {external}"
            );
        }
        self.paired.insert(subscriber, external.ip());
        port
    }

    /// A subscriber that can get no further block may have the port of its own finished connection at once (notices.md).
    fn give_back_closed_port(&mut self, ends: &Ends, external: SocketAddr) {
        let subscriber = self.terms.subscriber(ends).unwrap();
        if self.terms.class(ends).block_limit.is_none_or(|it| self.most_blocks_of(&subscriber) < it) {
            return;
        }
        let mut others =
            Vec::from_iter(self.flows.iter_mut().filter(|it| it.has(ends, external) && it.ends != *ends));
        // A later flow of a shared port may have ended before it.
        others.sort_by_key(|it| it.rest.is_none());
        let last = others.pop().filter(|it| it.is_finished && it.subscriber == subscriber);
        if let Some(flow) = last.filter(|it| !matches!(it.port, Port::Forwarded))
            && others.iter().all(|it| it.rest.is_some())
        {
            flow.rest = Some([0.0, self.now + LATE_S]);
            self.occasions.insert("a closed connection's port is used again".to_owned());
        }
    }

    fn forward_from(&self, ends: &Ends) -> Option<Forward> {
        self.terms.forward_at(Side::Inside, ends.protocol, ends.inside).filter(|it| ends.is_of(it))
    }

    /// Whether it is of 1:1 NAT, and its port may not be free for it yet.
    pub(super) fn may_wait_for_port(&self, ends: &Ends) -> bool {
        self.terms
            .whole_address(ends)
            .and(self.forward_from(ends))
            .is_some_and(|it| self.works(&it) != Answer::Yes)
    }

    /// Whether a layout gives any port of a block to another than this subscriber, or only some of them to it.
    pub(super) fn is_laid_out_for_others(&self, ends: &Ends, block: SocketAddr) -> bool {
        let [first, last] = [block.port(), block.port().saturating_add(PORT_BLOCK - 1)];
        self.terms.places().into_iter().any(|(_, address, ports)| {
            let is_its_own = ports.contains(&first) && ports.contains(&last);
            let is_its_own = is_its_own && self.terms.place_of(ends) == Some((address, ports.clone()));
            address == block.ip() && *ports.start() <= last && first <= *ports.end() && !is_its_own
        })
    }

    /// A new port's `block` must be in its subscriber's own range while that has one that is free, and never in another's.
    fn check_place(&mut self, ends: &Ends, block: SocketAddr) {
        assert!(!self.is_laid_out_for_others(ends, block), "a port is given out of another's range: {block}");
        let Some((address, ports)) = self.terms.place_of(ends) else { return };
        let is_within = ports.contains(&block.port());
        self.occasions.insert(if is_within { "a port in its range" } else { "overflow" }.to_owned());
        let is_free = |own: SocketAddr| {
            let may_be_in = |it: &Flow| block_of(it.external) == own || it.external == (address, 0).into();
            self.holds(may_be_in) == Answer::No
                && self.all_forwards().all(|it| block_of(it.external.into()) != own)
        };
        let mut own = ports.map(|port| block_of((address, port).into()));
        assert!(
            is_within || !own.any(|it| !self.is_laid_out_for_others(ends, it) && is_free(it)),
            "it overflows though its range has room: {block}"
        );
    }

    /// Whether a tunnel may have met another's, or its own address (tunnels.md).
    pub(super) fn may_be_taken(&self, ends: &Ends) -> bool {
        is_tunnel(ends.protocol)
            && self.addresses.iter().filter(|&&it| self.may_be_put_on(ends, it)).any(|&address| {
                address == ends.remote.ip()
                    || self.holds(|it| {
                        let has_address = (it.ends.protocol, it.external.ip()) == (ends.protocol, address);
                        it.has(ends, (address, 0).into()) && it.ends != *ends
                            || has_address
                                && it.port == Port::Forwarded
                                && it.ends.endpoint() != ends.endpoint()
                    }) != Answer::No
            })
    }
}
