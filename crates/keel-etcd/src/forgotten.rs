//! Which forgotten nodes went before the files of others had been copied. No node's memory lasts long enough to tell.

use etcd_client::{GetOptions, TxnOp};
use keel_state::Member;

use crate::layout::encode;
use crate::{Error, Etcd};

impl Etcd {
    /// The forgotten runs whose files were copied together with this one's, itself included. `None` if no command has
    /// seen that happen.
    pub async fn copied_with(&self, run: Member) -> Result<Option<Vec<Member>>, Error> {
        let pairs = self.get(self.layout.copied(run.node), GetOptions::new()).await?;
        let note: Option<(u64, _)> = pairs.first().and_then(|pair| serde_json::from_slice(pair.value()).ok());
        Ok(note.filter(|(incarnation, _)| *incarnation == run.incarnation).map(|(_, runs)| runs))
    }

    /// Notes that of all these runs at once.
    pub async fn note_copied(&self, runs: &[Member]) -> Result<(), Error> {
        let put =
            |run: &Member| TxnOp::put(self.layout.copied(run.node), encode(&(run.incarnation, runs)), None);
        self.transact(&[], runs.iter().map(put).collect()).await.map(drop)
    }
}
