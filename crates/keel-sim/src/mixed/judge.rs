//! Follows each letter through every owner that judges it and every gate that releases it.

use std::net::SocketAddrV4;
use std::time::Duration;

use etherparse::Icmpv4Type;
use etherparse::icmpv4::{DestUnreachableHeader, TimeExceededCode};
use keel_functions::{DropReason, Flow, Forward, Plan, Protocol};
use keel_state::{Member, ShardTime, Side};

use super::copies::{self, Subject};
use super::ends::{ANYONE, Ends, Moment};
use super::letter::{IP_HEADER, Letter, Piece, TRANSPORT_HEADER, id_of, lacks_payload, mark_of, quoting_id};
use super::resets::reset_in;
use super::segment::Kind;
use super::{Mixed, Use, clat, is_hairpinned, is_subscriber};
use crate::limits::{inbound_has_its_share, is_query, may_withhold_refresh};
use crate::parked::Approved;
use crate::scene::Scene;
use crate::setup::{ICMP_SOURCE, MTU};
use crate::spy::{Decision, Deed};
use crate::traffic::PacketId;
use crate::{Promise, Situation, Verdict, broken};

/// How far apart a datagram's fragments may be (RFC 6146, section 3.4).
const REASSEMBLY_MS: i32 = 2000;

/// A letter's way. A hairpin adds a leg, and so does an error about that leg.
pub struct Journey {
    legs: Vec<Leg>,
    /// The pieces that have been looped. Each is steered again by every worker that it comes to.
    looped: Vec<Vec<u8>>,
    /// How many pieces it was sent in, and who kept each that is waiting, and when.
    pieces: usize,
    kept: Vec<(Member, ShardTime)>,
    parked: Option<Approved>,
}

struct Leg {
    from: Side,
    letter: Letter,
    /// Nothing may leave that is longer.
    largest_piece: usize,
    judged: Option<(Moment, Decision)>,
    left: Option<Left>,
}

/// What has been released of a leg.
struct Left {
    identification: u16,
    /// As it leaves, if its first piece has.
    letter: Option<Letter>,
    /// Where the last piece ended, and how much payload is still missing.
    end: usize,
    missing: usize,
}

impl Journey {
    pub fn new(from: Side, letter: Letter, pieces: usize, largest_piece: usize) -> Self {
        let legs = vec![Leg::new(from, letter, largest_piece)];
        Self { legs, looped: Vec::new(), pieces, kept: Vec::new(), parked: None }
    }

    /// An owner that gets every piece in time must not keep the last. Those of a hairpin are not counted.
    fn note_kept(&mut self, owner: Member, time: ShardTime) -> Verdict {
        let Leg { letter, judged: None, .. } = &self.legs[0] else { return Ok(()) };
        self.kept.push((owner, time));
        let first = self.kept[0].1;
        let is_in_time = |&(it, time): &(Member, ShardTime)| {
            it == owner && (0..=REASSEMBLY_MS).contains(&time.millis_since(first))
        };
        match self.kept.len() == self.pieces && self.kept.iter().all(is_in_time) {
            true => broken(Promise::Survival, format!("node {} did not put {letter:?} together", owner.node)),
            false => Ok(()),
        }
    }

    /// Whether the first owner released all of it, or else the error that any router would have sent.
    pub fn is_answered(&self) -> bool {
        let leg @ Leg { judged, left, .. } = &self.legs[0];
        judged.is_some_and(|(_, it)| it.verdict.err() == leg.obstacle())
            && left.as_ref().is_some_and(|left| left.missing == 0)
            && self.parked.is_none()
    }

    #[cfg(test)]
    pub fn first_verdict(&self) -> Option<Result<(), DropReason>> {
        self.legs[0].judged.map(|(_, decision)| decision.verdict)
    }

    /// A letter of which only some pieces were released.
    pub fn torn(&self) -> Option<&Letter> {
        let is_torn = |leg: &&Leg| leg.left.as_ref().is_some_and(|left| left.missing > 0);
        self.legs.iter().find(is_torn).map(|leg| &leg.letter)
    }
}

impl Leg {
    fn new(from: Side, letter: Letter, largest_piece: usize) -> Self {
        Self { from, letter, largest_piece, judged: None, left: None }
    }

    /// Why no router could forward it.
    fn obstacle(&self) -> Option<DropReason> {
        let Letter { ttl, len, dont_fragment, ref error, .. } = self.letter;
        let is_too_big = len > MTU && dont_fragment && error.is_none();
        (ttl <= 1).then_some(DropReason::TtlExpired).or(is_too_big.then_some(DropReason::TooBig))
    }

    /// What may leave and by which side, given the ends that the NAT chose.
    fn due(
        &self,
        Decision { verdict, headers_len, .. }: Decision,
        ends: (SocketAddrV4, SocketAddrV4),
    ) -> Option<(Side, Letter)> {
        let (letter, router) = (&self.letter, (self.from == Side::Inside).then_some(ICMP_SOURCE));
        let complaint = match verdict {
            Ok(()) => {
                let mut letter = Letter { ttl: letter.ttl - 1, ..letter.clone() };
                match self.from {
                    Side::Inside => letter.source = ends.0,
                    Side::Outside => letter.destination = ends.1,
                }
                return Some((self.from.opposite(), letter));
            }
            Err(_) if letter.error.is_some() => return None,
            Err(DropReason::TtlExpired) => {
                letter.answered_by(Icmpv4Type::TimeExceeded(TimeExceededCode::TtlExceededInTransit), router)
            }
            Err(DropReason::TooBig) => letter
                .refused(DestUnreachableHeader::FragmentationNeeded { next_hop_mtu: MTU as u16 }, router),
            Err(reason) if is_lack_of_room(reason) && self.from == Side::Inside => {
                letter.refused(DestUnreachableHeader::Host, router)
            }
            Err(_) => return None,
        };
        Some((self.from, headers_len.into_iter().fold(complaint, Letter::quoting)))
    }
}

/// No connection of this traffic ever closes, so `ClosedQuota` is never right.
fn is_lack_of_room(reason: DropReason) -> bool {
    use DropReason::*;
    matches!(reason, BacklogFull | PoolFull | Quota | SubscribersFull | TableFull | TunnelTaken)
}

/// The record that holds a forward's port has its external end as its remote one too.
fn has_port_of_removed_forward(flow: &Flow, records: &[Flow], listed: &[Vec<Forward>]) -> bool {
    let forward = Forward::new(flow.protocol(), flow.external(), flow.inside());
    let holds_it = |it: &Flow| {
        !it.is_flow()
            && !it.is_resting()
            && (it.protocol(), it.inside()) == (forward.protocol, forward.inside)
            && [it.external(), it.remote()] == [forward.external; 2]
    };
    records.iter().any(holds_it) && !listed.iter().any(|it| it.contains(&forward))
}

impl Mixed {
    pub fn witness(&mut self, deed: Deed, scene: &mut Scene<'_>) -> Verdict {
        match deed {
            Deed::Decided(decision, records) => self.witness_decision(decision, &records, scene),
            Deed::Kept(id, time) => self.journeys[usize::from(id)].note_kept(scene.member, time),
            // No host forges an address of the pool or of a subscriber, so this has come from a gate.
            Deed::Steered(Side::Outside, bytes)
                if Piece::parse(&bytes).is_some_and(|piece| is_hairpinned(&piece.header.source.into())) =>
            {
                let looped = &mut self.journeys[usize::from(id_of(&bytes))].looped;
                if looped.contains(&bytes) {
                    return Ok(());
                }
                looped.push(bytes.clone());
                self.release(Side::Outside, &bytes, true, scene)
            }
            _ => Ok(()),
        }
    }

    /// Promise 2: what the released packets have shown to be live or invited is let through, by any owner.
    fn witness_decision(&mut self, decision: Decision, records: &[Flow], scene: &mut Scene<'_>) -> Verdict {
        let Decision { shard, verdict, .. } = decision;
        let (owner, era) = (scene.member, scene.adopted[&shard].losses);
        self.decisions += 1;
        let now = Moment {
            owner,
            shard,
            era,
            number: self.decisions,
            at: scene.now,
            jumped: scene.timeline.jumped(),
        };
        let legs = &mut self.journeys[usize::from(decision.id)].legs;
        let leg = legs.last_mut().expect("there is always one");
        if leg.judged.replace((now, decision)).is_some() {
            return broken(Promise::FailClosed, format!("{:?} was judged twice", leg.letter));
        }
        if (leg.from, verdict) == (Side::Inside, Err(DropReason::NoFlow)) {
            self.resets.allow_for(&leg.letter, now);
        }
        let (local, remote) = leg.letter.local_and_remote(leg.from);
        let is_datagram = leg.letter.error.is_none();
        let (is_tcp, is_opener) = (leg.letter.is_tcp(), leg.letter.is_opener());
        let (ports, is_knock) =
            (&mut self.ports[usize::from(is_tcp)], is_opener && leg.from == Side::Outside);
        let (live, handshake) = ports.live_flow(leg.from, local, remote, &now).unzip();
        let (inviter, is_shared) = ports.inviter(local, remote, &now).filter(|_| is_knock).unzip();
        let may_open = is_shared == Some(true) || is_opener && leg.from == Side::Inside;
        let kind = leg.letter.segment.filter(|_| is_datagram).map(|segment| segment.kind);
        let is_forged = matches!(kind, Some(Kind::Forged(_)));
        let is_its_flow = |it: &Flow| {
            it.is_flow()
                && (it.protocol() == Protocol::Tcp, it.external(), it.remote()) == (is_tcp, local, remote)
        };
        if leg.from == Side::Outside && records.iter().any(|it| is_its_flow(it) && is_query(it)) {
            leg.judged = Some((now, Decision { is_withheld: true, ..decision }));
        }
        let is_right = match verdict {
            // Not even an ICMP error may answer it.
            Ok(()) | Err(DropReason::TtlExpired | DropReason::TooBig) if is_forged => false,
            Ok(())
                if decision.is_withheld
                    && !(leg.from == Side::Outside
                        && (is_tcp && is_opener
                            || records.iter().any(|it| {
                                is_its_flow(it) && may_withhold_refresh(records, it, scene.plan)
                            }))) =>
            {
                false
            }
            Ok(()) => {
                leg.obstacle().is_none() && (is_opener || ports.may_let_in(None, [local, remote], &now))
            }
            Err(reason) if Some(reason) == leg.obstacle() => true,
            // Its state may be out of date, and dropping is all that it is entitled to do.
            Err(_) if scene.is_deposed(shard) => true,
            Err(DropReason::NoFlow | DropReason::Rule) => live.is_none() && !may_open,
            // That subscriber was not translated when this one learnt its address, and is now.
            Err(DropReason::BetweenSubscribers | DropReason::SpoofedSource) => {
                live.is_none() && is_subscriber(remote.ip())
            }
            Err(DropReason::OutOfWindow) => {
                kind.is_some_and(|kind| !handshake.unwrap_or_default().admits(leg.from, kind, may_open))
            }
            // Whose share that was depends on the owner's version of the policy.
            Err(DropReason::InboundShare) if ports.forwarded.contains_key(&local) => {
                live.is_none() && is_knock
            }
            Err(DropReason::InboundShare) => {
                let protocol = if is_tcp { Protocol::Tcp } else { Protocol::Udp };
                live.is_none()
                    && is_knock
                    && inbound_has_its_share(
                        records,
                        protocol,
                        [local, remote],
                        scene.plan,
                        scene.usable(shard),
                        |subscriber| ports.features.most_open(subscriber).filtering,
                    )
            }
            Err(DropReason::TunnelTaken) if remote.port() != 0 => false,
            Err(reason) => live.is_none() && is_lack_of_room(reason),
        };
        if !is_right {
            let what = format!("node {} judged {:?} {verdict:?}", owner.node, leg.letter);
            return broken(
                Promise::Survival,
                format!("{what}, given the flow {live:?} and the inviter {inviter:?}"),
            );
        }
        let is_new = |it: &&Flow| {
            let end = if leg.from == Side::Inside { it.inside() } else { it.external() };
            it.is_flow()
                && (it.protocol() == Protocol::Tcp, end, it.remote()) == (is_tcp, local, remote)
                && (it.opener(), it.packets()) == (leg.from, 1)
        };
        if let Some(flow) = records.iter().find(is_new).filter(|_| verdict.is_ok() && is_opener)
            && has_port_of_removed_forward(flow, records, &self.forwards)
        {
            return broken(
                Promise::FailClosed,
                format!("{:?} opened a flow on the port of a removed forward", leg.letter),
            );
        }
        if verdict.is_ok() && is_opener && leg.from == Side::Inside {
            ports.note_invitation(local, remote, &now);
        }
        let is_inherited = |last: Option<Moment>| last.is_some_and(|last| last.owner != owner);
        let is_kept_out = is_knock && verdict == Err(DropReason::NoFlow);
        for (situation, is_reached) in [
            (Situation::InvitedAfterTakeover, verdict.is_ok() && live.is_none() && is_inherited(inviter)),
            (Situation::KeptOutAfterTakeover, is_kept_out && is_inherited(ports.live_port(local, &now))),
            (
                Situation::IcmpErrorForwardedAfterTakeover,
                verdict.is_ok() && !is_datagram && is_inherited(live),
            ),
            (
                Situation::TcpInvitedAfterTakeover,
                is_tcp && verdict.is_ok() && live.is_none() && is_inherited(inviter),
            ),
            (
                Situation::IcmpErrorAboutTcpForwardedAfterTakeover,
                is_tcp && verdict.is_ok() && !is_datagram && is_inherited(live),
            ),
            (
                Situation::TcpDataPassedAfterTakeover,
                matches!(kind, Some(Kind::Data(_))) && verdict.is_ok() && is_inherited(live),
            ),
            (
                Situation::ForgedFragmentsDroppedAfterTakeover,
                is_forged && leg.largest_piece < leg.letter.len.min(MTU) && is_inherited(live),
            ),
            (Situation::BacklogFull, verdict == Err(DropReason::BacklogFull)),
            (Situation::InboundShareReached, verdict == Err(DropReason::InboundShare)),
        ] {
            scene.coverage.add(situation, is_reached.into());
        }
        Ok(())
    }

    /// A packet that leaves by `side`, out of the envelope that it must have there.
    fn opened(&self, side: Side, bytes: &[u8]) -> Result<Vec<u8>, crate::Violation> {
        match self.realms.filter(|_| side == Side::Inside).map(|realms| realms.open(bytes)) {
            Some(Some(contents)) => Ok(contents),
            Some(None) => {
                broken(Promise::Survival, format!("a packet left in a wrong envelope: {bytes:02x?}"))
                    .map(|()| Vec::new())
            }
            None => Ok(bytes.to_vec()),
        }
    }

    /// A gate has released the headers of a parked packet.
    pub fn approve(&mut self, side: Side, headers: &[u8], scene: &mut Scene<'_>) -> Verdict {
        let headers = &self.opened(side, headers)?;
        let is_its =
            |it: &Journey| it.legs[0].judged.is_some_and(|(_, it)| it.mark == Some(mark_of(headers)));
        let by_mark = || self.journeys.iter().rposition(is_its).map(|id| id as PacketId);
        let Some(id) =
            (if side == Side::Outside && lacks_payload(headers) { by_mark() } else { Some(id_of(headers)) })
        else {
            return broken(
                Promise::FailClosed,
                format!("headers that no owner wrote were released: {headers:02x?}"),
            );
        };
        let leg = &self.journeys[usize::from(id)].legs[0];
        let judged_at = leg.judged.map_or(0, |(moment, _)| moment.at);
        let approved = Approved::new(side, headers, &leg.letter.build(id), judged_at);
        self.release(side, &approved.bytes, false, scene)?;
        self.journeys[usize::from(id)].parked = Some(approved);
        Ok(())
    }

    /// A packet goes to the wire, from its owner or from where it was parked.
    pub fn leave(&mut self, side: Side, bytes: &[u8], scene: &mut Scene<'_>) -> Verdict {
        let bytes = &self.opened(side, bytes)?;
        let seen = if self.is_nat64 { clat::as_nat44(side, bytes) } else { Some(bytes.to_vec()) };
        let has_id = seen.is_none_or(|it| reset_in(&it).is_none());
        let journey = self.journeys.get_mut(usize::from(id_of(bytes))).filter(|_| has_id);
        let Some(approved) = journey.and_then(|it| it.parked.take()) else {
            return self.release(side, bytes, false, scene);
        };
        scene.coverage.reach(Situation::ParkedAmongMixedTraffic);
        approved.leave(side, bytes, scene)
    }

    /// A gate has let a packet go to the wire, or round again.
    fn release(&mut self, side: Side, bytes: &[u8], is_looped: bool, scene: &mut Scene<'_>) -> Verdict {
        let (node, mtu) = (scene.member.node, self.longest_piece(usize::MAX));
        let wrong = |promise, how: &str| broken(promise, format!("node {node} released {how}: {bytes:02x?}"));
        let seen = if self.is_nat64 { clat::as_nat44(side, bytes) } else { Some(bytes.to_vec()) };
        let Some(bytes) = seen.as_deref() else { return wrong(Promise::Survival, "a mistranslated packet") };
        if let Some(reset) = reset_in(bytes).filter(|_| side == Side::Inside) {
            return self.resets.release(&reset, scene);
        }
        let id = id_of(bytes);
        let (Some(piece), Some(Journey { legs, .. })) =
            (Piece::parse(bytes), self.journeys.get_mut(usize::from(id)))
        else {
            return wrong(Promise::Survival, "a damaged packet");
        };
        let Some(number) = legs.iter().rposition(|leg| leg.judged.is_some()) else {
            return wrong(Promise::FailClosed, "a packet that was never judged whole");
        };
        // An error that Keel makes of a hairpin's second half quotes the identification that the first half left with. NAT64 keeps none.
        let first =
            legs[0].left.as_ref().filter(|_| number > 0 && legs[0].letter.error.is_none() && !self.is_nat64);
        let quoted_id = first.map_or(id, |left| left.identification);
        let leg = &mut legs[number];
        let (moment, decision) = leg.judged.expect("it was just found");
        scene.note_release(moment.shard);
        if scene.heard_at < moment.at || moment.owner != scene.member {
            return wrong(
                Promise::OutputCommit,
                "a packet with no word from another node since it was judged",
            );
        }
        if !is_looped && scene.now - moment.at > scene.timeline.longest_hold() {
            return wrong(Promise::FailClosed, "a packet after holding it for too long");
        }

        // A gate that is full may drop the first piece, and then the ports of the rest are not known.
        let address = |octets: [u8; 4]| SocketAddrV4::new(octets.into(), 0);
        let earlier = leg.left.as_ref().and_then(|left| left.letter.as_ref());
        let ends = earlier.map(|letter| (letter.source, letter.destination)).or(piece.ends());
        let addresses = (address(piece.header.source), address(piece.header.destination));
        let Some((due_side, due)) = leg.due(decision, ends.unwrap_or(addresses)) else {
            return wrong(Promise::FailClosed, "a packet that was dropped");
        };
        let whole = quoting_id(&due.build(id), quoted_id);
        let left = leg.left.get_or_insert(Left {
            identification: piece.header.identification,
            letter: ends.map(|_| due.clone()),
            end: 0,
            missing: whole.len() - IP_HEADER,
        });
        let is_right = side == due_side
            && is_looped == (side == Side::Outside && is_hairpinned(due.destination.ip()))
            && bytes.len() <= if decision.verdict.is_ok() { leg.largest_piece } else { MTU }
            && piece.is_part_of(&whole)
            && piece.header.identification == left.identification
            && piece.offset >= left.end.max(if ends.is_some() { 0 } else { TRANSPORT_HEADER });
        if !is_right {
            return wrong(Promise::Survival, &format!("a packet that is no new part of {due:?}"));
        }
        (left.end, left.missing) = (piece.offset + piece.payload.len(), left.missing - piece.payload.len());

        let (from, came, is_whole) = (leg.from, leg.letter.clone(), left.missing == 0);
        let is_hairpin = number > 0 && !is_looped && is_whole;
        let was_split = is_whole && piece.offset > 0;
        for (situation, is_reached) in [
            (Situation::FragmentsMadeUpADatagram, was_split),
            (Situation::Hairpin, is_hairpin && due.error.is_none()),
            (
                Situation::HairpinBetweenNodes,
                is_hairpin && legs[0].judged.is_some_and(|it| it.0.owner.node != node),
            ),
            (Situation::HairpinInFragments, is_hairpin && was_split),
            (Situation::HairpinOfIcmpError, is_hairpin && due.error.is_some()),
            (Situation::IcmpErrorMade, decision.verdict.is_err()),
            (Situation::IcmpErrorMadeAboutTcp, decision.verdict.is_err() && due.is_tcp()),
            (
                Situation::TcpHairpinInFragments,
                is_hairpin && was_split && due.is_tcp() && due.error.is_none(),
            ),
        ] {
            scene.coverage.add(situation, is_reached.into());
        }
        if piece.offset > 0 {
            return Ok(());
        }
        if is_looped {
            let largest_piece =
                legs[number].largest_piece.max(if piece.header.more_fragments { 0 } else { mtu });
            legs.push(Leg::new(Side::Outside, due.clone(), largest_piece));
        }

        let (local, remote) = came.local_and_remote(from);
        let is_tcp = came.is_tcp();
        let ends = match from {
            Side::Inside => Ends { is_tcp, inside: local, external: due.source, remote },
            Side::Outside => Ends { is_tcp, inside: due.destination, external: local, remote },
        };
        let receiver = decision.verdict.is_ok().then_some(ends.inside);
        if from == Side::Outside
            && !self.ports[usize::from(is_tcp)].may_let_in(receiver, [local, remote], &moment)
        {
            return wrong(Promise::FailClosed, &format!("a packet for {came:?}, which nobody had invited"));
        }
        if decision.verdict.is_err() {
            return Ok(());
        }
        let wrote_at = (came.error.is_none() && !decision.is_withheld).then_some(decision.time);
        self.check_output_commit(ends, &moment, wrote_at, scene)?;
        let ports = &mut self.ports[usize::from(is_tcp)];
        ports.check(ends, moment, wrote_at.is_none())?;
        if wrote_at.is_some() {
            ports.note_use(ends, from, came.segment, moment, scene.coverage);
        }
        match block_of(ends, scene.plan) {
            Some(block) => {
                let (address, at_ms) = (*ends.inside.ip(), scene.timeline.calendar_ms(moment.at));
                let subscriber = self.name_for(address);
                self.log.note_use(
                    block.external,
                    Use { subscriber, at_ms, shard: moment.shard, era: moment.era },
                );
            }
            None => scene.coverage.reach(Situation::Bypassed),
        }
        Ok(())
    }

    /// Promise 1: two nodes have had the flow as the packet left it, and the records that give it its port.
    fn check_output_commit(
        &mut self,
        ends: Ends,
        &Moment { shard, .. }: &Moment,
        wrote_at: Option<ShardTime>,
        scene: &Scene<'_>,
    ) -> Verdict {
        // An error does not keep its flow alive, so a backup may have had that and lost it without being seen to.
        if wrote_at.is_none() && !copies::is_still_live(shard, ends, scene) {
            return Ok(());
        }
        let ports = &self.ports[usize::from(ends.is_tcp)];
        let timeout = Duration::from_nanos(ports.idle);
        let mut needed = vec![(Subject::Flow(ends), wrote_at.map(|time| time.after(timeout)))];
        if let Some(block) = block_of(ends, scene.plan).filter(|_| copies::has_complete_backup(shard, scene))
        {
            needed.push((Subject::Port(block), None));
            needed.extend(
                ports
                    .features
                    .strictest(*ends.inside.ip())
                    .shares_ports
                    .then_some((Subject::port_of(ends), None)),
            );
        }
        match needed
            .into_iter()
            .find(|&(subject, deadline)| !self.copies.are_two(shard, subject, deadline, scene))
        {
            Some((subject, _)) => broken(
                Promise::OutputCommit,
                format!(
                    "node {} released a packet of {subject:?}, which no other node has",
                    scene.member.node
                ),
            ),
            None => Ok(()),
        }
    }
}

/// The ends in the record of a translated flow's block.
fn block_of(Ends { inside, external, .. }: Ends, plan: &Plan) -> Option<Ends> {
    let [first, _] = plan.logged_block_around(external.port()).filter(|_| external != inside)?;
    let [inside, external] = [inside, external].map(|end| SocketAddrV4::new(*end.ip(), first));
    Some(Ends { is_tcp: false, inside, external, remote: ANYONE })
}
