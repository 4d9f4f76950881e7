//! A scenario of its own: faults that keep shards from forwarding for longer than their flows' timeouts (rule 9).
//!
//! Some flows are kept alive by one end, which is silent for over half a timeout at a time, but never for a whole one of service. They must all keep their
//! mappings. The rest are idle, and must fall asleep although the faults never stop for as long as a timeout, and expire once they do.

use std::net::SocketAddrV4;

use keel_functions::Flow;
use keel_state::{ShardId, Side, Slot};
use rand::prelude::*;

use super::Remedy;
use crate::setup::{Setup, Timeouts, Traffic};
use crate::traffic::PacketId;
use crate::world::World;
use crate::{MILLISECOND, Nanos, Overrides, Promise, SECOND, Situation, Verdict, broken};

const TIMEOUT: Nanos = 5 * SECOND;
/// An end repeats a packet this often until it arrives, for longer than any break that is no outage. Then it falls silent.
const RETRY: Nanos = 100 * MILLISECOND;
const TRIES: usize = 15;
const LONGEST_SILENCE: Nanos = 3 * SECOND;
/// The judge and an owner look at different moments, so they may disagree on a break that is nearer to a second.
const SURE_OUTAGE: Nanos = SECOND + 100 * MILLISECOND;
/// An end whose tries have all fallen into outages does not stay silent beyond this, since its flow would rightly expire.
const LAST_CHANCE: Nanos = TIMEOUT - SECOND / 2;

#[derive(Clone, Copy, Debug)]
enum Outage {
    /// One side leaves the routes, with any shard that lies wholly on it.
    Split,
    /// Every node is cut off from every other.
    Shatter,
    NoRouters,
    /// One shard is left with no owner, and another with no backup.
    CrashWithoutEtcd,
    PauseWithoutEtcd,
    PauseOfAll,
    /// The first shard's backup stalls and is replaced, and then its owner crashes. The new backup may have to wait for the old.
    WaitForKeptCopy,
}

/// A flow, and the end that keeps it alive.
struct Talker {
    conversation: usize,
    external: SocketAddrV4,
    side: Side,
    speaks_at: Nanos,
    /// How many packets it has sent since its last silence, and the last of them if a router had a next hop for it.
    tries: usize,
    last: Option<PacketId>,
    idleness: Idleness,
}

/// How much of its timeout a flow has used up by rule 9, going by when the judge saw its shard serve.
#[derive(Default)]
struct Idleness {
    used: Nanos,
    served_at: Nanos,
    has_had_outage: bool,
}

impl Idleness {
    fn since(now: Nanos) -> Self {
        Self { served_at: now, ..Self::default() }
    }

    /// The first outage starts the count again, and a later one only stops it.
    fn note_service(&mut self, at: Nanos) {
        match at.saturating_sub(self.served_at) {
            gap @ ..SURE_OUTAGE => self.used += gap,
            _ if self.has_had_outage => {}
            _ => (self.used, self.has_had_outage) = (0, true),
        }
        self.served_at = self.served_at.max(at);
    }
}

impl World {
    pub fn for_outages(seed: u64, overrides: Overrides) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let timeouts = Timeouts { udp: TIMEOUT, tcp: TIMEOUT, transitory: TIMEOUT, rest: 0 };
        let setup = Setup::draw_with(&mut random, overrides, Traffic::Plain, Some(timeouts));
        let mut world = Self::with_setup(random, Setup { chaos: false, ..setup });
        (world.faults.until, world.faults.ambushes) = (0, false);
        world
    }

    pub fn run_outages(&mut self) -> Verdict {
        (0..self.nodes.len()).for_each(|node| self.start(node));
        self.wait_until_whole()?;
        let mut talkers = self.open_talkers()?;
        let idle: Vec<_> = talkers.split_off(talkers.len() * 2 / 3);

        for _ in 0..2 {
            let lasts = self.random.random_range(2 * SECOND..2 * TIMEOUT);
            self.begin_outage(lasts, &mut talkers)?;
            self.talk_for(lasts, &mut talkers)?;
            while !self.is_whole() || !self.is_placed() {
                if self.now > 20 * TIMEOUT {
                    return self.wait_until_whole();
                }
                self.talk_for(RETRY, &mut talkers)?;
            }
            if self.random.random() {
                // The grace must outlast a failover.
                let node = self.random.random_range(0..self.nodes.len());
                self.stop_on_purpose(node);
                while !self.is_whole() && self.now < 20 * TIMEOUT {
                    self.talk_for(RETRY, &mut talkers)?;
                }
            }
        }
        // More than a timeout of service in all, but never half of one at a time.
        for _ in 0..5 {
            self.take_routers((0..self.nodes.len()).collect(), 3 * SECOND / 2);
            self.talk_for(7 * SECOND / 2, &mut talkers)?;
        }
        self.expect_none(&idle, |it| !it.is_asleep(), "never falls asleep")?;
        self.talk_for(TIMEOUT - SECOND, &mut talkers)?;
        self.expect_none(&idle, |_| true, "never expires")?;
        for talker in &talkers {
            let is_reached = self.gets_through(talker.conversation, Side::Outside)?;
            if !is_reached || self.rig.plain().hosts.external(talker.conversation) != Some(talker.external) {
                return self.report_lost(talker);
            }
        }
        self.recover()
    }

    /// A flow for each subscriber, of which no shard has enough to be short of room.
    fn open_talkers(&mut self) -> Result<Vec<Talker>, crate::Violation> {
        let mut talkers = Vec::new();
        for subscriber in 0..self.setup.subscribers {
            let is_tcp = self.random.random();
            let conversation = self.converse(subscriber, is_tcp, 7000);
            // Enough for a handshake.
            for side in [Side::Inside, Side::Outside, Side::Inside] {
                self.gets_through(conversation, side)?;
            }
            let side = if self.random.random_ratio(1, 3) { Side::Inside } else { Side::Outside };
            let idleness = Idleness::since(self.now);
            let talker = |external| Talker {
                conversation,
                external,
                side,
                speaks_at: 0,
                tries: 0,
                last: None,
                idleness,
            };
            talkers.extend(self.rig.plain().hosts.external(conversation).map(talker));
        }
        talkers.shuffle(&mut self.random);
        Ok(talkers)
    }

    fn begin_outage(&mut self, lasts: Nanos, talkers: &mut [Talker]) -> Verdict {
        use Outage::*;
        let kinds = [
            Split,
            Split,
            Shatter,
            NoRouters,
            CrashWithoutEtcd,
            PauseWithoutEtcd,
            PauseOfAll,
            WaitForKeptCopy,
        ];
        let kind = *kinds.choose(&mut self.random).expect("there are some");
        self.note(format!("{kind:?} for {} ms", lasts / MILLISECOND));
        self.begin_anew_if_whole();
        let nodes: Vec<_> = (0..self.nodes.len()).collect();
        let entry = self.etcd.contents.entries[0].as_ref().expect("the cluster is whole");
        let (owner, backup) = (entry.owner.node.index(), entry.backups[0].node.index());
        if matches!(kind, CrashWithoutEtcd | PauseWithoutEtcd) {
            self.etcd.down += 1;
            self.later(lasts, Remedy::EtcdUp);
        }
        match kind {
            Split => {
                let from_etcd = self.random.random();
                self.partition(&[owner, backup], [true; 2], from_etcd, lasts);
            }
            Shatter => nodes.iter().for_each(|&node| self.partition(&[node], [true; 2], false, lasts)),
            NoRouters => self.take_routers(nodes, lasts),
            CrashWithoutEtcd => self.crash(owner),
            PauseWithoutEtcd => self.pause_for(owner, Situation::Pause, lasts),
            PauseOfAll => nodes.iter().for_each(|&node| self.pause_for(node, Situation::Pause, lasts)),
            WaitForKeptCopy => {
                self.pause_for(backup, Situation::Pause, lasts);
                while self.etcd.contents.entries[0].as_ref().is_some_and(|it| it.past.is_empty())
                    && !self.faults.is_quiet()
                {
                    self.run_for(MILLISECOND / 4)?;
                    self.talk(talkers)?;
                }
                self.crash(owner);
            }
        }
        Ok(())
    }

    fn talk_for(&mut self, lasts: Nanos, talkers: &mut [Talker]) -> Verdict {
        let until = self.now + lasts;
        while self.now < until {
            self.talk(talkers)?;
            self.run_for(RETRY / 4)?;
        }
        Ok(())
    }

    fn talk(&mut self, talkers: &mut [Talker]) -> Verdict {
        let now = self.now;
        for talker in talkers {
            talker.idleness.note_service(self.rig.plain().judge.service.last_seen(self.shard_of(talker)));
            if talker.tries == 0 && talker.idleness.used >= LAST_CHANCE {
                talker.speaks_at = now;
            }
            if talker.speaks_at > now {
                continue;
            }
            if self.rig.plain().hosts.external(talker.conversation) != Some(talker.external) {
                return self.report_lost(talker);
            }
            let has_arrived = talker.last.take().is_some_and(|id| self.rig.plain().hosts.has_arrived(id));
            if has_arrived {
                talker.idleness = Idleness::since(talker.speaks_at - RETRY);
            }
            if has_arrived || talker.tries == TRIES {
                talker.tries = 0;
                talker.speaks_at = now + self.random.random_range(TIMEOUT / 2..=LONGEST_SILENCE);
            } else {
                talker.last = self.speak(talker.conversation, talker.side);
                (talker.tries, talker.speaks_at) = (talker.tries + 1, now + RETRY);
            }
        }
        Ok(())
    }

    fn shard_of(&self, talker: &Talker) -> ShardId {
        self.setup.plan.shard_of_subscriber(*self.rig.plain().hosts.inside(talker.conversation).ip())
    }

    /// Fails if any copy has such a record of one of the `idle` flows.
    fn expect_none(&self, idle: &[Talker], is_such: fn(&Flow) -> bool, what: &str) -> Verdict {
        for talker in idle {
            let (inside, shard) = (self.rig.plain().hosts.inside(talker.conversation), self.shard_of(talker));
            let stores = self.nodes.iter().flat_map(|node| node.process.as_ref()?.store(shard));
            if stores
                .flat_map(|store| store.records_from(Slot(0)))
                .any(|(_, it)| it.inside() == inside && is_such(it))
            {
                return broken(
                    Promise::Recovery,
                    format!("{} {what}", self.rig.plain().judge.describe(inside)),
                );
            }
        }
        Ok(())
    }

    fn report_lost(&self, talker: &Talker) -> Verdict {
        let flow = self.rig.plain().judge.describe(self.rig.plain().hosts.inside(talker.conversation));
        broken(Promise::Survival, format!("{flow} has lost {}, though its end kept trying", talker.external))
    }
}

#[cfg(test)]
mod tests {
    use rayon::prelude::*;

    use super::*;

    /// Its owner and backup hear the others and are not heard, and so leave the routes. The others' hand-offs go on arriving.
    #[test]
    fn a_shard_that_goes_on_forwarding_in_a_one_way_partition_has_no_outage() {
        let scenario = |world: &mut World| {
            (0..world.nodes.len()).for_each(|node| world.start(node));
            world.wait_until_whole()?;
            world.run_for(3 * SECOND)?;
            let mut talkers = world.open_talkers()?;
            let idle = talkers.split_off(talkers.len() / 2);
            let entry = world.etcd.contents.entries[0].as_ref().expect("the cluster is whole");
            let side = Vec::from_iter(entry.holders().map(|it| it.node.index()));
            world.partition(&side, [true, false], true, 3 * TIMEOUT / 2);
            world.talk_for(TIMEOUT, &mut talkers)?;
            assert!(world.nodes[side[0]].process.as_ref().is_some_and(|it| it.control.is_withdrawn()));
            world.talk_for(TIMEOUT, &mut talkers)?;
            world.expect_none(&idle, |it| it.is_flow() && !it.is_asleep(), "was given more time")
        };
        (0..16).into_par_iter().for_each(|seed| {
            let overrides = Overrides { nodes: Some(5), copies: Some(2), shards: Some(10) };
            let mut world = World::for_outages(seed, overrides);
            (world.setup.zones, world.format) = (None, keel_state::Formats::RUNTIME.newest);
            world.network.calm_down();
            crate::play(world, scenario).unwrap_or_else(|violation| panic!("with seed {seed}, {violation}"));
        });
    }
}
