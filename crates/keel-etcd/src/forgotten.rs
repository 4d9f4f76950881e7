//! Which forgotten nodes went before the files of others had been copied. No node's memory lasts long enough to tell.

use std::collections::BTreeMap;

use etcd_client::{GetOptions, TxnOp};
use keel_cluster::Registration;
use keel_state::Member;
use serde::de::DeserializeOwned;

use crate::layout::encode;
use crate::{Error, Etcd};

/// The nodes of one moment. Whatever is concluded about a forgotten node must rest on one roll, since any may start again.
#[derive(Clone, Debug)]
pub struct Roll {
    /// Those that are not forgotten.
    pub running: Vec<Registration>,
    /// The others, by name.
    pub forgotten: Vec<Forgotten>,
}

/// A run that an operator has declared to be over.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Forgotten {
    /// The node, and this run of it.
    pub member: Member,
    /// The node's name.
    pub name: String,
    /// `None` until a command has seen the other nodes copy its files. If a node that went together with it has been back
    /// since, that one had more to copy, which has to be seen too.
    pub copied: Option<Copied>,
}

/// What a command saw when the copying of a forgotten run's files had ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Copied {
    /// The names of the other forgotten nodes that may share with this one the only copies of something.
    pub without: Vec<String>,
    /// When, in milliseconds since 1970. Format 15 did not note it.
    pub at_ms: Option<u64>,
}

impl Roll {
    /// The forgotten runs whose files no command has seen copied.
    pub fn uncopied(&self) -> impl Iterator<Item = &Forgotten> {
        self.forgotten.iter().filter(|it| it.copied.is_none())
    }

    /// Whether no node has started, been forgotten or been seen copied between the two.
    pub fn is_like(&self, other: &Self) -> bool {
        let runs = |roll: &Self| Vec::from_iter(roll.running.iter().map(|it| it.member));
        runs(self) == runs(other) && self.forgotten == other.forgotten
    }
}

impl Etcd {
    /// Which nodes are forgotten, and how far the copying of their files is known to have come.
    pub async fn roll(&self) -> Result<Roll, Error> {
        let (mut gone, running): (Vec<_>, _) =
            self.read().await?.registrations.into_iter().partition(|it| it.gone);
        gone.sort_by(|one, other| one.name.cmp(&other.name));
        let mut notes = BTreeMap::<Member, Vec<Member>>::new();
        for run in gone.iter().map(|it| it.member) {
            let together: Option<Vec<Member>> = self.note(self.layout.copied(run.node), run).await?;
            let are_gone =
                |runs: &Vec<Member>| runs.iter().all(|run| gone.iter().any(|it| it.member == *run));
            notes.extend(together.filter(are_gone).map(|runs| (run, runs)));
        }
        let names = |one: Member, other: Member| notes.get(&one).is_none_or(|runs| runs.contains(&other));
        let mut forgotten = Vec::new();
        for &Registration { member, ref name, .. } in &gone {
            let mut copied = None;
            if notes.contains_key(&member) {
                // A run whose own folder has been copied is noted alone, and so shares nothing any more.
                let shares = |other: Member| other != member && names(member, other) && names(other, member);
                let without = gone.iter().filter(|it| shares(it.member)).map(|it| it.name.clone()).collect();
                let at_ms = self.note(self.layout.copied_at(member.node), member).await?;
                copied = Some(Copied { without, at_ms });
            }
            forgotten.push(Forgotten { member, name: name.clone(), copied });
        }
        Ok(Roll { running, forgotten })
    }

    /// Notes that the files of these runs have been copied, but for what one shares only with those that are listed beside it.
    pub async fn note_copied(&self, runs: &[(Member, Vec<Member>)], now_ms: u64) -> Result<(), Error> {
        let notes = runs.iter().flat_map(|(run, runs)| {
            [
                TxnOp::put(self.layout.copied(run.node), encode(&(run.incarnation, runs)), None),
                TxnOp::put(self.layout.copied_at(run.node), encode(&(run.incarnation, now_ms)), None),
            ]
        });
        self.transact(&[], notes.collect()).await.map(drop)
    }

    /// `None` also if it is about another run of the node.
    async fn note<T: DeserializeOwned>(&self, key: String, run: Member) -> Result<Option<T>, Error> {
        let pairs = self.get(key, GetOptions::new()).await?;
        let note: Option<(u64, T)> = pairs.first().and_then(|pair| serde_json::from_slice(pair.value()).ok());
        Ok(note.filter(|(incarnation, _)| *incarnation == run.incarnation).map(|(_, note)| note))
    }
}
