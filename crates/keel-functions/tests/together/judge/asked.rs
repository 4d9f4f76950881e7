//! Ports that a subscriber asks for in so many words (gateways.md, pcp.md).

use std::net::{SocketAddr, SocketAddrV4};

use keel_functions::{DropReason, Forward, Gateway, Protocol};
use keel_state::Side::Inside;

use super::ports::{FORWARD_LATE_S, block_of};
use super::{Answer, Fate, Flow, Judge, Port, State};
use crate::draft::FIRST_PORT;
use crate::packet::{Packet, Segment, Step};
use crate::terms::Ends;

impl Flow {
    /// Whether it is the one that lets an FTP server call.
    pub fn is_invitation(&self) -> bool {
        self.ends.protocol == Protocol::Tcp && self.ends.remote.port() == 0
    }
}

impl Judge {
    fn may_lack_room(&self, ends: &Ends) -> bool {
        use DropReason::*;
        [Quota, ClosedQuota, RateLimit, TableFull, BacklogFull, PoolFull]
            .into_iter()
            .any(|it| self.may_refuse(Inside, ends, it))
    }

    /// A new `control` connection has named its subscriber's `port`. The server has been told of an `external` end instead, or not.
    pub fn ftp_command(&mut self, control: &Flow, port: u16, external: Option<SocketAddr>, has_woken: bool) {
        let mut ends = control.ends;
        ends.inside.set_port(port);
        ends.remote.set_port(0);
        let is_served = self.terms.class(&ends).gateways.contains(&Gateway::Ftp)
            && control.port != Port::Untranslated
            && self.terms.translates(&ends)
            && self.terms.class(&ends).translates;
        let Some(external) = external else {
            let drawn = self.addresses.iter().map(|&it| (it, FIRST_PORT).into());
            let mut externals = drawn.chain(
                self.terms.forward_at(Inside, ends.protocol, ends.inside).map(|it| it.external.into()),
            );
            let may_be_barred = externals.any(|it| !self.terms.lets_server_call(&ends, it));
            return assert!(!is_served || may_be_barred || self.may_lack_room(&ends), "it is not edited");
        };
        assert!(is_served && self.terms.lets_server_call(&ends, external), "it is edited");
        let packet = Packet {
            protocol: ends.protocol,
            realm: ends.realm,
            from: ends.inside,
            to: ends.remote,
            segment: None,
        };
        self.check_waking(&ends, packet, Ok(packet), has_woken);
        self.occasions.insert("FTP opens a port".to_owned());
        if let Some(at) = self.find(|it| it.ends == ends) {
            assert_eq!(external, self.flows[at].external);
            self.flows[at].deadline = self.flows[at].deadline.max(self.now + self.timeout(&self.flows[at]));
            return;
        }
        // It may have the port of the last transfer, if that is over.
        let last = Ends { remote: (ends.remote.ip(), 20).into(), ..ends };
        self.flows.retain(|it| {
            (it.ends, it.external, it.port) != (last, external, Port::Own)
                || it.rest.is_none() && it.state != State::Closed
                || it.sleep.is_some()
        });
        self.check_is_within_limits(Inside, &ends);
        self.openers.push(control.subscriber.clone());
        let (port, syn) = (
            self.check_new_port(&ends, external, None),
            Segment { step: Step::Syn, connection: 0, is_clients: true },
        );
        self.open(Inside, ends, (external, port), control.prefix, Some(syn));
    }

    /// The live invitation that a packet from outside follows.
    pub(super) fn ftp_invitation(&self, packet: &Packet) -> Option<usize> {
        self.find(|it| {
            it.is_invitation()
                && (it.ends.protocol, it.ends.remote.ip(), it.external)
                    == (packet.protocol, packet.from.ip(), packet.to)
                && packet.is_first()
                && self.terms.class(&it.ends).gateways.contains(&Gateway::Ftp)
        })
    }

    /// As [`verdict`](Self::verdict), for the call that follows one. It needs no room.
    pub(super) fn verdict_on_call(&self, ends: &Ends, may_open: Answer, fate: Fate) -> Option<Packet> {
        let is_logs = fate == Err(DropReason::BacklogFull)
            || fate == Err(DropReason::TableFull) && self.terms.class(ends).logs_flows;
        let is_excused = is_logs && self.may_refuse(Inside, ends, fate.unwrap_err());
        assert!(
            is_excused || may_open != Answer::from(fate.is_err()),
            "a server's call gets {fate:?}: {ends:?}"
        );
        fate.ok()
    }

    /// The flow that has just opened takes the place of the invitation `at`. If its SYN may wait, that is so only at the answer.
    pub(super) fn take_invitation(&mut self, at: usize) {
        self.occasions.insert("an FTP server calls".to_owned());
        let call = self.flows.last_mut().unwrap();
        call.payer = Inside;
        match call.is_unclear {
            true => self.flows[at].is_unclear = true,
            false => drop(self.flows.remove(at)),
        }
    }

    /// The flow from the port that a packet is for to port 69 of its source.
    fn tftp_request(&self, packet: &Packet) -> Option<&Flow> {
        self.live().find(|it| {
            (it.ends.protocol, it.opener, it.external) == (Protocol::Udp, Inside, packet.to)
                && (packet.protocol, it.ends.remote) == (Protocol::Udp, (packet.from.ip(), 69).into())
                && self.terms.class(&it.ends).gateways.contains(&Gateway::Tftp)
        })
    }

    /// The same, if it is older than the gateway or has lost its forward. The server's answer then takes its place.
    pub(super) fn request_with_no_port_to_share(&self, packet: &Packet) -> Option<Flow> {
        self.tftp_request(packet).filter(|it| self.invites_again(it) == Answer::No).cloned()
    }

    /// Whether that has had a request within the last minute.
    pub(super) fn has_asked_tftp_server(&self, packet: &Packet) -> Answer {
        match self
            .tftp_request(packet)
            .map(|it| (self.now - it.used_at, it.deadline - it.used_at - self.timeout(it)))
        {
            // Its timeout has changed since, or its server has prolonged it while the gateway was off.
            Some((_, shift)) if shift.abs() > 0.001 => Answer::Maybe,
            Some((..58.0, _)) => Answer::Yes,
            Some((..62.0, _)) => Answer::Maybe,
            _ => Answer::No,
        }
    }

    /// The inside one of `ends` has asked PCP for a mapping. Returns whether it now has a lease.
    pub fn lease(&mut self, ends: &Ends, granted: Option<Forward>) -> bool {
        let subscriber = self.terms.subscriber(ends).filter(|_| self.terms.class(ends).translates);
        let fixed = self.terms.forward_at(Inside, ends.protocol, ends.inside);
        let Some(forward) = granted else {
            assert!(
                subscriber.is_none() || fixed.is_some() || self.may_lack_room(ends),
                "a mapping is refused"
            );
            return false;
        };
        let (subscriber, external) =
            (subscriber.expect("a stranger has a mapping"), SocketAddr::from(forward.external));
        if let Some(fixed) = fixed {
            assert_eq!(forward.external, fixed.external);
            return false;
        }
        assert!(self.may_be_put_on(ends, external.ip()), "a mapping on the wrong address: {forward}");
        let is_taken = self.holds(|it| {
            (it.ends.protocol, it.external) == (ends.protocol, external)
                && !(it.port == Port::Forwarded && it.ends.is_of(&forward))
                || block_of(it.external) == block_of(external) && it.subscriber != subscriber
        });
        assert!(is_taken != Answer::Yes, "a mapping has a port that is taken: {forward}");
        assert!(
            !self.is_laid_out_for_others(ends, block_of(external)),
            "a mapping is in another's range: {forward}"
        );
        self.occasions.insert("a lease".to_owned());
        self.openers.push(subscriber.clone());
        self.paired.insert(subscriber, external.ip());
        self.terms.forwards.push(forward);
        true
    }

    /// A `lease` has ended, and its port's rest begins about now.
    pub fn end_lease(&mut self, lease: Forward) {
        self.terms.forwards.retain(|it| *it != lease);
        self.former_forwards.push((lease, self.now + self.terms.settings.nat.port_rest_s + FORWARD_LATE_S));
    }

    /// PEER has been answered with an external end or a result code. It does what a packet of the flow would, but shortens nothing.
    pub fn peer(&mut self, ends: Ends, answer: Result<SocketAddrV4, Option<u8>>, has_woken: bool) {
        use DropReason::*;
        let reasons: &[DropReason] = match answer {
            Err(Some(8)) => &[PoolFull, TableFull, BacklogFull],
            Err(Some(10)) => &[Quota, ClosedQuota, RateLimit],
            _ => &[Rule],
        };
        let known = self.live().chain(self.sleepers()).find(|it| it.ends == ends).cloned();
        let payers = [Inside, known.as_ref().map_or(Inside, |it| it.payer)];
        let reason =
            reasons.iter().find(|&&it| payers.iter().any(|&payer| self.may_refuse(payer, &ends, it)));
        let as_packet = |segment: Segment| {
            let segment = (ends.protocol == Protocol::Tcp).then_some(segment);
            let packet =
                Packet { protocol: ends.protocol, realm: None, from: ends.inside, to: ends.remote, segment };
            (
                packet,
                answer
                    .map(|it| Packet { from: it.into(), ..packet })
                    .map_err(|_| *reason.unwrap_or(&reasons[0])),
            )
        };
        if let Some(flow) = known {
            let (packet, fate) = as_packet(Segment {
                step: Step::Ack,
                connection: flow.connection,
                is_clients: flow.opener == Inside,
            });
            if has_woken || flow.rest.is_none() {
                self.occasions
                    .insert(if has_woken { "PEER wakes a flow" } else { "PEER prolongs a flow" }.to_owned());
                self.outbound(packet, fate, has_woken);
                let at = self.find(|it| it.ends == ends).unwrap();
                return self.flows[at].deadline = self.flows[at].deadline.max(flow.deadline);
            } else if !self.check_waking(&ends, packet, fate, false) {
                return;
            }
        }
        let (packet, fate) = as_packet(Segment { step: Step::Syn, connection: 0, is_clients: true });
        self.outbound(packet, fate, has_woken);
    }
}
