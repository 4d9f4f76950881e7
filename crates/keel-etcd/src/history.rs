//! The policies that have been replaced. Their keys lie beside the cluster's others, which every node reads and follows.

use etcd_client::{Compare, CompareOp, GetOptions, KeyValue, Txn, TxnOp};

use crate::client::Contact;
use crate::compression::policy_text;
use crate::{Error, Etcd};

/// How many are kept. At their longest they take 35 MB.
const KEPT: usize = 50;
/// etcd takes 128 operations in one transaction.
const MOST_DELETED: usize = 100;

impl Etcd {
    /// What makes room for `version`. It forgets the oldest but for `spared` and the one that is [begun](Self::begun), and any that claim
    /// to be later: those are of an earlier cluster of the same name.
    pub(crate) async fn deletions_for(&self, version: u64, spared: Option<u64>) -> Result<Vec<TxnOp>, Error> {
        let (earlier, later): (Vec<_>, Vec<_>) = self
            .archived_versions()
            .await?
            .into_iter()
            .filter(|&it| it != version)
            .partition(|&it| it < version);
        let spared = [spared, self.begun().await?];
        let oldest = earlier.into_iter().rev().skip(KEPT - 1).filter(|&it| !spared.contains(&Some(it)));
        let forgotten = later.into_iter().chain(oldest).take(MOST_DELETED);
        Ok(forgotten.map(|it| TxnOp::delete(self.layout.archived(it), None)).collect())
    }

    /// The versions that are kept, oldest first.
    pub async fn archived_versions(&self) -> Result<Vec<u64>, Error> {
        let prefix = self.layout.history();
        let pairs = self.get(prefix.clone(), GetOptions::new().with_prefix().with_keys_only()).await?;
        Ok(pairs.iter().filter_map(|pair| pair.key_str().ok()?.strip_prefix(&prefix)?.parse().ok()).collect())
    }

    /// The key of one of them, for an operator to find it by.
    pub fn archive_key(&self, version: u64) -> String {
        self.layout.archived(version)
    }

    /// The text of one of them.
    pub async fn archived_policy(&self, version: u64) -> Result<Option<Vec<u8>>, Error> {
        let pairs = self.get(self.layout.archived(version), GetOptions::new()).await?;
        Ok(pairs.first().map(|pair| policy_text(pair.value())))
    }

    /// The version that a command has begun to return to or to confirm, unless it has finished. The cluster's state cannot tell,
    /// since the nodes go on with a change whose command has failed.
    pub async fn begun(&self) -> Result<Option<u64>, Error> {
        self.number(self.layout.begun()).await
    }

    /// Notes that such a command is about to store a policy.
    pub async fn note_begun(&self, version: u64) -> Result<(), Error> {
        self.note_number(self.layout.begun(), version).await
    }

    /// Notes that it has finished, unless another has begun since.
    pub async fn note_finished(&self, version: u64) -> Result<(), Error> {
        let is_own = Compare::value(self.layout.begun(), CompareOp::Equal, version.to_string());
        let deletion = Txn::new().when([is_own]).and_then([TxnOp::delete(self.layout.begun(), None)]);
        self.transact(&[], vec![TxnOp::txn(deletion)]).await.map(drop)
    }

    /// The last version that came back from the nodes. Whether its command was still [begun](Self::begun) is lost.
    pub async fn restored(&self) -> Result<Option<u64>, Error> {
        self.number(self.layout.restored()).await
    }

    /// Notes that, before it is written back.
    pub async fn note_restored(&self, version: u64) -> Result<(), Error> {
        self.note_number(self.layout.restored(), version).await
    }

    async fn number(&self, key: String) -> Result<Option<u64>, Error> {
        let pairs = self.get(key, GetOptions::new()).await?;
        Ok(pairs.first().and_then(|pair| pair.value_str().ok()?.trim().parse().ok()))
    }

    async fn note_number(&self, key: String, number: u64) -> Result<(), Error> {
        self.transact(&[], vec![TxnOp::put(key, number.to_string(), None)]).await.map(drop)
    }

    pub(crate) async fn get(&self, key: String, options: GetOptions) -> Result<Vec<KeyValue>, Error> {
        self.race(|Contact { mut client, .. }| {
            let (key, options) = (key.clone(), options.clone());
            async move { Ok(client.get(key, Some(options)).await?.take_kvs()) }
        })
        .await
    }
}
