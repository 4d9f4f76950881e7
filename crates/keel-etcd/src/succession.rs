//! The write that replaces one version of the policy by the next.
//!
//! It may be a megabyte long, and a portal may make several a second. So, unlike [other writes](crate::writes), it goes to one member
//! at a time, and names the old value by its revision: all that is sent to any member enters every member's log and memory.

use std::time::Instant;

use etcd_client::{Compare, CompareOp, KeyValue, TxnOp};

use crate::client::{BETWEEN_TRIES, Contact, in_time};
use crate::compression::{policy_text, stored_policy};
use crate::layout::encode;
use crate::{Applied, Error, Etcd, Sources};

/// A new version of the policy, and all that is written together with it or not at all.
pub struct Succession<'a> {
    /// The text that etcd must still hold.
    pub old: Option<&'a [u8]>,
    /// The version under which the history is to keep that, if any.
    pub old_version: Option<u64>,
    /// A version that the history must not forget to make room.
    pub spared: Option<u64>,
    /// The text that takes its place.
    pub new: &'a [u8],
    /// Of the new one.
    pub note: Applied,
    /// Likewise.
    pub sources: &'a Sources,
}

/// What became of a [`Succession`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Succeeded {
    /// It was stored, though another may have followed it since.
    Yes,
    /// Another came first. It was not stored, and never will be.
    No,
    /// etcd did not answer the write and has another policy now, and the history does not tell whether this one came between.
    Unknown,
}

impl Etcd {
    /// Replaces the policy, if it is still the old one.
    pub async fn apply_policy(&self, change: &Succession<'_>) -> Result<Succeeded, Error> {
        let (stored, mut unanswered_since) = (stored_policy(change.new), None);
        loop {
            let (contact, in_force) = self.read_policy().await?;
            let text = in_force.as_ref().map(|pair| policy_text(pair.value()));
            if text.as_deref() == Some(change.new) {
                return Ok(Succeeded::Yes);
            } else if text.as_deref() != change.old {
                return match unanswered_since {
                    Some(_) => self.look_up(change).await,
                    None => Ok(Succeeded::No),
                };
            }
            let mut writes = vec![
                TxnOp::put(self.layout.policy(), stored.as_slice(), None),
                TxnOp::put(self.layout.applied(), encode(&change.note), None),
                TxnOp::put(self.layout.sources(), encode(change.sources), None),
            ];
            if let Some((version, old)) = change.old_version.zip(in_force.as_ref()) {
                writes.extend(self.deletions_for(version, change.spared).await?);
                writes.push(TxnOp::put(self.layout.archived(version), old.value(), None));
            }
            // A restored etcd gives old revisions new meanings, but the contact writes only to the etcd that it has read.
            let revision = in_force.map_or(0, |pair| pair.mod_revision());
            let is_unchanged = Compare::mod_revision(self.layout.policy(), CompareOp::Equal, revision);
            match in_time(contact.commit(vec![is_unchanged], writes, Vec::new(), self.is_repairing)).await {
                Ok((true, _)) => return Ok(Succeeded::Yes),
                Ok((false, _)) => {}
                Err(Error::Silent | Error::Refused(_))
                    if unanswered_since.get_or_insert_with(Instant::now).elapsed() < self.persistence =>
                {
                    tokio::time::sleep(BETWEEN_TRIES).await
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// By a linearizable read, with the member that was the first to answer.
    async fn read_policy(&self) -> Result<(Contact, Option<KeyValue>), Error> {
        self.race(|mut contact| async move {
            let pair = contact.client.get(contact.layout.policy(), None).await?.take_kvs().pop();
            Ok((contact, pair))
        })
        .await
    }

    /// Whoever replaced it has put it into the history.
    async fn look_up(&self, change: &Succession<'_>) -> Result<Succeeded, Error> {
        Ok(match self.archived_policy(change.note.version).await? {
            Some(text) if text == change.new => Succeeded::Yes,
            Some(_) => Succeeded::No,
            None => Succeeded::Unknown,
        })
    }
}
