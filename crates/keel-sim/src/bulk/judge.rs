//! Holds each verdict, expiry and released packet of bulk traffic against what has been released before.

use std::collections::{HashMap, HashSet};
use std::net::{Ipv4Addr, SocketAddrV4};

use keel_functions::{DropReason, Flow};
use keel_state::{Member, ShardId, Side, Slot, Standing};

use super::hosts::{Hosts, flow_of};
use crate::limits::LARGEST_OPENING;
use crate::mixed::{Log, Use};
use crate::parked::Approved;
use crate::plain::{ends, id_of};
use crate::scene::Scene;
use crate::setup::{Dimensions, Setup};
use crate::spy::{Deed, Outcome};
use crate::traffic::{PacketId, TTL};
use crate::{Nanos, Promise, Situation, Verdict, broken};

/// More records than 16 bits can number.
const LARGE: usize = 1 << 16;
/// Rounds of a long-lived run that are longer than it takes a shard's time to wrap.
const ROUNDS_IN_A_WRAP: u32 = 9;

/// What is known of one flow. Rounds count from 2, so that 0 is long ago.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Known {
    sent: PacketId,
    /// The last round in which a packet was released, accepted, or refused for want of room.
    pub released_in: u32,
    pub accepted_in: u32,
    refused_in: u32,
    /// The round since which it has been live without a break.
    live_since: u32,
    /// As of the packets that were released.
    pub external: Option<SocketAddrV4>,
    pub packets: u64,
    owner: Option<Member>,
}

/// A packet that waits in a gate.
struct Accepted {
    shard: ShardId,
    slot: Slot,
    packets: u64,
    at: Nanos,
}

/// All that is known of bulk traffic.
pub struct Bulk {
    pub(super) hosts: Hosts,
    pub(super) flows: Vec<Known>,
    pub(super) round: u32,
    shares_ports: bool,
    backlog: usize,
    /// For how many rounds after the last that it was used in nobody else may have a port.
    kept_for: u32,
    accepted: HashMap<(usize, PacketId), Accepted>,
    parked: HashMap<(usize, PacketId), Approved>,
    /// Who last used each port, by whether it is TCP's, and each block, and in which round.
    ports: HashMap<(bool, SocketAddrV4), (usize, u32)>,
    blocks: HashMap<SocketAddrV4, (Ipv4Addr, u32)>,
    /// Each subscriber's external address.
    addresses: HashMap<Ipv4Addr, (Ipv4Addr, u32)>,
    /// The flows that each owner has expired in this round.
    expired: HashMap<Member, usize>,
    pub log: Option<Log>,
}

impl Bulk {
    pub fn new(setup: &Setup, dimensions: Dimensions) -> Self {
        Self {
            hosts: Hosts::new(setup, dimensions),
            flows: vec![Known::default(); dimensions.flows],
            round: 1,
            shares_ports: setup.features.is_some_and(|features| features.shares_ports),
            backlog: dimensions.backlog(),
            kept_for: if setup.timeouts.rest > 0 { 2 } else { 1 },
            accepted: HashMap::new(),
            parked: HashMap::new(),
            ports: HashMap::new(),
            blocks: HashMap::new(),
            addresses: HashMap::new(),
            expired: HashMap::new(),
            log: setup.features.map(|features| Log::new(features.has_collector)),
        }
    }

    pub(super) fn begin_round(&mut self) {
        self.round += 1;
        self.accepted.clear();
        self.parked.clear();
        self.expired.clear();
    }

    /// Whether a packet in that round still keeps its flow alive.
    pub(super) fn is_recent(&self, round: u32) -> bool {
        round + 1 >= self.round
    }

    pub(super) fn is_answered(&self, flow: usize) -> bool {
        self.flows[flow].released_in == self.round || self.flows[flow].refused_in == self.round
    }

    pub(super) fn describe(&self, flow: usize) -> String {
        format!(
            "flow {flow} from {}, which in round {} is {:?},",
            self.hosts.inside(flow),
            self.round,
            self.flows[flow]
        )
    }

    /// A flow's next packet: from `side` if the flow is live, and otherwise the one that opens it.
    pub(super) fn next_packet(&mut self, flow: usize, side: Side) -> (Side, Vec<u8>) {
        self.flows[flow].sent += 1;
        let Known { sent, external, released_in, .. } = self.flows[flow];
        let (from, local) = match external.filter(|_| side == Side::Outside && self.is_recent(released_in)) {
            Some(external) => (Side::Outside, external),
            None => (Side::Inside, self.hosts.inside(flow)),
        };
        (from, Hosts::packet(flow, from, local).build(sent, TTL))
    }

    pub fn witness(&mut self, deed: Deed, scene: &mut Scene<'_>) -> Verdict {
        match deed {
            Deed::Processed(outcome) => self.witness_packet(outcome, scene),
            Deed::Expired(shard, record) if !scene.is_deposed(shard) => self.witness_expiry(&record, scene),
            _ => Ok(()),
        }
    }

    /// Promises 2 and 4: the rightful owner has each live flow, with its mapping and all that was counted.
    fn witness_packet(&mut self, outcome: Outcome, scene: &mut Scene<'_>) -> Verdict {
        let Outcome { flow, id, shard, verdict, vacancies, backlog, is_kept_from_reserve } = outcome;
        let (known, capacity) = (self.flows[flow], scene.plan.records_per_shard());
        let is_live = self.is_recent(known.released_in);
        let is_right = match verdict {
            _ if scene.is_deposed(shard) => true,
            Ok((_, record)) if is_live => {
                Some(record.external()) == known.external && record.packets() > known.packets
            }
            Ok((_, record)) => self.is_recent(known.accepted_in) || record.packets() == 1,
            Err(DropReason::TableFull) => !is_live && (vacancies < LARGEST_OPENING || is_kept_from_reserve),
            Err(DropReason::BacklogFull) => !is_live && backlog >= self.backlog,
            Err(_) => false,
        };
        if !is_right {
            let what =
                format!("node {} judged a packet of {} {verdict:?}", scene.member.node, self.describe(flow));
            return broken(Promise::Survival, what);
        }
        let Ok((slot, record)) = verdict else {
            self.flows[flow].refused_in = self.round;
            scene
                .coverage
                .add(Situation::LargeTableFull, (capacity > LARGE && vacancies < LARGEST_OPENING).into());
            scene.coverage.add(Situation::KeptFromReserve, is_kept_from_reserve.into());
            return Ok(());
        };
        self.flows[flow].accepted_in = self.round;
        self.accepted.insert((flow, id), Accepted { shard, slot, packets: record.packets(), at: scene.now });
        Ok(())
    }

    fn witness_expiry(&mut self, record: &Flow, scene: &mut Scene<'_>) -> Verdict {
        let flow = Hosts::flow_to(*record.remote().ip());
        if self.is_recent(self.flows[flow].released_in) {
            return broken(Promise::Survival, format!("{} expired early", self.describe(flow)));
        }
        let expired = self.expired.entry(scene.member).or_default();
        *expired += 1;
        if *expired == LARGE / 4 {
            scene.coverage.reach(Situation::MassExpiry);
            scene.coverage.add(Situation::MassExpiryAfterTakeover, (self.expired.len() > 1).into());
        }
        Ok(())
    }

    /// A gate has released the headers of a parked packet.
    pub fn approve(&mut self, side: Side, headers: &[u8], scene: &mut Scene<'_>) -> Verdict {
        let key @ (flow, id) = (flow_of(headers), id_of(headers));
        // Only its payload is wanted, which does not depend on the ends.
        let sent = Hosts::packet(flow, side.opposite(), self.hosts.inside(flow)).build(id, TTL);
        let approved = Approved::new(side, headers, &sent, self.accepted.get(&key).map_or(0, |it| it.at));
        self.release(side, &approved.bytes, scene)?;
        self.parked.insert(key, approved);
        Ok(())
    }

    /// A packet goes to the wire, from its owner or from where it was parked.
    pub fn leave(&mut self, side: Side, bytes: &[u8], scene: &mut Scene<'_>) -> Verdict {
        let Some(approved) = self.parked.remove(&(flow_of(bytes), id_of(bytes))) else {
            return self.release(side, bytes, scene);
        };
        scene.coverage.reach(Situation::ParkedAmongBulkTraffic);
        approved.leave(side, bytes, scene)
    }

    fn release(&mut self, side: Side, bytes: &[u8], scene: &mut Scene<'_>) -> Verdict {
        let (flow, id, from) = (flow_of(bytes), id_of(bytes), side.opposite());
        let (known, inside) = (self.flows[flow], self.hosts.inside(flow));
        let is_live = self.is_recent(known.released_in);
        let wrong = |bulk: &Self, promise, how: &str| {
            broken(promise, format!("a packet of {} left {how}: {bytes:02x?}", bulk.describe(flow)))
        };
        let Some(accepted) = self.accepted.remove(&(flow, id)) else {
            return wrong(self, Promise::FailClosed, "without having been accepted, or twice");
        };
        if scene.heard_at < accepted.at || !may_be_on_a_backup(flow, &accepted, scene) {
            return wrong(self, Promise::OutputCommit, "although no other node has its state");
        }
        let external = known.external.filter(|_| is_live).or(ends(bytes).map(|(source, _)| source));
        let Some(external) = external.filter(|&external| {
            let local = if from == Side::Inside { external } else { inside };
            Hosts::packet(flow, from, local).build(id, TTL - 1) == bytes
                && scene.plan.shard_of_external(*external.ip()) == Some(accepted.shard)
        }) else {
            return wrong(self, Promise::Survival, "wrongly translated");
        };
        self.check_uniqueness(flow, external, &accepted, scene)?;
        scene.note_release(accepted.shard);

        let is_inherited = is_live && known.owner != Some(scene.member);
        let (live_since, packets) = if is_live { (known.live_since, known.packets) } else { (self.round, 0) };
        self.flows[flow] = Known {
            released_in: self.round,
            live_since,
            external: Some(external),
            packets: packets.max(accepted.packets),
            owner: Some(scene.member),
            ..known
        };
        let slot = accepted.slot.0 as usize;
        for (situation, is_reached) in [
            (Situation::HighSlotUsedAfterTakeover, is_inherited && slot >= LARGE),
            (Situation::SlotPastAMillionUsedAfterTakeover, is_inherited && slot >= 1 << 20),
            (
                Situation::ReleasedWhileCopyingLargeTable,
                slot >= LARGE && is_being_copied(accepted.shard, scene),
            ),
            (
                Situation::FlowOlderThanTheWrapTakenOver,
                is_inherited && self.round - live_since >= ROUNDS_IN_A_WRAP,
            ),
        ] {
            scene.coverage.add(situation, is_reached.into());
        }
        Ok(())
    }

    /// Promise 3: no other endpoint has the port, and no other subscriber the block. A subscriber has one address.
    fn check_uniqueness(
        &mut self,
        flow: usize,
        external: SocketAddrV4,
        packet: &Accepted,
        scene: &Scene<'_>,
    ) -> Verdict {
        let (inside, round) = (self.hosts.inside(flow), self.round);
        let [first, _] = scene.plan.block_around(external.port()).unwrap_or_default();
        let block = SocketAddrV4::new(*external.ip(), first);
        let port_was = self.ports.insert((Hosts::is_tcp(flow), external), (flow, round));
        let block_was = self.blocks.insert(block, (*inside.ip(), round));
        let address_was = self.addresses.insert(*inside.ip(), (*external.ip(), round));
        let is_same = |other| other == flow || self.shares_ports && self.hosts.inside(other) == inside;
        if port_was.is_some_and(|(other, used_in)| !is_same(other) && used_in + self.kept_for >= round)
            || block_was
                .is_some_and(|(other, used_in)| other != *inside.ip() && used_in + self.kept_for >= round)
            || address_was
                .is_some_and(|(address, used_in)| address != *external.ip() && self.is_recent(used_in))
        {
            let before =
                format!("the port was {port_was:?}, the block {block_was:?}, its address {address_was:?}");
            return broken(
                Promise::Uniqueness,
                format!("{} has {external}, but {before}", self.describe(flow)),
            );
        }
        if let Some(log) = self.log.as_mut().filter(|_| block_was != Some((*inside.ip(), round))) {
            let (at_ms, shard) = (scene.timeline.calendar_ms(packet.at), packet.shard);
            log.note_use(
                block,
                Use { subscriber: (*inside.ip()).into(), at_ms, shard, era: scene.timeline.era(shard) },
            );
        }
        Ok(())
    }

    /// What shows how large the run was.
    pub(super) fn extents(&self) -> [(Situation, bool); 4] {
        let addresses: HashSet<_> = self.addresses.values().map(|(address, _)| address).collect();
        [
            (Situation::ManySubscribers, self.addresses.len() > LARGE + LARGE / 32),
            (Situation::ManyAddresses, addresses.len() > 2 * 256),
            (Situation::ManyBlocksOnAnAddress, self.blocks.len() > 2048 * addresses.len() / 2),
            (Situation::LargeLogAttributed, self.log.is_some() && self.blocks.len() > LARGE / 16),
        ]
    }
}

/// Promise 1. A backup that has crashed or moved on since it acknowledged can no longer be asked.
fn may_be_on_a_backup(
    flow: usize,
    &Accepted { shard, slot, packets, .. }: &Accepted,
    scene: &Scene<'_>,
) -> bool {
    let entry = &scene.adopted[&shard];
    entry.backups.iter().any(|&backup| {
        let process = scene.process_on(backup).filter(|it| {
            it.member == backup
                && it.worker_of(shard).adopted.get(&shard).is_none_or(|it| it.epoch <= entry.epoch)
        });
        let has_it = |(at, record): (Slot, &Flow)| {
            at == slot
                && record.is_flow()
                && Hosts::flow_to(*record.remote().ip()) == flow
                && record.packets() >= packets
        };
        process.is_none_or(|it| {
            it.store(shard).is_some_and(|store| store.records_from(slot).next().is_some_and(has_it))
        })
    })
}

fn is_being_copied(shard: ShardId, scene: &Scene<'_>) -> bool {
    let mut reports =
        scene.adopted[&shard].backups.iter().filter_map(|&it| scene.process_on(it)?.standing(shard));
    reports.all(|report| report.standing == Standing::Filling)
}
