//! The NAT and the firewall as one network function, in the order that a packet meets them.
//!
//! Every check comes before the one write to the flow's record, so a dropped packet changes nothing and
//! keeps nothing alive (RFC 7857, section 7).

use std::hint::select_unpredictable;
use std::sync::Arc;

use keel_packet::tcp::{Kind, Segment};
use keel_packet::{Headers, Protocol, Rewrite, Transport, ipv4};
use keel_state::{Classified, NetworkFunction, ShardId, Side, Slot, Transaction};
use zerocopy::FromZeros;

use crate::nat::{self, PortChooser};
use crate::tcp::Verdict;
use crate::{DropReason, Flow, Occupancy, Plan, flow};

type State<'a> = Transaction<'a, Flow, Occupancy>;

/// One worker's NAT and firewall, either of which the [`Plan`] may leave out.
pub struct Middlebox {
    plan: Arc<Plan>,
    chooser: PortChooser,
}

/// A packet that has passed the checks that need no state.
#[derive(Clone, Copy, Debug)]
pub struct Parsed {
    side: Side,
    headers: Headers,
}

impl Middlebox {
    /// Whoever knows `seed` can predict the ports that flows get.
    pub fn new(plan: Arc<Plan>, seed: [u8; 32]) -> Self {
        Self { plan, chooser: PortChooser::new(seed) }
    }

    /// Judges a packet of a live flow, and updates the flow for it.
    #[inline]
    fn follow(&self, flow: &mut Flow, parsed: &Parsed) -> Result<(), DropReason> {
        let Transport::Tcp(segment) = &parsed.headers.transport else { return Ok(()) };
        match flow.tcp.track(parsed.side, segment) {
            Verdict::Fits => Ok(()),
            Verdict::NewConnection if self.admit(parsed).is_ok() => {
                *flow = Flow::opened_by(parsed.side, &parsed.headers, flow.external());
                Ok(())
            }
            Verdict::StraySyn if self.admit(parsed).is_ok() => Ok(()),
            _ if self.plan.firewall.is_some() => Err(DropReason::OutOfWindow),
            _ => Ok(()),
        }
    }

    /// Whether a packet may open a flow, if there is room.
    fn admit(&self, Parsed { side, headers }: &Parsed) -> Result<(), DropReason> {
        let is_first = matches!(
            headers.transport,
            Transport::Tcp(Segment { kind: Kind::Syn { .. }, acknowledgement: None, .. })
                | Transport::Udp
                | Transport::EchoRequest
        );
        if !is_first || self.plan.nat.is_some() && *side == Side::Outside {
            return Err(DropReason::NoFlow);
        }
        self.plan.firewall.as_ref().map_or(Ok(()), |firewall| firewall.admit(*side, headers))
    }

    /// The flow that a packet opens. It inherits the port of an `ended` flow with the same two ends, which
    /// no other flow could be confused by.
    #[inline(never)]
    fn open(
        &mut self,
        occupancy: &Occupancy,
        parsed: &Parsed,
        ended: Option<Flow>,
    ) -> Result<Flow, DropReason> {
        self.admit(parsed)?;
        let Parsed { side, headers } = parsed;
        let (inside, _) = flow::local_and_remote(*side, headers);
        let still_counted = ended.is_some_and(|ended| !ended.is_resting());
        if !still_counted {
            occupancy.check_room_for(*inside.ip())?;
        }
        let external = match (ended, &self.plan.nat) {
            (Some(ended), _) => ended.external(),
            (None, Some(nat)) => self.chooser.choose(nat, occupancy, *inside.ip(), headers.protocol())?,
            (None, None) => inside,
        };
        Ok(Flow::opened_by(*side, headers, external))
    }
}

impl NetworkFunction for Middlebox {
    type Record = Flow;
    type Derived = Occupancy;
    type Parsed = Parsed;
    type Drop = DropReason;

    #[inline(always)]
    fn steer(&self, side: Side, packet: &[u8]) -> Result<ShardId, DropReason> {
        let (source, destination) = ipv4::addresses(packet)?;
        self.plan.steer(
            side,
            select_unpredictable(side == Side::Inside, source.to_bits(), destination.to_bits()).into(),
        )
    }

    #[inline(always)]
    fn classify(&self, side: Side, packet: &[u8]) -> Result<Classified<Parsed>, DropReason> {
        let headers = Headers::parse(packet)?;
        // An endpoint would ignore a damaged segment, so the tracker must not believe it.
        if headers.protocol() == Protocol::Tcp && !headers.tcp_checksum_is_valid(packet) {
            return Err(DropReason::MalformedTcpChecksum);
        }
        if headers.ttl <= 1 {
            return Err(DropReason::TtlExpired);
        }
        let (_, remote) = flow::local_and_remote(side, &headers);
        self.plan.check_remote(side, *remote.ip())?;
        Ok(Classified {
            index: flow::index_for(side),
            key: flow::key_for(side, &headers),
            parsed: Parsed { side, headers },
        })
    }

    #[inline]
    fn prepare(&self, occupancy: &Occupancy, Parsed { side, headers }: &Parsed, step: usize) {
        match (side, step) {
            (Side::Outside, _) => {}
            (Side::Inside, 0) => occupancy.prepare_for(*headers.source.ip()),
            (Side::Inside, _) => occupancy.prepare_port_for(*headers.source.ip(), headers.protocol()),
        }
    }

    #[inline]
    fn process(
        &mut self,
        state: &mut State<'_>,
        parsed: &Parsed,
        found: Option<Slot>,
        packet: &mut [u8],
    ) -> Result<Side, DropReason> {
        let Parsed { side, headers } = parsed;
        let mut flow = found.map_or_else(Flow::new_zeroed, |slot| state.get(slot));
        if found.is_some() && !flow.is_resting() && !state.is_overdue(&flow) {
            self.follow(&mut flow, parsed)?;
        } else {
            flow = self.open(state.derived(), parsed, found.map(|_| flow))?;
        }
        flow.count(*side, packet.len());
        flow.deadline = state.now().after(self.plan.idle_timeout(&flow));
        if let Some(slot) = found {
            state.update(slot, &flow);
        } else {
            state.insert(&flow).ok_or(DropReason::TableFull)?;
        }

        let mut packet = Rewrite::new(headers, packet);
        packet.decrement_ttl();
        if self.plan.nat.is_some() {
            nat::translate(&flow, *side, &mut packet);
        }
        Ok(side.opposite())
    }

    fn expire(&mut self, state: &mut State<'_>, slot: Slot) {
        let rest = self.plan.port_rest();
        let mut flow = state.get(slot);
        if flow.is_resting() || rest.is_zero() {
            state.remove(slot);
        } else {
            flow.rest_until(state.now().after(rest));
            state.update(slot, &flow);
        }
    }
}
