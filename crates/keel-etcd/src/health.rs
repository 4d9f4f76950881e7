//! Checks of whether etcd could take a failover now.

use std::net::Ipv4Addr;
use std::time::Duration;

use etcd_client::{Compare, CompareOp, Txn, TxnOp};

use crate::client::Contact;
use crate::{Error, Etcd};

impl Etcd {
    /// What etcd complains of, such as being out of space. While it does, it answers reads and refuses writes.
    pub async fn alarms(&self) -> Result<Vec<String>, Error> {
        self.race_once(|Contact { mut client, .. }| async move {
            let status = client.status().await?;
            let alarms = status.errors().iter().filter_map(|error| error.split_once("alarm:"));
            Ok(alarms.map(|(_, alarm)| alarm.trim().to_owned()).collect())
        })
        .await
    }

    /// Makes a full etcd raise its alarm, which it does only when it refuses a write. Nothing is written.
    pub async fn try_writing(&self) -> Result<(), Error> {
        self.race_once(|Contact { mut client, layout, .. }| async move {
            let never = Compare::version(layout.reread(), CompareOp::Less, 0);
            let transaction = Txn::new().when([never]).and_then([TxnOp::put(layout.reread(), "", None)]);
            Ok(client.txn(transaction).await.map(drop)?)
        })
        .await
    }

    /// A linearizable read that costs etcd next to nothing.
    pub async fn probe(&self) -> Result<(), Error> {
        self.race_once(|Contact { mut client, layout, .. }| async move {
            Ok(client.get(layout.identity(), None).await.map(drop)?)
        })
        .await
    }

    /// The URL of the member at `host`, if there is one, and whether it hears from a leader within `patience`.
    pub async fn check_member_at(&self, host: Ipv4Addr, patience: Duration) -> Option<(&str, bool)> {
        let member = self.member_at(host)?;
        let read = tokio::time::timeout(patience, member.client().get(self.layout.identity(), None)).await;
        Some((&member.endpoint, read.is_ok_and(|answer| answer.is_ok())))
    }
}
