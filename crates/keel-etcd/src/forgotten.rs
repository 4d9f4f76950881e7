//! Which forgotten nodes went before the files of others had been copied. No node's memory lasts long enough to tell.

use std::collections::BTreeMap;

use etcd_client::{GetOptions, TxnOp};
use keel_state::Member;

use crate::layout::encode;
use crate::{Error, Etcd};

impl Etcd {
    /// The names of the forgotten nodes whose files were copied together with this run's, its own included. `None` if no command has
    /// seen that happen.
    pub async fn copied_with(&self, run: Member) -> Result<Option<Vec<String>>, Error> {
        let pairs = self.get(self.layout.copied(run.node), GetOptions::new()).await?;
        let note: Option<(u64, _)> = pairs.first().and_then(|pair| serde_json::from_slice(pair.value()).ok());
        Ok(note.filter(|(incarnation, _)| *incarnation == run.incarnation).map(|(_, names)| names))
    }

    /// Notes that of all these runs at once, each of which comes with its name.
    pub async fn note_copied(&self, runs: &BTreeMap<Member, String>) -> Result<(), Error> {
        let names = Vec::from_iter(runs.values());
        let put =
            |run: &Member| TxnOp::put(self.layout.copied(run.node), encode(&(run.incarnation, &names)), None);
        self.transact(&[], runs.keys().map(put).collect()).await.map(drop)
    }
}
