//! A thread that runs the real node's rounds, and shows the judge all that they do.

use std::collections::BTreeMap;
use std::sync::Arc;

use keel_cluster::Command;
use keel_functions::{Flow, Layout, Occupancy, Plan};
use keel_state::{Depot, Engine, HashKey, Member, ShardId, Store, Stores, Time};
use rand::prelude::*;

use super::{balance, queues};
use crate::parts::core::{Core, either};
use crate::parts::node::{Input, Thread, Worker};
use crate::parts::sockets::{Datagram, Inbox, Sockets, Step};
use crate::scene::Scene;
use crate::setup::Traffic;
use crate::spy::{Deed, Notebook, Spy};
use crate::world::{Event, World};
use crate::{MICROSECOND, MILLISECOND, Situation, Verdict};

/// Uses tables again, as the real node does.
struct Recycler<L: Layout> {
    plan: Arc<Plan>,
    key: HashKey,
    spare: Option<Store<Flow<L>, Occupancy>>,
}

impl<L: Layout> Stores<Flow<L>, Occupancy> for Recycler<L> {
    fn take(&mut self, size: Option<keel_state::TableSize>) -> Store<Flow<L>, Occupancy> {
        let size = size.unwrap_or_else(|| self.plan.table_size());
        let make =
            || Store::new(size.records as usize, self.key, Occupancy::sized(self.plan.clone(), size.derived));
        self.spare.take_if(|spare| spare.size() == size).unwrap_or_else(make)
    }

    fn retire(&mut self, store: Store<Flow<L>, Occupancy>) {
        self.spare = Some(store.recycle().expect("nothing here damages a table"));
    }
}

impl World {
    fn new_core<L: Layout>(
        &mut self,
        member: Member,
        settings: keel_state::Settings,
        depot: &Depot,
        notebook: &Notebook,
        now: Time,
    ) -> Box<keel_worker::Worker<Spy<L>>> {
        let (plan, key) = (self.setup.plan.clone(), HashKey(self.random.random()));
        let spy = Spy::new(&self.setup, self.random.random(), notebook);
        let stores = Recycler { plan, key, spare: None };
        let engine = Engine::new(member, settings, spy, stores).with_depot(depot.clone());
        Box::new(keel_worker::Worker::new(engine, self.setup.control.probe_interval(), now))
    }

    pub(super) fn new_worker(
        &mut self,
        member: Member,
        worker: usize,
        workers: usize,
        depot: &Depot,
        notebook: &Notebook,
        now: Time,
    ) -> Worker {
        let settings = keel_state::Settings { worker, workers, held_buffers: 3, ..self.setup.engine };
        let core = match self.setup.plan.has_ipv6() || self.setup.realms.is_some() {
            true => Core::Wide(self.new_core(member, settings, depot, notebook, now)),
            false => Core::Narrow(self.new_core(member, settings, depot, notebook, now)),
        };
        let read_size = if self.setup.bulk.is_some() { 1024 } else { 1 << self.random.random_range(0..=5) };
        Worker {
            core,
            sockets: Sockets::new(member, &settings, read_size),
            thread: Thread::default(),
            adopted: BTreeMap::new(),
            slow: None,
            is_awake: false,
        }
    }

    /// Has a worker begin a round, unless it is in one. If it is paused, that will be when it resumes.
    pub fn wake(&mut self, member: Member, number: usize) -> Verdict {
        match std::mem::replace(&mut self.running(member).workers[number].is_awake, true) {
            true => Ok(()),
            false => self.deliver(member, Some(number), Input::Receive),
        }
    }

    pub(super) fn work(&mut self, member: Member, number: usize, input: Input) -> Verdict {
        let now = self.nodes[member.node.index()].clock(self.now);
        if let Input::Command(Command::Adopt(shard, _) | Command::Abandon(shard, _)) = input {
            self.show_copy(member.node.index(), shard);
            // A hairpin that has passed the gate is judged at the next flush, when the entry may name other backups.
            let entry = self.running(member).workers[number].adopted.get(&shard).cloned();
            if let Some(entry) =
                entry.filter(|entry| entry.owner == member && self.setup.traffic == Traffic::Mixed)
            {
                entry.backups.iter().for_each(|backup| self.show_copy(backup.node.index(), shard));
            }
        }
        if let Input::Command(command) = &input {
            self.check_command(member, number, command)?;
        }
        // Every node's calendar is right, since a log can be no better than that.
        let calendar = self.timeline.calendar_ms(self.now);
        let Worker { core, sockets, adopted, .. } = &mut self.running(member).workers[number];
        either!(core, core => core.engine.function_mut().middlebox.set_calendar(calendar));
        sockets.now = now;
        match input {
            Input::Receive => return self.receive(member, number),
            Input::Flush => return self.flush(member, number),
            Input::Emit(side, bytes) => {
                self.rig.plain_mut().hosts.receive(side, &bytes);
                return Ok(());
            }
            Input::Command(command) => {
                match &command {
                    Command::Meet(node) => sockets.meet(node),
                    Command::Adopt(shard, entry) => {
                        sockets.workers.adopt(*shard, entry);
                        adopted.insert(*shard, entry.clone());
                    }
                    _ => {}
                }
                either!(core, core => core.obey(now, command));
            }
            Input::Confirm(shard, event, sinks) => {
                either!(core, core => core.engine.transact(now, shard, |spy, state| spy.middlebox.confirm(state, &event, sinks)));
            }
            _ => {}
        }
        self.wake(member, number)
    }

    fn receive(&mut self, member: Member, number: usize) -> Verdict {
        let Worker { core, sockets, slow, .. } = &mut self.running(member).workers[number];
        either!(core, core => core.receive(sockets, &mut Inbox::default()));
        let (is_flooded, slow) = (sockets.flood.is_some(), *slow);
        self.end_step(member, number, false)?;
        let takes = match is_flooded {
            true => self.spread(MILLISECOND, 4 * MILLISECOND),
            false => self.spread(MICROSECOND, 200 * MICROSECOND),
        };
        // A slow worker waits for its CPU for the rest.
        self.running(member).workers[number].sockets.cpu_time += std::time::Duration::from_nanos(takes);
        self.schedule(slow.unwrap_or(takes), Event::Input(member, Some(number), Input::Flush));
        Ok(())
    }

    fn flush(&mut self, member: Member, number: usize) -> Verdict {
        let Worker { core, sockets, slow, is_awake, .. } = &mut self.running(member).workers[number];
        let paths = either!(core, core => core.flush(sockets)).map(Input::Paths);
        let reports: Vec<_> = either!(core, core => core.engine.poll_report().collect());
        *is_awake = sockets.has_input() || slow.is_some();
        let (is_awake, takes, deadline) =
            (*is_awake, slow.unwrap_or(MICROSECOND), either!(core, core => core.deadline()));
        self.end_step(member, number, true)?;
        balance::check(member, &self.running(member).workers[number])?;
        reports.iter().for_each(|&report| self.note_report(member, report));
        reports.into_iter().map(Input::Report).chain(paths).for_each(|news| self.post(member, None, news));
        match is_awake {
            true => self.schedule(takes, Event::Input(member, Some(number), Input::Receive)),
            false => self.wake_at(member, Some(number), deadline),
        }
        Ok(())
    }

    /// Judges one half of a round, and carries what it sent.
    fn end_step(&mut self, member: Member, number: usize, flushing: bool) -> Verdict {
        let hold = self.setup.engine.hold;
        let process = self.running(member);
        let (sockets, deeds) = (&mut process.workers[number].sockets, process.notebook.take());
        let mut step = std::mem::take(&mut sockets.step);
        let for_peers = self.follow_exits(member, &mut step);
        let sockets = &self.running(member).workers[number].sockets;
        if !flushing {
            queues::check_reads(member, sockets, &step, &deeds, for_peers)?;
        }
        queues::check_sends(member, sockets, &step, hold)?;
        self.coverage.add(Situation::StaleInputDropped, step.stale_packets as u64);
        self.judge_step(member, number, deeds, &step, flushing)?;
        self.spring_trap(member, step.read_the_log, !(step.released.is_empty() && step.approved.is_empty()));
        self.dispatch(member, number, step);
        Ok(())
    }

    /// A packet that goes by an exit is judged at its gate, since it may leave from then on. It may then leave once, unchanged, by
    /// that exit. Anything else is left for the judge, who knows of no such packet. Returns how many did.
    fn follow_exits(&mut self, member: Member, step: &mut Step) -> usize {
        let before = step.released.len();
        step.released.retain(|(side, bytes, _)| {
            let at = self.for_exits.iter().position(|it| (it.0, it.1, &it.2) == (member, *side, bytes));
            at.map(|at| self.for_exits.swap_remove(at)).is_none()
        });
        self.for_exits.append(&mut step.for_exits);
        let left = before - step.released.len();
        self.coverage.add(Situation::LeftByExit, left as u64);
        left
    }

    /// Lets the judge see what a node has in a shard, before that can be thrown away.
    pub(super) fn show_copy(&mut self, node: usize, shard: ShardId) {
        let Some(process) = &self.nodes[node].process else { return };
        self.rig.look_at(process, shard);
    }

    fn judge_step(
        &mut self,
        member: Member,
        number: usize,
        deeds: Vec<Deed>,
        step: &Step,
        flushing: bool,
    ) -> Verdict {
        let process = self.nodes[member.node.index()].process.as_ref().expect("it is still there");
        let worker = &process.workers[number];
        let (adopted, stored) = (&worker.adopted, &self.etcd.contents.entries);
        let mut scene = Scene {
            now: self.now,
            member,
            worker: number,
            heard_at: worker.sockets.heard_at,
            is_flushing: flushing,
            has_way_out: process.control.has_exits() || !self.network.unrouted.contains(&member.node.index()),
            adopted,
            stored,
            nodes: &self.nodes,
            plan: &self.setup.plan,
            timeline: &self.timeline,
            lineages: &mut self.lineages,
            coverage: &mut self.coverage,
        };
        self.rig.judge_step(deeds, step, &mut scene)
    }

    fn dispatch(&mut self, from: Member, worker: usize, step: Step) {
        for datagram in step.sent {
            let (to, thread) = (datagram.to, Some(datagram.to_worker));
            self.transmit(from, to, thread, Input::Datagram(Datagram { sent_at: self.now, ..datagram }));
        }
        for (shard, report) in step.reports {
            self.sink(from, worker, shard, &report);
        }
        // The hosts of other traffic go by what its judge has seen.
        let is_plain = self.setup.traffic == Traffic::Plain;
        for (side, bytes) in step.emitted.into_iter().filter(|_| is_plain) {
            self.schedule(MICROSECOND, Event::Input(from, Some(worker), Input::Emit(side, bytes)));
        }
    }
}
