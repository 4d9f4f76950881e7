//! What may become of each packet, by the manual. The judge keeps a list of flows of its own, made of what it saw pass.

mod asked;
mod limits;
mod log;
mod ports;
mod sleep;

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use keel_functions::{AddressRange, DropReason, Filtering, Forward, Gateway, Protocol, Realm};
use keel_state::Side::{self, Inside, Outside};

use crate::packet::{Packet, Segment, Step, embedded, is_tunnel};
use crate::terms::{Ends, Terms, has_port, is_among};

/// The packet as it left, or the counter that rose.
pub type Fate = Result<Packet, DropReason>;

/// Some things depend on the very second in which a port is freed, or on whether a replaced connection may still live.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Answer {
    No,
    Maybe,
    Yes,
}

impl From<bool> for Answer {
    fn from(is_so: bool) -> Self {
        if is_so { Self::Yes } else { Self::No }
    }
}

/// How a flow came by its external end.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Port {
    Untranslated,
    Own,
    Shared(Filtering),
    Forwarded,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum State {
    Unanswered,
    Answered,
    /// As all are that are not TCP.
    Open,
    Closing,
    Closed,
}

/// Times are in seconds.
#[derive(Clone, Debug)]
pub struct Flow {
    pub ends: Ends,
    pub external: SocketAddr,
    pub port: Port,
    pub subscriber: String,
    pub opener: Side,
    /// Whose quota it is in. The call of an FTP server is in its subscriber's.
    payer: Side,
    /// When its subscriber last sent on it.
    used_at: f64,
    /// The one of NAT64 that its subscriber last used.
    pub prefix: Option<Ipv6Addr>,
    pub state: State,
    pub connection: u32,
    /// Whether it is a connection whose FINs have both been acknowledged.
    is_finished: bool,
    /// What becomes of it is a matter of TCP's finer points, which other tests have. The story ends it.
    pub is_unclear: bool,
    /// Its SYN may wait, and it has had no event in the flow log. That is due with the answer.
    awaits_event: bool,
    deadline: f64,
    /// Until then it may have a connection that may live, besides an open one of its own (dev/tcp.md).
    former_until: f64,
    /// Once it has ended: until when its port surely rests, and by when that is surely free of it.
    pub rest: Option<[f64; 2]>,
    sleep: Option<sleep::Sleep>,
}

/// Who a packet from outside is for, if it opens a flow.
struct Invitation {
    ends: Ends,
    port: Port,
    holds: Answer,
}

/// By question: how often the judge knew the one right answer, and how often it would have taken either.
pub type Tally = BTreeMap<&'static str, [usize; 2]>;

pub struct Judge {
    pub tally: Tally,
    pub terms: Terms,
    /// Whether the cluster is in the newest format.
    is_upgraded: bool,
    now: f64,
    /// The live ones, and those whose ports may still rest.
    pub flows: Vec<Flow>,
    /// Those that have just ended here, but may go on with an earlier connection (dev/tcp.md). The story ends them.
    pub may_go_on: Vec<Ends>,
    /// The external addresses, until they are released.
    pub addresses: BTreeSet<IpAddr>,
    /// Those that have been.
    released: BTreeSet<IpAddr>,
    /// Those that have been removed, and by when each has surely given up its port.
    former_forwards: Vec<(Forward, f64)>,
    /// Those of them that were a former customer's.
    inherited_forwards: Vec<(Forward, f64)>,
    /// The address on which each subscriber was last given a port, since the pools last changed.
    paired: BTreeMap<String, IpAddr>,
    /// The subscriber of each flow that has opened from inside since the story last waited.
    openers: Vec<String>,
    log: log::Log,
    fault: Option<sleep::Fault>,
    pub occasions: BTreeSet<String>,
}

impl Judge {
    pub fn new(terms: Terms, is_upgraded: bool) -> Self {
        let (flows, may_go_on, former_forwards, paired, openers, log, occasions) = Default::default();
        let addresses = BTreeSet::from_iter(terms.offered());
        Self {
            tally: Tally::new(),
            terms,
            is_upgraded,
            now: 0.0,
            flows,
            may_go_on,
            addresses,
            released: BTreeSet::new(),
            former_forwards,
            inherited_forwards: Vec::new(),
            paired,
            openers,
            log,
            fault: None,
            occasions,
        }
    }

    pub fn live(&self) -> impl Iterator<Item = &Flow> + Clone {
        self.flows.iter().filter(|it| it.rest.is_none())
    }

    /// Whether every port must be free by now.
    pub fn is_empty(&self) -> bool {
        self.flows.is_empty() && self.all_forwards().next().is_none()
    }

    fn find(&self, is_it: impl Fn(&Flow) -> bool) -> Option<usize> {
        self.flows.iter().position(|it| it.rest.is_none() && is_it(it))
    }

    pub fn set_time(&mut self, now: f64) {
        if (now / 10.0).floor() > (self.now / 10.0).floor() {
            self.openers.clear();
        }
        self.now = now;
        while let Some(at) = self.find(|it| it.deadline < now) {
            let Flow { ends, deadline, former_until, .. } = self.flows[at];
            self.may_go_on.extend((deadline < former_until).then_some(ends));
            self.end_at(at, deadline);
            self.let_sleep(at);
        }
        self.flows.retain(|it| it.sleep.is_some() || it.rest.is_none_or(|[_, free]| now < free));
        self.former_forwards.retain(|&(_, free)| now < free);
        self.inherited_forwards.retain(|&(_, free)| now < free);
    }

    /// Nothing becomes of the flows, unless they are judged again (policy.md).
    pub fn apply(&mut self, terms: Terms) {
        let old = std::mem::replace(&mut self.terms, terms);
        self.addresses.extend(self.terms.offered());
        self.addresses.extend(self.released.iter().filter(|&&it| self.terms.is_excluded(it)));
        self.note_new_pools(&old);
        let is_same = self.flows.iter().all(|it| Self::timeout_by(&old, it) == self.timeout(it));
        self.fault.iter_mut().for_each(|it| it.has_same_timeouts &= is_same);
    }

    /// Ends the flows that the policy would not let open, and those of subscribers that it has `moved`, and returns how many.
    pub fn rejudge(&mut self, moved: &[String]) -> usize {
        let is_allowed = |flow: &Flow| self.is_allowed(flow) && !moved.contains(&flow.subscriber);
        let forbidden = self.live().chain(self.sleepers()).filter(|it| !is_allowed(it));
        let forbidden = Vec::from_iter(forbidden.map(|it| it.ends));
        let may_go_on = self.live().filter(|it| {
            (self.now < it.former_until || self.may_have_sleeping_former(it))
                && !is_allowed(it)
                && is_allowed(&Flow { opener: it.opener.opposite(), ..(*it).clone() })
        });
        self.may_go_on.extend(Vec::from_iter(may_go_on.map(|it| it.ends)));
        self.end(&forbidden);
        forbidden.len()
    }

    /// Whether the policy would let it open.
    fn is_allowed(&self, flow: &Flow) -> bool {
        self.terms.subscriber(&flow.ends).as_ref() == Some(&flow.subscriber)
            && flow.prefix.is_none_or(|it| self.terms.nat64_prefixes().contains(&it))
            && self.terms.allows_far_end(flow.opener, &flow.ends)
            && match (flow.port, flow.opener) {
                _ if flow.is_invitation() => self.terms.lets_server_call(&flow.ends, flow.external),
                (Port::Own, Outside) => {
                    self.terms.class(&flow.ends).gateways.contains(&Gateway::Ftp)
                        && self.terms.accepts(Outside, &flow.ends, Some(flow.external))
                }
                _ => self.may_open_again(flow.opener, flow),
            }
    }

    /// Whether the NAT and the rules let `side` open a flow on the ports of a live one.
    fn may_open_again(&self, side: Side, flow: &Flow) -> bool {
        let invited = Some(flow.external).filter(|_| side == Outside && flow.port != Port::Untranslated);
        (side == Inside || self.invites_again(flow) != Answer::No)
            && self.terms.accepts(side, &flow.ends, invited)
    }

    pub fn end(&mut self, chosen: &[Ends]) {
        self.end_sleepers(chosen);
        while let Some(at) = self.find(|it| chosen.contains(&it.ends)) {
            self.end_at(at, self.now);
        }
    }

    /// An address that is in no pool is released once no port on it is in use or rests, and no sooner (policy.md).
    pub fn release_all_but(&mut self, draining: &[AddressRange]) {
        let offered = self.terms.offered();
        for address in self.addresses.clone().into_iter().filter(|it| !offered.contains(it)) {
            if self.terms.is_excluded(address) {
                assert!(!is_among(draining, address), "{address} is called retired, and is only excluded");
                continue;
            }
            let (is_held, is_kept) =
                (self.holds(|it| it.external.ip() == address), is_among(draining, address));
            let may_be_forwards = self.all_forwards().any(|it| address == *it.external.ip());
            let is_held = if may_be_forwards { is_held.max(Answer::Maybe) } else { is_held };
            assert_ne!(
                is_held,
                Answer::from(!is_kept),
                "whether {address} is held, and whether it was released"
            );
            if !is_kept {
                self.addresses.remove(&address);
                self.released.insert(address);
                self.occasions.insert("release".to_owned());
            }
        }
    }

    /// Whether what subscribers send there comes in again.
    pub fn is_hairpin(&self, remote: SocketAddr) -> bool {
        self.addresses.contains(&remote.ip()) || self.terms.is_public_subscriber(remote).is_some()
    }

    /// A subscriber that is told that a packet can never pass must have no flow for it.
    pub fn check_notice(&self, packet: Packet) {
        let remote = self.terms.far_end(packet.to).1;
        let ends = Ends { protocol: packet.protocol, realm: packet.realm, inside: packet.from, remote };
        assert!(self.live().all(|it| it.ends != ends), "a live flow is reset: {packet:?}");
    }

    /// Judges a packet from inside, or the first half of a hairpin.
    pub fn outbound(&mut self, packet: Packet, fate: Fate, has_woken: bool) {
        let (prefix, remote) = self.terms.far_end(packet.to);
        let ends = Ends { protocol: packet.protocol, realm: packet.realm, inside: packet.from, remote };
        let leaving = |from| Ok(Packet { from, to: remote, realm: None, ..packet });
        if !self.check_waking(&ends, packet, fate, has_woken) {
            return;
        }
        let known = self.find(|it| it.ends == ends);
        if let Some(at) = known {
            if fate.is_ok() {
                self.flows[at].prefix = prefix;
            }
            if self.goes_on(at, Inside, packet, fate, leaving(self.flows[at].external)) {
                return;
            }
        } else if let Some(passes) = self.terms.passes_untracked(Inside, &ends) {
            return assert_eq!(fate.ok(), leaving(ends.inside).ok().filter(|_| passes), "it needs no flow");
        }
        let may_open = packet.is_first()
            && (known.is_some() || self.terms.allows_far_end(Inside, &ends))
            && self.terms.accepts(Inside, &ends, None);
        if let Some(left) = self.verdict(Inside, &ends, may_open.into(), fate) {
            assert_eq!(fate, leaving(left.from), "more than its source has changed");
            let port = self.check_new_port(&ends, left.from, known);
            self.open(Inside, ends, (left.from, port), prefix, packet.segment);
        }
    }

    /// Judges a packet from outside, or the second half of a hairpin.
    pub fn inbound(&mut self, packet: Packet, fate: Fate) {
        let arriving = |ends: Ends, prefix| {
            Ok(Packet { from: embedded(prefix, packet.from), to: ends.inside, realm: ends.realm, ..packet })
        };
        let known = self.find(|it| {
            (it.ends.protocol, it.ends.remote, it.external) == (packet.protocol, packet.from, packet.to)
        });
        let Invitation { ends, port, holds } = match known.map(|at| (at, self.flows[at].clone())) {
            Some((at, flow)) if self.goes_on(at, Outside, packet, fate, arriving(flow.ends, flow.prefix)) => {
                return;
            }
            Some((_, flow)) => {
                // An FTP server's invitation outlasts its port's forward.
                let is_invited = self
                    .ftp_invitation(&packet)
                    .is_some_and(|at| self.flows[at].ends.inside == flow.ends.inside);
                let holds = self.invites_again(&flow).max(is_invited.into());
                Invitation { ends: flow.ends, port: flow.port, holds }
            }
            None => self.invitation(&packet),
        };
        // What is sent to a 1:1 address is translated, even if its far end is bypassed.
        if let Some(passes) = self.terms.passes_untracked(Outside, &ends).filter(|_| packet.to == ends.inside)
        {
            return assert_eq!(fate.ok(), arriving(ends, None).ok().filter(|_| passes), "it needs no flow");
        }
        let may_open = packet.is_first()
            && (known.is_some() || self.terms.allows_far_end(Outside, &ends))
            && self.terms.accepts(Outside, &ends, Some(packet.to).filter(|_| port != Port::Untranslated));
        // An inside port has one flow with each far end (forwards.md).
        let is_clear = match self.live().find(|it| it.ends == ends && known.is_none()) {
            Some(_) if self.ftp_invitation(&packet).is_some() => {
                if self.has_small_table() {
                    Answer::Maybe
                } else {
                    Answer::Yes
                }
            }
            Some(other) if other.state != State::Closed => Answer::No,
            Some(other) if self.now < other.former_until => Answer::Maybe,
            _ => Answer::Yes,
        };
        // An earlier flow between the very same ends is opened again, and the invitation stays.
        let is_earlier = |it: &Flow| (it.ends, it.external) == (ends, packet.to);
        let invitation =
            self.ftp_invitation(&packet).filter(|_| !self.live().chain(self.sleepers()).any(is_earlier));
        let may_open = holds.min(is_clear).min(may_open.into());
        let left = match invitation {
            Some(_) => self.verdict_on_call(&ends, may_open, fate),
            None => self.verdict(Outside, &ends, may_open, fate),
        };
        if let Some(left) = left {
            let prefix = self.terms.far_end(left.from).0;
            assert_eq!(fate, arriving(ends, prefix), "it has reached the wrong end");
            let kept = known
                .map(|at| &self.flows[at])
                .filter(|it| it.state == State::Open || self.now < it.former_until)
                .and_then(|it| it.prefix);
            let is_offered = |it| kept == Some(it) || self.terms.nat64_prefixes().contains(&it);
            assert!(
                prefix.is_none_or(is_offered),
                "a new flow comes by a NAT64 prefix that has been removed"
            );
            let has_slept = self.sleepers().any(|it| (it.ends, it.external) == (ends, packet.to));
            let request = self.request_with_no_port_to_share(&packet).filter(|_| !has_slept);
            self.flows.retain(|it| {
                request.as_ref().is_none_or(|request| it.rest.is_some() || it.ends != request.ends)
            });
            let opener = if request.is_some() { Inside } else { Outside };
            self.open(opener, ends, (packet.to, port), prefix, packet.segment);
            invitation.inspect(|&at| self.take_invitation(at));
        }
    }

    fn count(&mut self, question: &'static str, is_open: bool) {
        self.tally.entry(question).or_default()[usize::from(is_open)] += 1;
    }

    /// Returns the packet that left, if it has opened a flow.
    fn verdict(&mut self, side: Side, ends: &Ends, may_open: Answer, fate: Fate) -> Option<Packet> {
        let is_open = may_open == Answer::Maybe || may_open == Answer::Yes && fate.is_err();
        self.count(if side == Inside { "may a subscriber open it" } else { "may a caller open it" }, is_open);
        match fate {
            Ok(_) => {
                assert!(may_open != Answer::No, "a forbidden flow has opened from {side:?}: {ends:?}");
                self.check_is_within_limits(side, ends);
            }
            Err(reason) => {
                let is_right = may_open != Answer::Yes || self.may_refuse(side, ends, reason);
                assert!(is_right, "a flow from {side:?} is refused as {reason:?}: {ends:?}");
                self.occasions.insert(format!("{reason:?}"));
            }
        }
        self.openers.extend(self.terms.subscriber(ends).filter(|_| side == Inside && fate.is_ok()));
        fate.ok()
    }

    /// Judges a packet on the ports of a live flow, unless it begins a new connection. Returns whether it has.
    fn goes_on(&mut self, at: usize, side: Side, packet: Packet, fate: Fate, expected: Fate) -> bool {
        let flow = &self.flows[at];
        let state = match packet.segment {
            None => Some(State::Open),
            // Without the firewall TCP's windows are not enforced, so even a SYN that may open nothing passes as a segment of the flow.
            Some(Segment { step: Step::Syn, .. })
                if !self.terms.settings.firewall.enabled && !self.may_open_again(side, flow) =>
            {
                None
            }
            Some(Segment { step: Step::Syn, .. })
                if flow.state != State::Unanswered || flow.opener == side =>
            {
                return false;
            }
            // A port that connects to itself opens from both sides at once.
            Some(_) if flow.external == flow.ends.remote => None,
            Some(it) if it.connection != flow.connection || it.is_clients != (flow.opener == side) => None,
            Some(it) => match (flow.state, it.step) {
                (State::Unanswered, Step::SynAck) => Some(State::Answered),
                (State::Unanswered, Step::Refusal) if !flow.is_unclear => Some(State::Closed),
                (State::Answered | State::Open, Step::Ack) => Some(State::Open),
                (State::Open, Step::Fin) | (State::Closing, Step::FinAck) => Some(State::Closing),
                (State::Open, Step::Reset) | (State::Closing, Step::LastAck) => Some(State::Closed),
                _ => None,
            },
        };
        // It is the SYN-ACK that replaces a connection, and that needs the room.
        let lacks_room = |reason| flow.is_unclear && self.may_refuse(flow.payer, &flow.ends, reason);
        let Some(state) = state.filter(|_| !fate.is_err_and(lacks_room)) else {
            self.flows[at].is_unclear = true;
            assert!(fate.is_err() || fate == expected, "a live flow has changed its ends: {fate:?}");
            return true;
        };
        assert!(fate == expected, "a live flow is cut or changed: {fate:?} for {flow:?}");
        let mut flow = Flow { state, is_unclear: flow.is_unclear && state != State::Open, ..flow.clone() };
        flow.is_finished = packet.segment.is_some_and(|it| it.step == Step::LastAck);
        if state == State::Answered {
            self.expect_awaited_event(&mut flow);
        }
        if side == Inside || !self.is_query(&flow) {
            flow.deadline = self.now + self.timeout(&flow);
        }
        if side == Inside {
            flow.used_at = self.now;
        }
        if packet.segment.is_some_and(|it| it.step == Step::Reset && !it.is_clients) {
            flow.former_until = flow.former_until.max(flow.deadline);
        }
        self.flows[at] = flow;
        true
    }

    fn open(
        &mut self,
        opener: Side,
        ends: Ends,
        (external, port): (SocketAddr, Port),
        prefix: Option<Ipv6Addr>,
        segment: Option<Segment>,
    ) {
        self.end_sleepers(&[ends]);
        let (mut former_until, mut is_unclear, mut may_wait) = (0.0, false, false);
        if let Some(at) = self.find(|it| it.ends == ends) {
            let old = &self.flows[at];
            self.occasions.insert(format!("{:?} connection replaced from {opener:?}", old.state));
            if old.external == external {
                // The SYN is a packet of the old connection's flow, and may prolong that.
                let deadline = old.deadline.max(self.now + self.timeout(old));
                former_until = old.former_until.max(if old.state == State::Open { deadline } else { 0.0 });
                is_unclear = self.now < former_until || opener == Outside && old.state == State::Closed;
            } else {
                // It may be the answer that ends the old one (forwards.md).
                may_wait = opener == Outside && (self.now < old.former_until || old.state == State::Open);
            }
            self.end_at(at, self.now);
        }
        let kind = match ends.realm {
            Some(Realm::Numbered(_)) => "realm",
            Some(Realm::Softwire(_)) => "DS-Lite",
            None if ends.is_nat64() => "NAT64",
            None if ends.inside.is_ipv6() => "IPv6",
            None => "IPv4",
        };
        let how = if is_tunnel(ends.protocol) { "tunnel".to_owned() } else { format!("{port:?}") };
        self.occasions.insert(format!("{kind} {how} from {opener:?}"));
        let mut flow = Flow {
            ends,
            external,
            port,
            subscriber: self.terms.subscriber(&ends).unwrap(),
            opener,
            payer: opener,
            used_at: self.now,
            prefix,
            state: if segment.is_some() { State::Unanswered } else { State::Open },
            connection: segment.map_or(0, |it| it.connection),
            is_finished: false,
            is_unclear: is_unclear || may_wait,
            awaits_event: may_wait && self.terms.class(&ends).logs_flows,
            deadline: 0.0,
            former_until,
            rest: None,
            sleep: None,
        };
        flow.deadline = self.now + self.timeout(&flow);
        self.note_port_in_use(&flow);
        self.expect_in_log(&flow);
        self.flows.push(flow);
    }

    /// Whether only its subscriber prolongs it (limits.md).
    fn is_query(&self, Flow { ends, opener, .. }: &Flow) -> bool {
        let is_to_query_port = || {
            has_port(&self.terms.class(ends).timeouts.query_ports, ends.remote.port())
                || ends.remote.port() == 69 && self.terms.has_tftp()
        };
        *opener == Inside
            && (ends.protocol == Protocol::Icmp || ends.protocol == Protocol::Udp && is_to_query_port())
    }

    fn timeout(&self, flow: &Flow) -> f64 {
        Self::timeout_by(&self.terms, flow)
    }

    fn timeout_by(terms: &Terms, flow: &Flow) -> f64 {
        let timeouts = &terms.class(&flow.ends).timeouts;
        match flow.ends.protocol {
            Protocol::Tcp if matches!(flow.state, State::Open | State::Closing) => timeouts.tcp_s,
            Protocol::Tcp => timeouts.tcp_transitory_s,
            Protocol::Icmp => timeouts.icmp_s,
            Protocol::Udp => {
                let port =
                    if flow.opener == Inside { flow.ends.remote.port() } else { flow.ends.inside.port() };
                let usual = if port == 53 { timeouts.dns_s.min(timeouts.udp_s) } else { timeouts.udp_s };
                let own = timeouts.udp_by_port.iter().find(|it| has_port(&it.destination_ports, port));
                own.map_or(usual, |it| it.idle_s)
            }
            _ => timeouts.udp_s,
        }
    }
}
