//! Drains a node only if the others allow that, however many operators ask at once.

use etcd_client::{Compare, CompareOp, GetOptions, KeyValue, Txn, TxnOp};
use keel_cluster::{Duty, Registration};

use crate::layout::encode;
use crate::{Error, Etcd};

impl Etcd {
    /// Drains the node that `choose` picks from all registrations, or returns its refusal. None of them changes in between.
    pub async fn drain<Refusal>(
        &self,
        choose: impl Fn(&[Registration]) -> Result<Registration, Refusal>,
    ) -> Result<Result<(), Refusal>, Error> {
        loop {
            // To compare each value would take more operations than etcd allows in a large cluster.
            let keys =
                self.get(self.layout.nodes(), GetOptions::new().with_prefix().with_keys_only()).await?;
            let revision = keys.iter().map(KeyValue::mod_revision).max().unwrap_or(0);
            let are_unchanged =
                Compare::mod_revision(self.layout.nodes(), CompareOp::Less, revision + 1).with_prefix();
            let stored = self.read().await?;
            if !stored.is_confirmed() {
                return Err(Error::Unconfirmed);
            }
            let node = match choose(&stored.registrations) {
                Ok(node) if node.duty != Duty::Drain => node,
                outcome => return Ok(outcome.map(drop)),
            };
            let put =
                TxnOp::put(self.layout.node(node.member.node), encode(&node.with_duty(Duty::Drain)), None);
            self.transact(&[], vec![TxnOp::txn(Txn::new().when([are_unchanged]).and_then([put]))]).await?;
        }
    }
}
