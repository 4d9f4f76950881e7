//! Failures, put together from what each node saw. This is what `keel events --json` prints.
//!
//! A node reports ages and intervals on its own clock, so the nodes' calendars need not agree.

use std::time::Duration;

use jiff::{SignedDuration, Timestamp};
use keel_state::Member;
use serde::{Deserialize, Serialize};

/// Two nodes that last heard a peer this close together saw the same failure. In a large cluster, distant peers
/// hear from each other only now and then.
const SAME_FAILURE: SignedDuration = SignedDuration::from_secs(2);

/// When each step was taken, in milliseconds after the peer was last heard.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Steps {
    /// It had been silent for too long.
    pub suspected_ms: Option<f64>,
    /// Other nodes agreed, or it was known to have restarted.
    pub confirmed_ms: Option<f64>,
    /// The last of its shards had a new entry, and could serve again unless it had to recover.
    pub map_rewritten_ms: Option<f64>,
    /// The last of those that recovered from a kept copy began to serve.
    pub recovered_ms: Option<f64>,
    /// The last of them had two complete copies.
    pub two_copies_ms: Option<f64>,
    /// It was in contact again.
    pub back_ms: Option<f64>,
    /// The last of its kept copies that caught up became a backup again.
    pub readmitted_ms: Option<f64>,
}

/// What became of a failed node's shards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shards {
    /// It owned them.
    pub taken_over: usize,
    /// It backed them up.
    pub given_new_backup: usize,
    /// No copy was left that could serve, and they started empty.
    pub lost: usize,
    /// It was replaced in them, and stayed listed as a kept copy in case it had only stalled.
    pub kept: usize,
    /// Its kept copy caught up from the retained log, and became a backup again with no new copy.
    pub readmitted: usize,
    /// It owned them, and they serve again from another node's kept copy.
    pub recovered: usize,
}

/// One node's account of losing contact with a peer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sighting {
    /// The run of the peer.
    pub peer: Member,
    /// Its name.
    pub name: String,
    /// Since it was last heard.
    pub ago: Duration,
    /// Whether it had said that it would stop.
    pub planned: bool,
    /// What this node did, and when.
    pub steps: Steps,
    /// The shards whose entries this node rewrote.
    pub shards: Shards,
    /// Whether the peer still answered heartbeats, and was given up for its bad paths.
    #[serde(default)]
    pub was_shut_out: bool,
}

/// How far an incident went.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// Nobody confirmed it. The fault may have been the witness's own.
    #[strum(to_string = "was suspected")]
    Suspected,
    /// It gave its shards away and stopped.
    #[strum(to_string = "stopped as planned")]
    Stopped,
    /// It was confirmed, or shards were taken from the node.
    #[strum(to_string = "failed")]
    Failed,
    /// The same, but it was still heard, and only its paths were bad.
    #[strum(to_string = "was isolated for its links")]
    Isolated,
}

/// One node's part in an incident.
#[derive(Clone, Debug, Serialize)]
pub struct Witness {
    /// Its name.
    pub node: String,
    /// What it did, and when.
    #[serde(flatten)]
    pub steps: Steps,
    /// The shards whose entries it rewrote.
    pub shards: Shards,
}

/// One node's silence, as the whole cluster saw it.
#[derive(Clone, Debug, Serialize)]
pub struct Incident {
    /// Who fell silent.
    pub node: String,
    /// How far it went.
    pub outcome: Outcome,
    /// Whether shards changed hands for it, or may still have to. The rest are planned stops, and suspicions that
    /// changed nothing.
    pub is_failover: bool,
    /// On the calendar of whoever asked.
    pub last_heard: Timestamp,
    /// The first witness to suspect, to confirm and to hear it again, and the last to finish each repair.
    #[serde(flatten)]
    pub steps: Steps,
    /// What became of its shards.
    pub shards: Shards,
    /// Who noticed, the first to suspect first.
    pub witnesses: Vec<Witness>,
}

/// A sighting, with its witness's name and the time at which that last heard the peer.
type Account = (String, Timestamp, Sighting);

impl Incident {
    /// From each node's name, the time of its answer, and the answer. The oldest comes first.
    pub(super) fn gather(histories: Vec<(String, Timestamp, Vec<Sighting>)>) -> Vec<Self> {
        let answering: Vec<_> = histories.iter().map(|(node, ..)| node.clone()).collect();
        let mut accounts: Vec<Account> = Vec::new();
        for (witness, answered_at, sightings) in histories {
            let heard_at = |seen: &Sighting| answered_at.checked_sub(seen.ago).unwrap_or(answered_at);
            accounts.extend(sightings.into_iter().map(|seen| (witness.clone(), heard_at(&seen), seen)));
        }
        accounts.sort_by_key(|(_, heard_at, _)| *heard_at);
        let mut groups: Vec<Vec<Account>> = Vec::new();
        for (witness, heard_at, seen) in accounts {
            let recent = groups.iter_mut().rev();
            let mut recent = recent.take_while(|group| heard_at.duration_since(group[0].1) < SAME_FAILURE);
            match recent.find(|group| group[0].2.peer == seen.peer) {
                Some(group) if group.iter().all(|(other, ..)| *other != witness) => {
                    group.push((witness, heard_at, seen));
                }
                _ => groups.push(vec![(witness, heard_at, seen)]),
            }
        }
        groups.into_iter().map(|group| Self::new(group, &answering)).collect()
    }

    fn new(mut accounts: Vec<Account>, answering: &[String]) -> Self {
        let suspected = |(_, _, seen): &Account| seen.steps.suspected_ms.unwrap_or(f64::MAX);
        accounts.sort_by(|one, other| suspected(one).total_cmp(&suspected(other)));
        let all = || accounts.iter().map(|(_, _, seen)| seen);
        let times = |step: fn(&Steps) -> Option<f64>| all().filter_map(move |seen| step(&seen.steps));
        let is_copying =
            |seen: &Sighting| seen.steps.map_rewritten_ms.is_some() && seen.steps.two_copies_ms.is_none();
        let steps = Steps {
            suspected_ms: times(|it| it.suspected_ms).reduce(f64::min),
            confirmed_ms: times(|it| it.confirmed_ms).reduce(f64::min),
            map_rewritten_ms: times(|it| it.map_rewritten_ms).reduce(f64::max),
            recovered_ms: times(|it| it.recovered_ms).reduce(f64::max),
            readmitted_ms: times(|it| it.readmitted_ms).reduce(f64::max),
            two_copies_ms: times(|it| it.two_copies_ms).reduce(f64::max).filter(|_| !all().any(is_copying)),
            back_ms: times(|it| it.back_ms).reduce(f64::min),
        };
        let shards = Shards {
            taken_over: all().map(|seen| seen.shards.taken_over).sum(),
            given_new_backup: all().map(|seen| seen.shards.given_new_backup).sum(),
            lost: all().map(|seen| seen.shards.lost).sum(),
            kept: all().map(|seen| seen.shards.kept).sum(),
            readmitted: all().map(|seen| seen.shards.readmitted).sum(),
            recovered: all().map(|seen| seen.shards.recovered).sum(),
        };
        let outcome = match (steps.map_rewritten_ms, steps.confirmed_ms) {
            (None, _) if all().any(|seen| seen.planned) => Outcome::Stopped,
            (None, None) => Outcome::Suspected,
            _ if all().any(|seen| seen.was_shut_out) => Outcome::Isolated,
            _ => Outcome::Failed,
        };
        let (node, last_heard) = (accounts[0].2.name.clone(), accounts[0].1);
        // A node with a bad link gives up on all its peers, though they run and nobody else misses them.
        let is_missing = steps.back_ms.is_none() && (accounts.len() > 1 || !answering.contains(&node));
        let is_failover = shards != Shards::default()
            || matches!(outcome, Outcome::Failed | Outcome::Isolated) && is_missing;
        let witness = |(node, _, seen): Account| Witness { node, steps: seen.steps, shards: seen.shards };
        Self {
            node,
            outcome,
            is_failover,
            last_heard,
            steps,
            shards,
            witnesses: accounts.into_iter().map(witness).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use keel_state::testing::member;

    use super::*;

    #[test]
    fn joins_the_accounts_of_one_failure_and_is_repaired_only_when_all_are() {
        let seen = |ago_ms, two_copies_ms| Sighting {
            peer: member(2),
            name: "n2".to_owned(),
            ago: Duration::from_millis(ago_ms),
            planned: false,
            was_shut_out: false,
            steps: Steps { map_rewritten_ms: Some(50.0), two_copies_ms, ..Steps::default() },
            shards: Shards { taken_over: 3, ..Shards::default() },
        };
        let now = Timestamp::now();
        let incidents = Incident::gather(vec![
            ("n0".to_owned(), now, vec![seen(1500, Some(90.0)), seen(500, Some(70.0))]),
            ("n1".to_owned(), now, vec![seen(1505, Some(80.0)), seen(495, None)]),
        ]);
        let told: Vec<_> =
            incidents.iter().map(|it| (it.shards.taken_over, it.steps.two_copies_ms)).collect();
        assert_eq!(told, [(6, Some(90.0)), (6, None)]);
    }

    #[test]
    fn a_confirmed_failure_that_moved_no_shard_is_a_failover_only_while_the_node_is_missed() {
        let is_failover = |back_ms, witnesses: &[&str], others: &[&str]| {
            let steps = Steps { confirmed_ms: Some(42.0), back_ms, ..Steps::default() };
            let (name, ago, shards) = ("n2".to_owned(), Duration::ZERO, Shards::default());
            let seen =
                Sighting { peer: member(2), name, ago, planned: false, was_shut_out: false, steps, shards };
            let history = |node: &&str, seen| (node.to_string(), Timestamp::UNIX_EPOCH, seen);
            let witnesses = witnesses.iter().map(|node| history(node, vec![seen.clone()]));
            let all = witnesses.chain(others.iter().map(|node| history(node, Vec::new())));
            Incident::gather(all.collect())[0].is_failover
        };
        assert!(is_failover(None, &["n0"], &["n1"]), "it is dead, and its shards may be stalled");
        assert!(is_failover(None, &["n0", "n1"], &["n2"]), "it is cut off");
        assert!(!is_failover(None, &["n0"], &["n1", "n2"]), "only n0 misses it");
        assert!(!is_failover(Some(70.0), &["n0", "n1"], &[]), "it came back in time");
    }
}
