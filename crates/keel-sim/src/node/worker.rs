//! A thread that runs an `Engine`, and shows the judge all that it does.

use std::collections::BTreeMap;
use std::sync::Arc;

use keel_functions::{Flow, Occupancy, Plan};
use keel_state::{Channel, Engine, Entry, HashKey, Member, Output, Released, ShardId, Side, Store, Stores};
use rand::prelude::*;

use super::{Input, Thread};
use crate::scene::Scene;
use crate::setup::Traffic;
use crate::spy::{Deed, Notebook, Spy};
use crate::world::{Event, World};
use crate::{MICROSECOND, Nanos, Verdict};

pub struct Worker {
    pub engine: Engine<Spy>,
    pub thread: Thread,
    pub adopted: BTreeMap<ShardId, Entry>,
    flush_due: bool,
    /// When the newest message that it has had from another node was sent.
    heard_at: Nanos,
}

/// Uses tables again, as the real node does.
struct Recycler {
    plan: Arc<Plan>,
    key: HashKey,
    spare: Option<Store<Flow, Occupancy>>,
}

impl Stores<Flow, Occupancy> for Recycler {
    fn take(&mut self) -> Store<Flow, Occupancy> {
        let make = || Store::new(self.plan.records_per_shard(), self.key, Occupancy::new(self.plan.clone()));
        self.spare.take().unwrap_or_else(make)
    }

    fn retire(&mut self, mut store: Store<Flow, Occupancy>) {
        store.clear();
        self.spare = Some(store);
    }
}

#[derive(Default)]
struct Outbox {
    /// Messages to one worker share a datagram, as on the real network.
    datagrams: Vec<(Member, ShardId, Channel, Vec<u8>)>,
    released: Vec<(Side, Vec<u8>)>,
    reports: Vec<(ShardId, Vec<u8>)>,
}

impl Output for Outbox {
    fn send(&mut self, to: Member, shard: ShardId, channel: Channel, head: &[u8], body: &[u8]) {
        match self.datagrams.last_mut() {
            Some(last) if (last.0, last.1, last.2) == (to, shard, channel) && last.3.len() < 256 => {
                last.3.extend([head, body].concat())
            }
            _ => self.datagrams.push((to, shard, channel, [head, body].concat())),
        }
    }

    fn transmit(&mut self, packet: Released<'_>) {
        self.released.push((packet.side(), packet.bytes().to_vec()));
    }

    fn report(&mut self, shard: ShardId, report: &[u8]) {
        self.reports.push((shard, report.to_vec()));
    }
}

impl World {
    pub(super) fn new_worker(
        &mut self,
        member: Member,
        worker: usize,
        workers: usize,
        notebook: &Notebook,
    ) -> Worker {
        let (plan, key) = (self.setup.plan.clone(), HashKey(self.random.random()));
        let spy = Spy::new(&self.setup, self.random.random(), notebook);
        let stores = Recycler { plan, key, spare: None };
        let engine =
            Engine::new(member, keel_state::Settings { worker, workers, ..self.setup.engine }, spy, stores);
        Worker { engine, thread: Thread::default(), adopted: BTreeMap::new(), flush_due: false, heard_at: 0 }
    }

    pub(super) fn work(&mut self, member: Member, number: usize, input: Input) -> Verdict {
        let now = self.nodes[member.node.index()].clock(self.now);
        let (mut outbox, flushing) = (Outbox::default(), matches!(input, Input::Flush));
        let acknowledged = matches!(input, Input::Datagram { channel: Channel::Log, .. });
        if let Input::Adopt(shard, _) | Input::Abandon(shard, _) = input {
            self.show_copy(member.node.index(), shard);
        }
        let process =
            self.nodes[member.node.index()].process.as_mut().expect("its input has just been delivered");
        let worker = &mut process.workers[number];
        // Every node's calendar is right, since a log can be no better than that.
        worker.engine.function_mut().middlebox.set_calendar(self.timeline.calendar_ms(self.now));
        match input {
            Input::Emit(side, bytes) => {
                self.hosts.receive(side, &bytes);
                return Ok(());
            }
            Input::Packet(side, bytes) => {
                worker.engine.handle_packets(now, [(side, &bytes[..])], &mut outbox)
            }
            Input::Datagram { from, channel, bytes, sent_at } => {
                if channel == Channel::Log && from.node != member.node {
                    worker.heard_at = worker.heard_at.max(sent_at);
                }
                worker.engine.handle_datagram(now, from, &bytes, &mut outbox);
            }
            Input::Adopt(shard, entry) => {
                worker.engine.adopt(now, shard, &entry);
                worker.adopted.insert(shard, entry);
            }
            Input::Stop(shard, epoch) => worker.engine.stop(now, shard, epoch),
            Input::Abandon(shard, epoch) => worker.engine.abandon(shard, epoch),
            Input::Detour(detours) => worker.engine.set_detours(detours),
            Input::Confirm(shard, event, sinks) => {
                worker.engine.transact(now, shard, |spy, state| spy.middlebox.confirm(state, &event, sinks));
            }
            Input::Flush => worker.engine.flush(now, &mut outbox),
            _ => {}
        }
        let round_begins = !flushing && !worker.flush_due;
        worker.flush_due = !flushing;
        if round_begins {
            worker.engine.tick(now);
        }
        let (reports, deadline): (Vec<_>, _) =
            (worker.engine.poll_report().collect(), worker.engine.deadline());
        let deeds = process.notebook.take();
        self.judge_step(member, number, deeds, &outbox, flushing)?;

        self.spring_trap(member, acknowledged, !outbox.released.is_empty());
        self.dispatch(member, number, outbox);
        reports.into_iter().for_each(|report| self.post(member, None, Input::Report(report)));
        if round_begins {
            let delay = self.spread(MICROSECOND, 200 * MICROSECOND);
            self.schedule(delay, Event::Input(member, Some(number), Input::Flush));
        } else if flushing {
            self.wake_at(member, Some(number), deadline);
        }
        Ok(())
    }

    /// Lets the judge see what a node has in a shard, before that can be thrown away.
    pub(super) fn show_copy(&mut self, node: usize, shard: ShardId) {
        let Some(process) = &self.nodes[node].process else { return };
        match &mut self.mixed {
            Some(mixed) => mixed.copies.look_at(process, shard, None),
            None if self.bulk.is_some() => {}
            None => self.judge.look_at(process, shard, None),
        }
    }

    fn judge_step(
        &mut self,
        member: Member,
        number: usize,
        deeds: Vec<Deed>,
        outbox: &Outbox,
        flushing: bool,
    ) -> Verdict {
        let process = self.nodes[member.node.index()].process.as_ref().expect("it is still there");
        let worker = &process.workers[number];
        let (adopted, stored) = (&worker.adopted, &self.etcd.contents.entries);
        let mut scene = Scene {
            now: self.now,
            member,
            worker: number,
            heard_at: worker.heard_at,
            adopted,
            stored,
            nodes: &self.nodes,
            plan: &self.setup.plan,
            timeline: &self.timeline,
            coverage: &mut self.coverage,
        };
        let (mut deeds, mut released) = (deeds.into_iter(), outbox.released.iter());
        if let Some(mixed) = &mut self.mixed {
            deeds.try_for_each(|deed| mixed.witness(deed, &mut scene))?;
            released.try_for_each(|(side, bytes)| mixed.release(*side, bytes, false, &mut scene))?;
            outbox
                .reports
                .iter()
                .try_for_each(|(shard, bytes)| mixed.release_report(*shard, bytes, &mut scene))?;
        } else if let Some(bulk) = &mut self.bulk {
            deeds.try_for_each(|deed| bulk.witness(deed, &mut scene))?;
            released.try_for_each(|(side, bytes)| bulk.release(*side, bytes, &mut scene))?;
        } else {
            deeds.try_for_each(|deed| self.judge.witness(deed, flushing, &mut scene))?;
            released.try_for_each(|(side, bytes)| self.judge.release(*side, bytes, &mut scene))?;
        }
        Ok(())
    }

    fn dispatch(&mut self, from: Member, worker: usize, outbox: Outbox) {
        for (to, shard, channel, bytes) in outbox.datagrams {
            let knows = self.running(from).control.members().iter().any(|node| node.member == to);
            let receiver =
                self.nodes[to.node.index()].process.as_ref().filter(|process| knows && process.member == to);
            if let Some((to, workers)) = receiver.map(|process| (process.member, process.workers.len())) {
                self.transmit(
                    from,
                    to,
                    Some(shard.worker(workers)),
                    Input::Datagram { from, channel, bytes, sent_at: self.now },
                );
            }
        }
        for (shard, report) in outbox.reports {
            self.sink(from, worker, shard, &report);
        }
        // The hosts of other traffic go by what its judge has seen.
        let is_plain = self.setup.traffic == Traffic::Plain;
        for (side, bytes) in outbox.released.into_iter().filter(|_| is_plain) {
            self.schedule(MICROSECOND, Event::Input(from, Some(worker), Input::Emit(side, bytes)));
        }
    }
}
