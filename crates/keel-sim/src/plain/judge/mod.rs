//! Sees every record that any owner writes, and every packet that any gate releases.
//!
//! Each write makes a *version* of its flow, whose parent is the version that it replaced. Owners that fail or
//! are replaced leave branches, which is fine so long as the released packets all lie on one line. The reference
//! runs along each branch, so it knows what verdict was due from whatever state the owner really had.

mod identifications;
mod promises;
mod reference;
mod service;

use std::collections::HashMap;
use std::net::SocketAddrV4;

use keel_functions::{DropReason, Flow};
use keel_state::{Epoch, Fate, LogPosition, Member, NodeId, ShardId, Side};
use zerocopy::transmute;

use self::identifications::Identifications;
use self::reference::Due;
use self::service::Service;
use super::packet::Packet;
use crate::parts::core::either;
use crate::parts::node::Process;
use crate::scene::Scene;
use crate::setup::{Setup, Timeouts};
use crate::spy::Deed;
use crate::timeline::Timeline;
use crate::traffic::{PacketId, first_line};
use crate::{Nanos, Promise, SECOND, Situation, Verdict, broken};

type VersionId = usize;

struct Version {
    flow: reference::Flow,
    /// It has timed out, and its port rests.
    ended: bool,
    /// The packet that wrote it has left.
    released: bool,
    /// It ran out its timeout where that counts: on the rightful owner, or after it was replicated.
    timed_out: bool,
    parent: Option<VersionId>,
    shard: ShardId,
    /// How many times the shard had lost its state.
    era: u32,
    writer: (Member, usize, Epoch),
    /// When the last packet was processed, and how far clocks had jumped by then.
    at: Nanos,
    jumped: Nanos,
    /// That packet's place in the order of arrival.
    arrival: usize,
    /// The nodes that are known to have applied it, or a later version.
    applied_by: Vec<NodeId>,
}

struct Sent {
    from: Side,
    packet: Packet,
    /// Its place in the order of arrivals, at the last worker that it came to.
    arrival: usize,
    /// What it wrote and when, if it was accepted.
    version: Option<(VersionId, Nanos)>,
    /// If it is parked and a gate has released its headers: how it is to leave, and when it was processed.
    approved: Option<(Side, Vec<u8>, Nanos)>,
}

pub struct Judge {
    timeouts: Timeouts,
    sent: Vec<Sent>,
    arrivals: usize,
    versions: Vec<Version>,
    by_record: HashMap<[u8; 64], Vec<VersionId>>,
    /// The newest version that a released packet wrote: by inside end, and by protocol and external end.
    released: HashMap<SocketAddrV4, VersionId>,
    ports: HashMap<(bool, SocketAddrV4), VersionId>,
    /// Versions that ran out their timeout only on an owner that had been replaced, each with that owner and its batch.
    timed_out_on_deposed: Vec<(VersionId, Member, LogPosition)>,
    /// Versions that were taken to be an earlier one with the same bytes when they expired. None may be released afterwards.
    taken_for_twin: Vec<VersionId>,
    pub service: Service,
    identifications: Identifications,
    /// New flows for which there was no room.
    pub refusals: usize,
    /// What each flow's packets and bytes count from.
    pub head_start: [u64; 2],
}

impl Judge {
    pub fn new(setup: &Setup) -> Self {
        Self {
            timeouts: setup.timeouts,
            sent: Vec::new(),
            arrivals: 0,
            versions: Vec::new(),
            by_record: HashMap::new(),
            released: HashMap::new(),
            ports: HashMap::new(),
            timed_out_on_deposed: Vec::new(),
            taken_for_twin: Vec::new(),
            service: Service::default(),
            identifications: Identifications::default(),
            refusals: 0,
            head_start: [0; 2],
        }
    }

    pub fn note_sent(&mut self, from: Side, packet: Packet) {
        self.sent.push(Sent { from, packet, arrival: 0, version: None, approved: None });
    }

    /// The log of an owner that was replaced can become the shard's after all, if that node leads again or its successor
    /// fetches from it before any packet has left in a later epoch. What timed out in a batch has really done so once
    /// such an owner serves with that batch in its log.
    pub fn note_revived_batches(&mut self, scene: &Scene<'_>) {
        let Some(process) = scene.process_on(scene.member) else { return };
        let core = &process.workers[scene.worker].core;
        for &(id, deposed, batch) in &self.timed_out_on_deposed {
            let version = &mut self.versions[id];
            let shard = version.shard;
            version.timed_out |= scene.lineages[shard.index()].released_in <= Some(batch.epoch)
                && either!(core, it => it.engine.progress(shard)).is_some_and(|progress| progress.serving)
                && either!(core, it => it.engine.has_batch(shard, batch))
                && (scene.member != deposed || !scene.is_deposed(shard));
        }
    }

    /// Whether a flow must still be there at `at`, with that mapping.
    pub fn is_owed(
        &self,
        inside: SocketAddrV4,
        external: Option<SocketAddrV4>,
        at: Nanos,
        timeline: &Timeline,
    ) -> bool {
        self.released.get(&inside).map(|&last| &self.versions[last]).is_some_and(|last| {
            // A handshake that was held up can open a connection again after it has timed out. Its ends have moved on.
            let reopened = self
                .versions
                .iter()
                .any(|old| old.flow.inside == inside && old.released && last.flow.is_behind(&old.flow));
            let current = !reopened && last.era == timeline.era(last.shard);
            current
                && Some(last.flow.external) == external
                && !last.flow.is_confused()
                && at < self.surely_lives_until(self.released[&inside], timeline)
        })
    }

    /// The last that was seen of the flow from `inside`.
    pub fn describe(&self, inside: SocketAddrV4) -> String {
        let last = self.versions.iter().rfind(|version| version.flow.inside == inside);
        last.map_or(inside.to_string(), |last| {
            format!("{:?}, last written at {} ms in shard {},", last.flow, last.at / 1_000_000, last.shard)
        })
    }

    /// Notes which versions a process has in a shard: all of them, or those of the flow from `inside`.
    pub fn look_at(&mut self, process: &Process, shard: ShardId, inside: Option<SocketAddrV4>) {
        let worker = process.worker_of(shard);
        let records = process.records(shard).into_iter().flatten().map(|(_, record)| first_line(record));
        for record in records.filter(|record| inside.is_none_or(|inside| inside == record.inside())) {
            self.note_applied(process.member.node, worker.adopted[&shard].epoch, &record);
        }
    }

    pub fn witness(&mut self, deed: Deed, scene: &mut Scene<'_>) -> Verdict {
        match deed {
            Deed::Met(id) => {
                self.arrivals += 1;
                if !scene.is_flushing {
                    self.sent[usize::from(id)].arrival = self.arrivals;
                }
                Ok(())
            }
            Deed::Ran { shard, packet, before, after } => {
                let basis = before
                    .map(|record| {
                        self.basis_of(&record, scene.member, scene.adopted[&shard].epoch).ok_or(record)
                    })
                    .transpose();
                let Ok(basis) = basis else {
                    return broken(
                        Promise::Survival,
                        format!("node {} has a record that no owner wrote: {before:?}", scene.member.node),
                    );
                };
                if let Some(basis) = basis
                    .filter(|&basis| scene.now >= self.lives_until(&self.versions[basis], scene.timeline))
                {
                    let counts = self.copies_of(basis, scene) > 1 || !scene.is_deposed(shard);
                    self.versions[basis].timed_out |= counts;
                    if !counts {
                        self.timed_out_on_deposed.push((basis, scene.member, newest_batch(shard, scene)));
                    }
                }
                match packet {
                    Some((id, verdict)) => self.witness_packet(shard, id, verdict, basis, after, scene),
                    None => {
                        let (basis, record) = basis.zip(before).expect("only a record expires");
                        let first = self.first_writing(basis, &record, scene);
                        self.taken_for_twin.extend((first != basis).then_some(basis));
                        self.witness_expiry(first, after, scene)
                    }
                }
            }
            Deed::Marked { before, after } => {
                scene.coverage.reach(Situation::DormantFlowMarked);
                self.note_mark(&before, &after);
                Ok(())
            }
            _ => unreachable!("other traffic has its own judge"),
        }
    }

    /// The mark makes no new version, so the flow's time still counts from its last packet.
    fn note_mark(&mut self, before: &Flow, after: &Flow) {
        let versions = self.by_record.get::<[u8; 64]>(&transmute!(*before)).cloned().unwrap_or_default();
        let alike = self.by_record.entry(transmute!(*after)).or_default();
        alike.extend(versions);
        alike.sort_unstable();
        alike.dedup();
    }

    /// Two owners whose clocks differ can write the same bytes at different times, and nothing tells the two apart. Until a
    /// packet of the flow has left, the record may be the first one's, and may expire when that is due to.
    fn first_writing(&self, basis: VersionId, record: &Flow, scene: &Scene<'_>) -> VersionId {
        let Version { writer: (writer, _, epoch), shard, .. } = self.versions[basis];
        if (writer, epoch) == (scene.member, scene.adopted[&shard].epoch) {
            return basis;
        }
        let mut alike = self.by_record.get::<[u8; 64]>(&transmute!(*record)).into_iter().flatten().copied();
        let is_rival = |&id: &VersionId| {
            let (ours, theirs) = (&self.versions[basis], &self.versions[id]);
            id < basis && theirs.era == ours.era && theirs.writer.2 != ours.writer.2
        };
        alike.find(is_rival).filter(|_| !self.released.contains_key(&record.inside())).unwrap_or(basis)
    }

    fn witness_expiry(&mut self, basis: VersionId, after: Option<Flow>, scene: &Scene<'_>) -> Verdict {
        let old = &self.versions[basis];
        if scene.now < self.lives_until(old, scene.timeline) {
            return broken(Promise::Survival, format!("{:?} expired early", old.flow));
        }
        if let Some(after) = after {
            let writer = (scene.member, scene.worker, scene.adopted[&old.shard].epoch);
            self.add(
                &after,
                Version {
                    ended: true,
                    parent: Some(basis),
                    writer,
                    applied_by: vec![scene.member.node],
                    ..*old
                },
            );
        }
        Ok(())
    }

    fn witness_packet(
        &mut self,
        shard: ShardId,
        id: PacketId,
        verdict: Result<Fate, DropReason>,
        basis: Option<VersionId>,
        after: Option<Flow>,
        scene: &mut Scene<'_>,
    ) -> Verdict {
        let Sent { from, packet, arrival, .. } = self.sent[usize::from(id)];
        let entry = &scene.adopted[&shard];
        if scene.is_deposed(shard) {
            scene.coverage.reach(Situation::DeposedOwnerProcessedPacket);
        } else {
            self.check_not_behind(from, &packet, basis, entry.losses, scene)?;
        }
        let old = basis.map(|basis| &self.versions[basis]).filter(|old| !old.ended);
        let (must_live, may_live) = old.map_or((false, false), |old| {
            (scene.now < self.lives_until(old, scene.timeline), scene.now < self.gone_by(old, from, scene))
        });
        let opened = after.is_some_and(|after| verdict.is_ok() && after.packets() == self.head_start[0] + 1);
        let (as_new, as_old) =
            (reference::due_without_flow(from, &packet), old.map(|old| old.flow.due(from, &packet)));
        let no_room = matches!(
            verdict,
            Err(DropReason::PoolFull
                | DropReason::Quota
                | DropReason::TableFull
                | DropReason::SubscribersFull)
        );
        let confused = old.is_some_and(|old| old.flow.is_confused());
        let right = match verdict {
            Ok(_) if opened => as_new == Due::Pass && (!must_live || confused),
            Ok(_) => {
                may_live
                    && as_old != Some(Due::Drop)
                    && old.is_some_and(|old| old.flow.translate(from, &packet).is_some())
            }
            // Its state may be out of date, and dropping is all that it is entitled to do.
            Err(_) if scene.is_deposed(shard) => true,
            Err(_) => may_live && as_old != Some(Due::Pass) || !must_live && (as_new == Due::Drop || no_room),
        };
        if !right {
            let flow = old.map(|old| (old.flow, old.at));
            return broken(
                Promise::Survival,
                format!("node {} judged {packet:?} {verdict:?}, given {flow:?}", scene.member.node),
            );
        }
        self.refusals += usize::from(no_room);
        let inherited = old.is_some_and(|old| old.writer.0 != scene.member);
        scene.coverage.add(
            Situation::ForgedSegmentDroppedAfterTakeover,
            (inherited && as_old == Some(Due::Drop)).into(),
        );

        let (Ok(_), Some(after)) = (verdict, after) else { return Ok(()) };
        let flow = old
            .filter(|_| !opened)
            .map_or(reference::Flow::open(&packet, after.external()), |old| old.flow.after(from, &packet));
        let (counts, [packets, bytes]) = ([after.packets(), after.bytes()], self.head_start);
        if counts != [packets + flow.packets, bytes + flow.bytes] {
            return broken(Promise::Order, format!("{flow:?} counts {counts:?}, from {:?}", self.head_start));
        }
        let has_carried = |start: u64, count: u64| start > 0 && count.ilog2() > start.ilog2();
        let has_carried =
            inherited && has_carried(packets, counts[0] - 1) && has_carried(bytes, counts[1] - packet.len());
        scene.coverage.add(Situation::CountersCrossedBoundaryBeforeTakeover, has_carried.into());
        scene.coverage.add(Situation::SequenceNumberWrapped, flow.has_wrapped().into());
        let (writer, applied_by) = ((scene.member, scene.worker, entry.epoch), vec![scene.member.node]);
        if old.is_some_and(|old| old.writer == writer && old.arrival > arrival) {
            return broken(
                Promise::Order,
                format!("{packet:?} was processed after a packet that reached the owner later"),
            );
        }
        let (era, at, jumped) = (entry.losses, scene.now, scene.timeline.jumped());
        let version = self.add(
            &after,
            Version {
                flow,
                ended: false,
                released: false,
                timed_out: false,
                parent: basis,
                shard,
                era,
                writer,
                at,
                jumped,
                arrival,
                applied_by,
            },
        );
        self.sent[usize::from(id)].version = Some((version, at));
        Ok(())
    }

    /// How many nodes have applied a version, or a later one.
    fn copies_of(&mut self, id: VersionId, scene: &Scene<'_>) -> usize {
        let Version { shard, flow, .. } = self.versions[id];
        let backups = scene.adopted[&shard].backups.iter();
        for process in backups.filter_map(|&backup| scene.process_on(backup)) {
            self.look_at(process, shard, Some(flow.inside));
        }
        self.versions[id].applied_by.len()
    }

    fn add(&mut self, record: &Flow, version: Version) -> VersionId {
        self.versions.push(version);
        self.by_record.entry(transmute!(*record)).or_default().push(self.versions.len() - 1);
        self.versions.len() - 1
    }

    /// An owner and the one that it replaced can make the very same record from two packets alike. A node has
    /// the one from the latest `epoch` that it has adopted.
    fn version_of(&self, record: &Flow, epoch: Epoch) -> Option<VersionId> {
        let alike = self.by_record.get::<[u8; 64]>(&transmute!(*record))?.iter().copied();
        alike.filter(|&id| self.versions[id].writer.2 <= epoch).max_by_key(|&id| self.versions[id].writer.2)
    }

    /// The same for an owner. One that was replaced and leads again may still have the record that it wrote itself,
    /// unless the last packet to leave lies on its successor's line and not on its own. The bytes are the same either way.
    fn basis_of(&self, record: &Flow, owner: Member, epoch: Epoch) -> Option<VersionId> {
        let latest = self.version_of(record, epoch)?;
        let mut alike = self.by_record.get::<[u8; 64]>(&transmute!(*record))?.iter().copied();
        let own = alike.rfind(|&id| id <= latest && self.versions[id].writer.0 == owner).unwrap_or(latest);
        let is_settled = self.released.get(&record.inside()).is_some_and(|&last| {
            self.descends(last, latest) || self.descends(latest, last) && !self.descends(own, last)
        });
        Some(if is_settled { latest } else { own })
    }

    fn note_applied(&mut self, node: NodeId, epoch: Epoch, record: &Flow) {
        let mut next = self.version_of(record, epoch);
        while let Some(version) =
            next.map(|at| &mut self.versions[at]).filter(|version| !version.applied_by.contains(&node))
        {
            version.applied_by.push(node);
            next = version.parent;
        }
    }

    /// Whether `later` is `earlier`, or was made from it.
    fn descends(&self, later: VersionId, earlier: VersionId) -> bool {
        std::iter::successors(Some(later), |&at| self.versions[at].parent)
            .take_while(|&at| at >= earlier)
            .any(|at| at == earlier)
    }

    /// The earliest that a flow may expire, if this is its last packet. Clocks drift by less than a thousandth.
    fn lives_until(&self, version: &Version, timeline: &Timeline) -> Nanos {
        let (least, _) = version.flow.timeout(&self.timeouts);
        (version.at + least - least / 1000).saturating_sub(timeline.jumped() - version.jumped)
    }

    /// The latest. A flow whose shard may have had an outage has a whole timeout from its end. A break or a mere suspicion counts only for its subscriber.
    fn gone_by(&self, version: &Version, from: Side, scene: &Scene<'_>) -> Nanos {
        version.at.max(self.service.unbroken_since(version.shard, from, scene))
            + version.flow.timeout(&self.timeouts).1
            + SECOND
            + scene.timeline.delayed()
    }
}

/// The batch that has an owner's latest changes, or will have when it is sealed.
fn newest_batch(shard: ShardId, scene: &Scene<'_>) -> LogPosition {
    let process = scene.process_on(scene.member).expect("it has just run");
    let progress = process.progress(shard).expect("an owner has a log");
    match progress.unsealed {
        true => LogPosition { epoch: progress.end.epoch, seq: progress.end.seq.next() },
        false => progress.end,
    }
}
