//! The five promises, each checked for every packet that is released.

use keel_state::{Side, Standing};

use super::{Judge, Sent, Version, VersionId};
use crate::plain::packet::{Packet, id_of};
use crate::scene::Scene;
use crate::timeline::Timeline;
use crate::{Nanos, Promise, Situation, Verdict, broken};

impl Judge {
    /// A gate has released the headers of a parked packet. From now on that may leave, so every promise must hold as if it had.
    pub fn approve(&mut self, side: Side, headers: &[u8], scene: &mut Scene<'_>) -> Verdict {
        let id = usize::from(id_of(headers));
        let Sent { packet, version, .. } = self.sent[id];
        let bytes = [headers, packet.payload()].concat();
        self.pass_gate(side, &bytes, scene)?;
        self.sent[id].approved = version.map(|(_, processed_at)| (side, bytes, processed_at));
        Ok(())
    }

    /// A packet leaves, from its owner or from where it was parked.
    pub fn leave(&mut self, side: Side, bytes: &[u8], scene: &mut Scene<'_>) -> Verdict {
        let Sent { packet, approved, .. } = &mut self.sent[usize::from(id_of(bytes))];
        let Some((due_side, due, processed_at)) = approved.take() else {
            return self.pass_gate(side, bytes, scene);
        };
        scene.coverage.reach(Situation::ParkedPacketLeft);
        if (side, bytes) != (due_side, &due) {
            broken(Promise::Survival, format!("{packet:?} was parked, and came out {side:?} as {bytes:02x?}"))
        } else if scene.now - processed_at > scene.timeline.longest_hold() {
            broken(Promise::FailClosed, format!("{packet:?} left after it was parked for too long"))
        } else {
            Ok(())
        }
    }

    fn pass_gate(&mut self, side: Side, bytes: &[u8], scene: &mut Scene<'_>) -> Verdict {
        let Sent { from, packet, version, .. } = &mut self.sent[usize::from(id_of(bytes))];
        let (from, packet) = (*from, *packet);
        let Some((version, processed_at)) = version.take() else {
            return broken(
                Promise::FailClosed,
                format!("{packet:?} left without having been accepted, or left twice"),
            );
        };
        if self.versions[version].writer.0 != scene.member {
            return broken(Promise::OutputCommit, format!("{packet:?} left with no verdict from its owner"));
        }
        if self.taken_for_twin.contains(&version) {
            return broken(Promise::Survival, format!("{packet:?} left after its flow had expired early"));
        }
        self.check_output_commit(version, scene)?;
        self.check_fail_closed(version, processed_at, scene)?;
        self.check_survival(version, from, &packet, side, bytes, scene.timeline)?;
        self.check_order(version, scene.timeline)?;
        self.check_uniqueness(version, scene)?;
        if packet.is_for_nat64_server() {
            self.check_identification(version, bytes, scene)?;
        }

        self.versions[version].released = true;
        let shard = self.versions[version].shard;
        scene.note_release(shard);
        let stored = scene.stored[shard.index()].as_ref();
        let standing = |member| scene.process_on(member)?.standing(shard);
        let filling = scene.adopted[&shard]
            .backups
            .iter()
            .all(|&backup| standing(backup).is_some_and(|it| it.standing == Standing::Filling));
        scene.coverage.reach(Situation::PacketsReleased);
        scene.coverage.add(Situation::ReleasedWhileCopying, filling.into());
        scene.coverage.add(
            Situation::OldOwnerReleasedAfterTakeover,
            stored.is_some_and(|it| it.owner != scene.member).into(),
        );
        Ok(())
    }

    /// Promise 1: two nodes have applied what the packet wrote, and so all that it read.
    fn check_output_commit(&mut self, id: VersionId, scene: &Scene<'_>) -> Verdict {
        let flow = self.versions[id].flow;
        match self.copies_of(id, scene) {
            2.. => Ok(()),
            _ => broken(
                Promise::OutputCommit,
                format!("node {} released a packet of {flow:?}, which no other node has", scene.member.node),
            ),
        }
    }

    /// Promise 5: the owner has heard from another node since, the packet is not stale, and the shard is open.
    fn check_fail_closed(&self, id: VersionId, at: Nanos, scene: &Scene<'_>) -> Verdict {
        let Version { shard, era, flow, .. } = self.versions[id];
        let rest = self.timeouts.rest - self.timeouts.rest / 1000;
        let lost = scene.timeline.loss_before(shard, era);
        let fault = if scene.heard_at < at {
            "with no word from another node since it was processed"
        } else if scene.now - at > scene.timeline.longest_hold() {
            "after holding it for too long"
        } else if lost
            .is_some_and(|(lost_at, jumped)| at + (scene.timeline.jumped() - jumped) < lost_at + rest)
        {
            "before the ports of the shard's lost flows had rested"
        } else {
            return Ok(());
        };
        broken(
            Promise::FailClosed,
            format!("node {} released a packet of {flow:?} {fault}", scene.member.node),
        )
    }

    /// Promise 2: the packet is translated as the reference says, and its flow has the mapping that it had.
    fn check_survival(
        &self,
        id: VersionId,
        from: Side,
        packet: &Packet,
        side: Side,
        bytes: &[u8],
        timeline: &Timeline,
    ) -> Verdict {
        let version = &self.versions[id];
        let due = version.flow.translate(from, packet).map(|packet| packet.forwarded_like(bytes));
        if side == from || due.as_deref() != Some(bytes) {
            return broken(
                Promise::Survival,
                format!("{packet:?} of {:?} came out {side:?} as {bytes:02x?}", version.flow),
            );
        }
        match self.rival(id, self.released.get(&version.flow.inside), 0, timeline) {
            Some(rival) if rival.flow.external != version.flow.external => {
                broken(Promise::Survival, format!("{:?} became {:?}", rival.flow, version.flow))
            }
            _ => Ok(()),
        }
    }

    /// Promise 4: a flow's released packets all lie on one line of versions.
    fn check_order(&mut self, id: VersionId, timeline: &Timeline) -> Verdict {
        let flow = self.versions[id].flow;
        if let Some(rival) = self.rival(id, self.released.get(&flow.inside), 0, timeline) {
            return broken(
                Promise::Order,
                format!(
                    "packets were released from both {:?} and {flow:?}, and neither follows from the other",
                    rival.flow
                ),
            );
        }
        let newest = self.released.entry(flow.inside).or_insert(id);
        *newest = id.max(*newest);
        Ok(())
    }

    /// Promise 3: no other flow has the port, or had it within the rest period.
    fn check_uniqueness(&mut self, id: VersionId, scene: &mut Scene<'_>) -> Verdict {
        let flow = self.versions[id].flow;
        let port = (flow.is_tcp(), flow.external);
        let other = self.ports.get(&port).filter(|&&other| self.versions[other].flow.inside != flow.inside);
        if let Some(rival) =
            self.rival(id, other, self.timeouts.rest - self.timeouts.rest / 1000, scene.timeline)
        {
            return broken(Promise::Uniqueness, format!("{flow:?} has the port of {:?}", rival.flow));
        }
        scene.coverage.add(Situation::PortReused, other.is_some().into());
        let newest = self.ports.entry(port).or_insert(id);
        *newest = id.max(*newest);
        Ok(())
    }

    /// Promise 4 again, for packets that are dropped too: the rightful owner has all that was ever released.
    pub(super) fn check_not_behind(
        &self,
        from: Side,
        packet: &Packet,
        basis: Option<VersionId>,
        era: u32,
        scene: &mut Scene<'_>,
    ) -> Verdict {
        let last = match from {
            Side::Inside => self.released.get(&packet.source),
            Side::Outside => self.ports.get(&(packet.is_tcp(), packet.destination)),
        };
        let Some((last, version)) = last.map(|&last| (last, &self.versions[last])) else { return Ok(()) };
        if version.era != era
            || version.flow.translate(from, packet).is_none()
            || scene.now >= self.surely_lives_until(last, scene.timeline)
        {
            return Ok(());
        }
        let Some(basis) = basis.filter(|&basis| self.descends(basis, last)) else {
            let (node, has) = (scene.member.node, basis.map(|basis| self.versions[basis].flow));
            return broken(
                if has.is_some() { Promise::Order } else { Promise::Survival },
                format!("{:?} has left, but owner {node} has {has:?}", version.flow),
            );
        };
        if self.versions[basis].writer.0 != scene.member {
            let lost = self.versions[basis + 1..].iter().any(|later| later.parent == Some(basis));
            scene.coverage.add(Situation::NewOwnerWasAhead, (basis != last).into());
            scene.coverage.add(Situation::UnreleasedChangeLost, lost.into());
        }
        Ok(())
    }

    /// `other`, if it is on a different line from `id` and the earlier of the two was live, or within `rest` of
    /// that, when the later was written.
    fn rival(
        &self,
        id: VersionId,
        other: Option<&VersionId>,
        rest: Nanos,
        timeline: &Timeline,
    ) -> Option<&Version> {
        let (earlier, later) = (id.min(*other?), id.max(*other?));
        let overlap = self.versions[earlier].era == self.versions[later].era
            && !self.descends(later, earlier)
            && self.versions[later].at < self.surely_lives_until(earlier, timeline) + rest;
        overlap.then(|| &self.versions[*other.expect("it was just used")])
    }

    /// A later packet that was never released, a FIN, may have cut the flow's life short. That is believed only
    /// once it has really run out.
    pub(super) fn surely_lives_until(&self, id: VersionId, timeline: &Timeline) -> Nanos {
        let ended = (id..self.versions.len())
            .filter(|&later| self.versions[later].timed_out && self.descends(later, id));
        ended
            .chain([id])
            .map(|version| self.lives_until(&self.versions[version], timeline))
            .min()
            .expect("it is among them")
    }
}
