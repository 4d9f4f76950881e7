//! Which of a node's proposals are sent to etcd, and to which of its members.
//!
//! A node [repeats](crate::Action::Propose) a proposal until the map has changed, since a write that goes to a dying leader is never
//! answered. But every copy that etcd gets goes through its log and is applied by all its members, and when a zone is lost every
//! survivor writes at once. So a proposal only makes the node ask the members whom they follow, which costs them next to nothing.
//! Members that give the same answer are one way into etcd, and a shard has one write under way for each.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keel_state::Time;

use crate::{Proposal, Rewrite};

/// A member that has left a question open for this long may have failed with the write that it was given.
const SILENT_AFTER: Duration = Duration::from_millis(20);
/// Raft may drop a write with no election. Each that is under way holds up the next for this much longer.
const DROPPED_AFTER: Duration = Duration::from_millis(100);

/// Whom a member of etcd follows. One that has no leader keeps a write until it has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Leadership {
    /// Raft's.
    pub term: u64,
    /// Its id, or zero.
    pub leader: u64,
}

/// A proposal that has been given to one member.
#[derive(Clone, Debug)]
pub struct Write {
    /// What to send.
    pub proposal: Arc<Proposal>,
    /// To whom.
    pub member: usize,
    under: Leadership,
    sent_at: Time,
}

/// The writes that a node has under way. etcd's members are known by any numbers.
#[derive(Default)]
pub struct Outbox {
    questions: BTreeMap<usize, Question>,
    under_way: Vec<Write>,
}

struct Question {
    asked_at: Time,
    /// The proposals that wait for its answer.
    waiting: Vec<Arc<Proposal>>,
}

impl Outbox {
    /// Takes in a proposal, and returns those of the `members` that are to be asked whom they follow.
    pub fn submit(
        &mut self,
        now: Time,
        proposal: Proposal,
        members: impl IntoIterator<Item = usize>,
    ) -> Vec<usize> {
        self.withdraw(&proposal);
        let (proposal, mut to_ask) = (Arc::new(proposal), Vec::new());
        for member in members {
            let question = self.questions.entry(member).or_insert_with(|| {
                to_ask.push(member);
                Question { asked_at: now, waiting: Vec::new() }
            });
            question.waiting.push(proposal.clone());
        }
        to_ask
    }

    /// Takes in a member's answer, if it gave one, and returns the writes to make. Each must be [ended](Self::handle_end).
    pub fn handle_leadership(&mut self, now: Time, member: usize, answer: Option<Leadership>) -> Vec<Write> {
        let (Some(question), Some(under)) = (self.questions.remove(&member), answer) else {
            return Vec::new();
        };
        let writes =
            question.waiting.into_iter().map(|proposal| Write { proposal, member, under, sent_at: now });
        let writes: Vec<_> = writes.filter(|write| !self.is_redundant(write)).collect();
        self.under_way.extend(writes.iter().cloned());
        writes
    }

    /// Takes in that a write `is_answered`, which settles all others for its shards, or that it has failed.
    pub fn handle_end(&mut self, write: &Write, is_answered: bool) {
        if is_answered {
            self.withdraw(&write.proposal);
            self.under_way.retain(|other| !overlap(&other.proposal, &write.proposal));
        } else {
            self.under_way
                .retain(|it| it.member != write.member || !Arc::ptr_eq(&it.proposal, &write.proposal));
        }
    }

    fn withdraw(&mut self, outdated_by: &Proposal) {
        for question in self.questions.values_mut() {
            question.waiting.retain(|proposal| !overlap(proposal, outdated_by));
        }
    }

    /// Whether another write for one of its shards is likely to get there first.
    fn is_redundant(&self, new: &Write) -> bool {
        let now = new.sent_at;
        let is_silent =
            |member| self.questions.get(&member).is_some_and(|it| now.since(it.asked_at) >= SILENT_AFTER);
        let earlier: Vec<_> = (self.under_way.iter())
            .filter(|old| old.under == new.under && !is_silent(old.member))
            .filter(|old| overlap(&old.proposal, &new.proposal))
            .collect();
        // A member that has passed one on in vain is the last to get another.
        let patience =
            |old: &Write| DROPPED_AFTER * earlier.len() as u32 * if old.member == new.member { 2 } else { 1 };
        earlier.iter().any(|old| now.since(old.sent_at) < patience(old))
    }
}

/// Whether both would replace one entry, so that at most one can be made.
fn overlap(one: &Proposal, other: &Proposal) -> bool {
    let replaced = |rewrite: &Rewrite| (rewrite.shard, rewrite.old.as_ref().map(|old| old.epoch));
    one.rewrites.iter().any(|one| other.rewrites.iter().any(|other| replaced(one) == replaced(other)))
}

#[cfg(test)]
mod tests {
    use keel_state::testing::first_entry;
    use keel_state::{Entry, Epoch, ShardId};

    use super::*;

    const LED: Leadership = Leadership { term: 2, leader: 7 };

    fn proposal(shards: &[u16], epoch: u32) -> Proposal {
        let entry = |epoch| Entry { epoch: Epoch(epoch), ..first_entry(&[0, 1]) };
        let rewrite =
            |&shard| Rewrite { shard: ShardId(shard), old: Some(entry(epoch)), new: entry(epoch + 1) };
        Proposal { rewrites: shards.iter().map(rewrite).collect(), failovers: Vec::new() }
    }

    /// Three members are asked. Those that have an answer give it at once, in order.
    fn offer(
        outbox: &mut Outbox,
        ms: u64,
        proposal: Proposal,
        answers: [Option<Leadership>; 3],
    ) -> Vec<Write> {
        let now = Time::default() + Duration::from_millis(ms);
        outbox.submit(now, proposal, 0..3);
        let answering = (0..3).filter(|&member| answers[member].is_some());
        answering.flat_map(|member| outbox.handle_leadership(now, member, answers[member])).collect()
    }

    /// When and to whom one proposal is sent, if it is repeated every 10 ms and never answered.
    fn copies(until_ms: u64, answers: impl Fn(u64) -> [Option<Leadership>; 3]) -> Vec<(u64, usize)> {
        let mut outbox = Outbox::default();
        let sent_at = |ms| {
            offer(&mut outbox, ms, proposal(&[0], 1), answers(ms)).into_iter().map(move |it| (ms, it.member))
        };
        (0..until_ms).step_by(10).flat_map(sent_at).collect()
    }

    #[test]
    fn an_etcd_that_is_slow_or_drops_writes_gets_ever_fewer_by_one_member_after_another() {
        assert_eq!(copies(1000, |_| [Some(LED); 3]), [(0, 0), (100, 1), (300, 2), (600, 0)]);
    }

    #[test]
    fn a_write_is_made_again_as_soon_as_its_leader_is_missed() {
        let leaderless = Leadership { leader: 0, ..LED };
        let answers = |ms| [Some(LED), Some(if ms < 30 { LED } else { leaderless }), None];
        assert_eq!(copies(90, answers), [(0, 0), (30, 1)]);
    }

    #[test]
    fn a_member_that_is_cut_off_holds_nothing_up_though_it_answers_first() {
        let cut_off = Leadership { leader: 0, ..LED };
        assert_eq!(copies(90, |_| [Some(cut_off), Some(LED), Some(LED)]), [(0, 0), (0, 1)]);
    }

    #[test]
    fn another_member_gets_the_write_of_one_that_falls_silent() {
        assert_eq!(copies(90, |ms| [(ms == 0).then_some(LED), Some(LED), Some(LED)]), [(0, 0), (30, 1)]);
    }

    #[test]
    fn only_a_proposal_that_would_replace_the_same_entry_waits_and_only_until_the_first_ends() {
        let mut outbox = Outbox::default();
        let first = offer(&mut outbox, 0, proposal(&[0], 1), [Some(LED); 3]).remove(0);
        let sends = |outbox: &mut Outbox, it| offer(outbox, 1, it, [Some(LED); 3]).len();
        assert_eq!(sends(&mut outbox, proposal(&[0, 1], 1)), 0);
        assert_eq!(sends(&mut outbox, proposal(&[2], 1)), 1);
        assert_eq!(sends(&mut outbox, proposal(&[0], 2)), 1);
        outbox.handle_end(&first, false);
        assert_eq!(sends(&mut outbox, proposal(&[0, 1], 1)), 1);
    }

    #[test]
    fn a_member_that_answers_after_the_write_was_made_is_sent_nothing() {
        let mut outbox = Outbox::default();
        let write = offer(&mut outbox, 0, proposal(&[0], 1), [Some(LED), None, None]).remove(0);
        outbox.handle_end(&write, true);
        assert!(outbox.handle_leadership(Time::default(), 1, Some(LED)).is_empty());
    }
}
