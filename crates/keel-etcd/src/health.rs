//! Checks of whether etcd could take a failover now.

use std::net::Ipv4Addr;
use std::time::Duration;

use etcd_client::{Compare, CompareOp, Txn, TxnOp};
use http_body_util::BodyExt;
use hyper::Request;
use serde::Deserialize;

use crate::client::{Contact, await_leader, in_time};
use crate::http::{Http, refused};
use crate::layout::Layout;
use crate::{Error, Etcd};

impl Layout {
    /// It goes through etcd's log, and changes nothing.
    pub fn empty_write(&self) -> Txn {
        let never = Compare::version(self.reread(), CompareOp::Less, 0);
        Txn::new().when([never]).and_then([TxnOp::put(self.reread(), "", None)])
    }
}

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
            Ok(client.txn(layout.empty_write()).await.map(drop)?)
        })
        .await
    }

    /// A linearizable read that costs etcd next to nothing.
    pub async fn probe(&self) -> Result<(), Error> {
        self.race_once(|Contact { mut client, layout, .. }| async move {
            // A member fails the reads that are under way as soon as it has a new leader.
            if client.get(layout.identity(), None).await.is_err() {
                client.get(layout.identity(), None).await?;
            }
            Ok(())
        })
        .await
    }

    /// The command line with which the member at `endpoint` was started.
    pub async fn command_line(&self, endpoint: &str) -> Result<Vec<String>, Error> {
        #[derive(Deserialize)]
        struct Variables {
            cmdline: Vec<String>,
        }
        let member = self.members().into_iter().find(|it| it.endpoint == endpoint).ok_or(Error::Silent)?;
        let request = Request::get(format!("{}/debug/vars", member.endpoint.trim_end_matches('/')));
        let body = Http::new(member.tls.as_ref())?.send(request, Default::default()).await?;
        let json = in_time(async { Ok(body.collect().await.map_err(|it| refused(&it))?.to_bytes()) }).await?;
        Ok(serde_json::from_slice::<Variables>(&json).map_err(|it| refused(&it))?.cmdline)
    }

    /// The URL of the member at `host`, if there is one, and whether it hears from a leader within `patience`.
    pub async fn check_member_at(&self, host: Ipv4Addr, patience: Duration) -> Option<(String, bool)> {
        let member = self.member_at(host)?;
        let read = tokio::time::timeout(patience, await_leader(&member.client(), &self.layout)).await;
        Some((member.endpoint.clone(), read.is_ok()))
    }
}
