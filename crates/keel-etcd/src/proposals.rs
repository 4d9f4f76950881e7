//! Writes a running node's proposals, as its [`Outbox`] decides.

use std::sync::{Arc, Mutex};
use std::time::Instant;

use keel_cluster::{Leadership, Outbox, Proposal};
use keel_state::Time;
use tokio::sync::mpsc::Receiver;
use tokio::task::JoinSet;

use crate::client::{Member, in_time};
use crate::{Contents, Error, Etcd};

impl Etcd {
    /// Passes the entries with which etcd answers to `deliver`, and returns when no more can be `proposed`. With no answer there is
    /// nothing to do: a proposal is made again until the map says otherwise.
    pub async fn write_proposals(&self, mut proposed: Receiver<Proposal>, deliver: impl Fn(Contents)) {
        let began = Instant::now();
        let now = || Time::default() + began.elapsed();
        let (mut outbox, mut questions, mut writes) = (Outbox::default(), JoinSet::new(), JoinSet::new());
        loop {
            tokio::select! {
                // An answer settles the proposals that came before it, so those are taken first.
                biased;
                proposal = proposed.recv() => {
                    let Some(proposal) = proposal else { return };
                    for number in outbox.submit(now(), proposal, self.member_numbers()) {
                        let member = self.known()[number].clone();
                        questions.spawn(async move { (number, member.leadership().await) });
                    }
                }
                Some(Ok((write, answer))) = writes.join_next() => {
                    outbox.handle_end(&write, Result::is_ok(&answer));
                    answer.into_iter().for_each(&deliver);
                }
                Some(Ok((number, answer))) = questions.join_next() => {
                    for write in outbox.handle_leadership(now(), number, answer) {
                        let etcd = self.by_way_of(number);
                        writes.spawn(async move {
                            let answer = etcd.propose(&write.proposal).await;
                            (write, answer)
                        });
                    }
                }
            }
        }
    }

    fn member_numbers(&self) -> Vec<usize> {
        let (members, known) = (self.members(), self.known());
        (0..known.len()).filter(|&at| members.iter().any(|it| Arc::ptr_eq(it, &known[at]))).collect()
    }

    fn by_way_of(&self, member: usize) -> Self {
        Self { known: Arc::new(Mutex::new(vec![self.known()[member].clone()])), ..self.clone() }
    }
}

impl Member {
    async fn leadership(&self) -> Option<Leadership> {
        match in_time(async { Ok(self.client().status().await?) }).await {
            Ok(status) => Some(Leadership { term: status.raft_term(), leader: status.leader() }),
            // An etcd with roles may tell that only to `root`, and yet take the write.
            Err(Error::Refused(_)) => Some(Leadership::default()),
            Err(_) => None,
        }
    }
}
