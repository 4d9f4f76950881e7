//! Notes on disk that the node is running, so that its next run can tell for how long it was down. Ports that have rested
//! through a blackout then need not rest again (rule 11). The note also tells etcd's guard what the node
//! had seen (rule 16). And it names the newest format that any of the node's files may be in (rule 20).

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, Condvar, Mutex};
use std::time::Duration;

use anyhow::{Result, bail};
use keel_etcd::Contents;
use keel_state::{Format, Member, Since};
use serde::{Deserialize, Serialize};
use tracing::{info, warn};

use crate::config::{Config, Node};
use crate::formats_in_use::FormatsInUse;
use crate::process::{calendar_ms, spawn};

const NOTE_EVERY: Duration = Duration::from_secs(1);
/// For how long a node may have gone on after its last note that reached the disk.
const MARGIN: Duration = Duration::from_secs(5);
/// Every note has this length, so that it replaces the last within one sector.
const LENGTH: usize = 512;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Note {
    run: Member,
    at: Reading,
    /// The cluster id of the etcd that it last believed.
    etcd_id: u64,
    revision: i64,
    format: Option<Format>,
    /// The longest that a port may then have had to rest. An etcd that is restored may have a policy with less.
    #[serde(default, skip_serializing_if = "Since::<17>::omits", deserialize_with = "Since::<17>::read")]
    rest_ms: u64,
}

/// What a note has in every format.
#[derive(Deserialize)]
struct Stamp {
    format: Option<Format>,
}

/// A revision, which means something only in its own etcd.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Seen {
    pub etcd_id: u64,
    pub revision: i64,
}

/// The latest revision that this run has seen of the etcd which it believes. A new one is noted at once.
#[derive(Clone, Default)]
pub(crate) struct SeenRevision(Arc<(Mutex<Seen>, Condvar)>);

impl SeenRevision {
    /// `stored` is from a confirmed etcd. One that was wiped or restored counts its revisions anew.
    pub fn raise(&self, &Contents { etcd_id, revision, .. }: &Contents) {
        let (seen, has_changed) = &*self.0;
        let mut seen = seen.lock().expect("a panic ends the process");
        let new = match [0, seen.etcd_id].contains(&etcd_id) {
            true => Seen { revision: revision.max(seen.revision), ..*seen },
            false => Seen { etcd_id, revision },
        };
        if std::mem::replace(&mut *seen, new) != new {
            has_changed.notify_one();
        }
    }

    /// Returns once it differs from `noted`, or the next note is due.
    fn after(&self, noted: Seen) -> Seen {
        let (seen, has_changed) = &*self.0;
        let seen = seen.lock().expect("a panic ends the process");
        *has_changed.wait_timeout_while(seen, NOTE_EVERY, |it| *it == noted).expect("likewise").0
    }
}

/// The server's clocks at one moment.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Reading {
    wall_ms: u64,
    /// The most by which that may be wrong, if the clock is synchronised.
    error_ms: Option<u64>,
    boot_id: String,
    uptime_ms: u64,
}

impl Reading {
    fn now(node: &Node) -> Self {
        let error = keel_io::calendar_error().or(node.trust_wall_clock.then_some(Duration::ZERO));
        Self {
            wall_ms: calendar_ms(),
            error_ms: error.map(|error| error.as_millis() as u64),
            boot_id: fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default(),
            uptime_ms: keel_io::uptime().as_millis() as u64,
        }
    }

    /// The least time that can have passed since `earlier`. Only a wall clock that was synchronised at both ends shows any.
    fn since(&self, earlier: &Self) -> Option<Duration> {
        let error_ms = self.error_ms?.saturating_add(earlier.error_ms?);
        let mut passed_ms = self.wall_ms.saturating_sub(earlier.wall_ms).saturating_sub(error_ms);
        // With no reboot between, the boot clock gives away a wall clock that was set forward.
        if self.boot_id == earlier.boot_id {
            passed_ms = passed_ms.min(self.uptime_ms.saturating_sub(earlier.uptime_ms));
        }
        Some(Duration::from_millis(passed_ms))
    }

    /// The same for the time since a run ended that was still going at `earlier`, if neither the wall clock nor the note's age is trusted.
    /// No run outlasts a reboot.
    fn since_reboot(&self, earlier: &Self) -> Duration {
        Duration::from_millis(if self.boot_id == earlier.boot_id { 0 } else { self.uptime_ms })
    }
}

impl Note {
    /// The map in another etcd may not say who last had the shards.
    fn downtime_in(&self, etcd_id: u64, last: Member, now: &Reading, is_trusted: bool) -> Duration {
        let most = if is_trusted { Duration::MAX } else { now.since_reboot(&self.at) };
        if self.etcd_id == etcd_id { self.downtime(last, now).min(most) } else { Duration::ZERO }
    }

    /// A note of any run but the `last` that registered is from an old disk.
    fn downtime(&self, last: Member, now: &Reading) -> Duration {
        now.since(&self.at).filter(|_| self.run == last).unwrap_or_default().saturating_sub(MARGIN)
    }
}

fn read(path: &Path) -> Option<Note> {
    serde_json::from_slice(&fs::read(path).ok()?).ok()
}

/// The newest that the node has known to be in use.
pub(crate) fn stamped_format(path: &Path) -> Option<Format> {
    serde_json::from_slice::<Stamp>(&fs::read(path).ok()?).ok()?.format
}

/// Fails if a later release may have written this node's files. etcd would say so too, unless it was restored or made anew.
pub(crate) fn check_format(config: &Config) -> Result<()> {
    let (path, speaks) = (&config.node.last_run_file, config.plan.formats());
    match stamped_format(path) {
        Some(format) if !speaks.newest.includes(format) => bail!(
            "this node's files are in format {format} and this program speaks {speaks}, so it is too old: use the release \
             that wrote them, or move {} and any log of port blocks away",
            path.display()
        ),
        _ => Ok(()),
    }
}

/// What the node whose note is at `path` last had from etcd.
pub(crate) fn seen(path: &Path) -> Option<Seen> {
    read(path).map(|Note { etcd_id, revision, .. }| Seen { etcd_id, revision })
}

/// This node's last run, by its own disk. Ask before [`keep_noting`].
pub(crate) fn run(node: &Node) -> Option<Member> {
    read(&node.last_run_file).map(|note| note.run)
}

/// The longest that a port of this node's last run may have to rest. Ask before [`keep_noting`].
pub(crate) fn rest(node: &Node) -> Duration {
    Duration::from_millis(read(&node.last_run_file).map_or(0, |note| note.rest_ms))
}

/// For how long the `last` run of this node has provably been over.
pub(crate) fn downtime(node: &Node, last: Member, etcd_id: u64) -> Duration {
    let Some(note) = read(&node.last_run_file) else { return Duration::ZERO };
    let now = Reading::now(node);
    if now.since(&note.at).is_none() {
        info!(
            "the wall clock is not synchronised, or was not, so the time that this node was down is not counted"
        );
    }
    note.downtime_in(etcd_id, last, &now, node.trust_wall_clock)
}

/// A disk may hang, so this has a thread of its own.
pub(crate) fn keep_noting(
    node: &Node,
    run: Member,
    stored: &Contents,
    formats: FormatsInUse,
    rest_in_force: impl Fn() -> Duration + Send + 'static,
) -> Result<SeenRevision> {
    let (node, seen, &Contents { mut etcd_id, mut revision, .. }) =
        (node.clone(), SeenRevision::default(), stored);
    seen.raise(stored);
    let watched = seen.clone();
    spawn("last-run", move || {
        let (path, mut has_complained) = (&node.last_run_file, false);
        let earlier = stamped_format(path).unwrap_or(Format::FIRST);
        let mut rests_until = crate::now() + rest(&node);
        loop {
            let now = crate::now();
            rests_until = rests_until.max(now + rest_in_force());
            let rest_ms = rests_until.since(now).as_millis() as u64;
            let format = Some(earlier.join(formats.get().newest));
            if let Err(error) =
                write(path, &Note { run, at: Reading::now(&node), etcd_id, revision, format, rest_ms })
            {
                // It would say that the node has stopped.
                _ = fs::remove_file(path);
                if !std::mem::replace(&mut has_complained, true) {
                    warn!(
                        "cannot write `node.last_run_file` ({}): {error}; after a blackout, ports will rest in full",
                        path.display()
                    );
                }
            }
            Seen { etcd_id, revision } = watched.after(Seen { etcd_id, revision });
        }
    })?;
    Ok(seen)
}

/// In place, since a rename may reach the disk many seconds after the file.
fn write(path: &Path, note: &Note) -> io::Result<()> {
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all_at(format!("{:1$}\n", serde_json::to_string(note)?, LENGTH - 1).as_bytes(), 0)?;
    file.sync_data()
}

#[cfg(test)]
mod tests {
    use keel_state::testing::member;

    use super::*;

    fn reading(wall_s: u64, error_s: Option<u64>, boot: &str, uptime_s: u64) -> Reading {
        let error_ms = error_s.map(|error| error * 1000);
        Reading { wall_ms: wall_s * 1000, error_ms, boot_id: boot.to_owned(), uptime_ms: uptime_s * 1000 }
    }

    fn downtime_s(then: Reading, now: Reading) -> u64 {
        Note { run: member(0), at: then, etcd_id: 1, revision: 1, format: None, rest_ms: 0 }
            .downtime(member(0), &now)
            .as_secs()
    }

    #[test]
    fn only_a_wall_clock_that_was_synchronised_at_both_ends_counts() {
        let across_a_reboot =
            |then, now| downtime_s(reading(1000, then, "a", 9), reading(1100, now, "b", 60));
        assert_eq!(across_a_reboot(Some(1), Some(2)), 100 - 3 - 5);
        assert_eq!([across_a_reboot(None, Some(0)), across_a_reboot(Some(0), None)], [0, 0]);
        assert_eq!(downtime_s(reading(1000, Some(0), "a", 9), reading(900, Some(0), "b", 600)), 0);
    }

    /// The node was down for a minute. Its clock is ten minutes ahead, or its disk took no write for as long before.
    #[test]
    fn a_wrong_clock_or_disk_adds_nothing_to_a_blackout() {
        let note = Note {
            run: member(0),
            at: reading(1000, Some(0), "a", 9),
            etcd_id: 1,
            revision: 1,
            format: None,
            rest_ms: 0,
        };
        let counted_s = |now| note.downtime_in(1, member(0), &now, false).as_secs();
        assert_eq!(counted_s(reading(1000 + 60 + 600, Some(0), "b", 30)), 30);
        assert_eq!(counted_s(reading(1000 + 60 + 600, Some(0), "a", 9 + 60 + 600)), 0);
        // Its disk was moved to a server that has been up for long.
        assert_eq!(counted_s(reading(1000 + 60, Some(0), "b", 90_000)), 60 - 5);
    }

    #[test]
    fn the_boot_clock_only_ever_takes_time_away() {
        let then = || reading(1000, Some(0), "a", 100);
        assert_eq!(downtime_s(then(), reading(5000, Some(0), "a", 120)), 20 - 5);
        assert_eq!(downtime_s(then(), reading(1010, Some(0), "a", 900)), 10 - 5);
        assert_eq!(downtime_s(then(), reading(1800, None, "a", 900)), 0);
    }

    #[test]
    fn others_can_read_a_runs_note() {
        let path = std::env::temp_dir().join(format!("keel-last-run-{}", std::process::id()));
        let note = Note {
            run: member(0),
            at: reading(1000, None, "a", 9),
            etcd_id: 1,
            revision: 7,
            format: None,
            rest_ms: 0,
        };
        write(&path, &note).unwrap();
        assert_eq!(seen(&path), Some(Seen { etcd_id: 1, revision: 7 }));
        fs::remove_file(path).unwrap();
    }

    #[test]
    fn the_revision_of_an_etcd_that_was_wiped_is_forgotten() {
        let seen = SeenRevision::default();
        for (etcd_id, revision) in [(1, 90), (2, 7), (0, 9), (2, 8)] {
            let mut stored = Contents::default();
            (stored.etcd_id, stored.revision) = (etcd_id, revision);
            seen.raise(&stored);
        }
        assert_eq!(seen.after(Seen::default()), Seen { etcd_id: 2, revision: 9 });
    }

    #[test]
    fn a_note_from_another_etcd_counts_nothing() {
        let note = Note {
            run: member(0),
            at: reading(1000, Some(0), "a", 9),
            etcd_id: 1,
            revision: 1,
            format: None,
            rest_ms: 0,
        };
        let downtime_s =
            |etcd_id| note.downtime_in(etcd_id, member(0), &reading(1100, Some(0), "b", 60), true).as_secs();
        assert_eq!([1, 2].map(downtime_s), [95, 0]);
    }

    #[test]
    fn a_note_of_an_earlier_run_counts_nothing() {
        let note = Note {
            run: member(0),
            at: reading(1000, Some(0), "a", 9),
            etcd_id: 1,
            revision: 1,
            format: None,
            rest_ms: 0,
        };
        let later = Member { incarnation: member(0).incarnation + 1, ..member(0) };
        assert_eq!(note.downtime(later, &reading(9000, Some(0), "b", 60)), Duration::ZERO);
    }

    #[test]
    fn format_sample() {
        keel_samples::check("last-run", |_| keel_samples::json::<Note>("Note"));
    }
}
