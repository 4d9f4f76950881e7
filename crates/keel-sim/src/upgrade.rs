//! An operator who upgrades nodes, rolls some back and finishes, while the faults go on (rule 20).
//!
//! Release N speaks the function's formats N-1 and N. They lay a record out alike, so the judge goes by what each worker has been
//! told to write. The operator also installs releases that are too old or too new, and acts on readings of etcd that are out of date.

use keel_cluster::{Command, Registration, UpgradeStage, writes_only};
use keel_state::{Entry, Epoch, Format, Formats, Member, ShardId};
use rand::prelude::*;

use crate::parts::etcd::News;
use crate::parts::faults::Blow;
use crate::parts::node::Input;
use crate::parts::operator::Upgrade;
use crate::world::{Event, World};
use crate::{MILLISECOND, Nanos, Promise, SECOND, Situation, Verdict, broken};

/// The first has only the runtime's older format, so the first upgrade raises that too.
fn formats_of(release: u8) -> Formats {
    match release {
        0 => Formats::only(Formats::RUNTIME.oldest),
        _ => Formats::with_function(release - 1..=release),
    }
}

impl World {
    pub fn run_upgrade(&mut self) -> Verdict {
        let (nodes, shards) = (self.nodes.len(), self.setup.control.shards);
        self.upgrade = Some(Upgrade {
            in_use: Formats::only(formats_of(0).newest),
            // A run is too short for every node to be restarted.
            installed: (0..nodes).map(|_| u8::from(!self.random.random_ratio(1, nodes as u32))).collect(),
            finish_from: self.random.random_range(SECOND..self.faults.until),
            raising: None,
            oldest_record: vec![0; shards],
            raised_in: vec![Epoch(u32::MAX); shards],
            told: Vec::new(),
        });
        self.schedule(SECOND, Event::Upgrade);
        self.run()
    }

    /// What the program speaks with which a node joins. If the installed one stays out, the operator puts in one that fits.
    pub fn admitted_formats(&mut self, node: usize) -> Formats {
        let Some(Upgrade { in_use, installed, .. }) = &mut self.upgrade else { return Formats::RUNTIME };
        if formats_of(installed[node]).check(*in_use).is_err() {
            installed[node] = in_use.newest.function;
            self.coverage.reach(Situation::ReleaseStayedOut);
        }
        formats_of(installed[node])
    }

    /// Every answer of etcd comes with the formats in use.
    pub fn answer_with_formats(&mut self, member: Member, delay: Nanos) {
        if let Some(Upgrade { in_use, .. }) = self.upgrade {
            self.schedule(delay, Event::Input(member, None, Input::Etcd(News::Formats(in_use))));
        }
    }

    /// The operator's next step.
    pub fn tend_upgrade(&mut self) -> Verdict {
        self.check_all_can_read()?;
        if self.now < self.faults.until && self.random.random_ratio(1, 4) {
            self.install();
        }
        if self.now >= self.operator().finish_from && self.etcd.down == 0 && !self.faults.is_restoring() {
            self.finish();
        }
        let delay = self.spread(5 * MILLISECOND, 100 * MILLISECOND);
        self.schedule(delay, Event::Upgrade);
        Ok(())
    }

    /// A worker must have a format before any entry that was written after it, or it could write old records into a converted shard.
    pub fn check_command(&mut self, member: Member, worker: usize, command: &Command) -> Verdict {
        let Some(Upgrade { in_use, raised_in, told, .. }) = &mut self.upgrade else { return Ok(()) };
        match command {
            &Command::UseFormat(format) => told.push((member, worker, format)),
            Command::Adopt(shard, entry) if entry.epoch > raised_in[shard.index()] => {
                let format = in_use.newest;
                if !told.contains(&(member, worker, format)) && self.formats_of_run(member).oldest != format {
                    let what = format!(
                        "{member:?} has shard {shard}'s epoch {}, and not format {format}",
                        entry.epoch
                    );
                    return broken(Promise::Survival, what);
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn operator(&mut self) -> &mut Upgrade {
        self.upgrade.as_mut().expect("this run has an upgrade")
    }

    fn formats_of_run(&self, member: Member) -> Formats {
        let own = self.process(member).and_then(|process| process.control.members().get(member.node));
        own.expect("a running node knows itself").formats
    }

    fn check_all_can_read(&self) -> Verdict {
        let Some(Upgrade { oldest_record, told, .. }) = &self.upgrade else { return Ok(()) };
        let written = told.iter().map(|(.., format)| format.function).chain(oldest_record.iter().copied());
        let (oldest, newest) = (oldest_record.iter().copied().min(), written.max());
        for process in self.nodes.iter().flat_map(|node| &node.process) {
            let speaks = self.formats_of_run(process.member);
            if Some(speaks.oldest.function) > oldest || Some(speaks.newest.function) < newest {
                let what = format!(
                    "{:?} speaks {speaks}, among records of {oldest:?} to {newest:?}",
                    process.member
                );
                return broken(Promise::Survival, what);
            }
        }
        Ok(())
    }

    /// Mostly the next release, on a node that lacks it.
    fn install(&mut self) {
        let next = self.operator().in_use.oldest.function + 1;
        let lacks_it = |node: &&Registration| node.formats.newest.function < next;
        let behind =
            self.etcd.contents.registrations.iter().flatten().filter(lacks_it).choose(&mut self.random);
        let (node, release) = match behind {
            _ if self.random.random_ratio(1, 8) => {
                (self.random.random_range(0..self.nodes.len()), self.random.random_range(0..=next + 1))
            }
            Some(node) => (node.member.node.index(), next),
            None => return,
        };
        let before = std::mem::replace(&mut self.operator().installed[node], release);
        let situation = if release < before { Situation::RolledBack } else { Situation::Upgraded };
        self.ambush(node, Blow::Crash, situation);
    }

    /// One step of `keel upgrade finish`.
    fn finish(&mut self) {
        let (registrations, in_use) = (self.etcd.contents.registrations.clone(), self.operator().in_use);
        match (self.operator().raising.take(), UpgradeStage::of(in_use, registrations.iter().flatten())) {
            (Some((next, read)), _) if read == registrations => {
                let epochs =
                    self.etcd.contents.entries.iter().map(|it| it.as_ref().map_or(Epoch(0), |it| it.epoch));
                self.operator().raised_in = epochs.collect();
                self.coverage.add(Situation::FormatRaisedDuringFault, (!self.faults.is_quiet()).into());
                self.set_formats(next);
            }
            (_, UpgradeStage::Ready(next)) => self.operator().raising = Some((next, registrations)),
            (_, UpgradeStage::Converting) => {
                for (shard, entry) in (0..).map(ShardId).zip(self.etcd.contents.entries.clone()) {
                    if entry.is_none_or(|entry| self.can_convert(shard, &entry, in_use.newest))
                        && self.random.random()
                    {
                        self.operator().oldest_record[shard.index()] = in_use.newest.function;
                    }
                }
                if self.operator().oldest_record.iter().all(|&format| format == in_use.newest.function) {
                    self.coverage.reach(Situation::UpgradeFinished);
                    self.set_formats(Formats::only(in_use.newest));
                }
            }
            _ => {}
        }
    }

    fn can_convert(&self, shard: ShardId, stored: &Entry, format: Format) -> bool {
        self.process(stored.owner).filter(|owner| !owner.is_hindered(self.now)).is_some_and(|owner| {
            let adopted = owner.control.map().get(shard).map_or(Epoch(0), |entry| entry.epoch);
            writes_only(format, stored, owner.control.formats().newest, adopted)
        })
    }

    fn set_formats(&mut self, in_use: Formats) {
        self.note(format!("the cluster uses format {in_use}"));
        self.operator().in_use = in_use;
        self.publish(&News::Formats(in_use));
    }
}
