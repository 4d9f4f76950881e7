//! Carries Raft's messages between members that cannot reach each other.
//!
//! A member sends its messages for a peer down whichever stream was last opened in that peer's name, and takes messages by
//! POST from anyone who may use its peer port. The relay opens those streams, and posts what comes down them, unchanged.
//! To Raft it is only a network, so it cannot make etcd unsafe. A snapshot goes straight to its peer, and is not carried.

use http_body_util::BodyExt;
use hyper::body::{Bytes, Incoming};
use hyper::{Method, Request};
use prost::Message;
use prost::bytes::{Buf, BytesMut};
use tokio::task::JoinSet;

use crate::client::Contact;
use crate::http::Http;
use crate::{Error, Etcd, Tls};

/// A member refuses a peer that names no version, and takes this one whatever its own is.
const VERSION: &str = "3.4.0";

/// It carries messages until it is dropped, or until the members open their own streams again.
pub struct Relay {
    _tasks: JoinSet<()>,
}

/// The one field of a Raft message that matters here.
#[derive(prost::Message)]
struct Envelope {
    /// Zero in a message that only keeps the stream alive.
    #[prost(uint64, tag = "2")]
    to: u64,
}

/// A member that a relay joins to others.
#[derive(Clone)]
pub struct End {
    /// Its id.
    pub id: u64,
    /// Its peer URL.
    pub url: String,
}

#[derive(Clone)]
struct Carrier {
    http: Http,
    etcd_id: u64,
}

impl Relay {
    /// Joins each member at one of these peer `urls` to each of the others. `tls` is what the members show each other.
    pub async fn start(etcd: &Etcd, urls: &[String], tls: Option<&Tls>) -> Result<Self, Error> {
        let list =
            |Contact { mut client, etcd_id, .. }| async move { Ok((etcd_id, client.member_list().await?)) };
        let (etcd_id, members) = etcd.race_once(list).await?;
        let end = |member: &etcd_client::Member| {
            Some(End {
                id: member.id(),
                url: member.peer_urls().iter().find(|url| urls.contains(url))?.clone(),
            })
        };
        let ends: Vec<_> = members.members().iter().filter_map(end).collect();
        Self::between(etcd_id, &ends, tls).await
    }

    /// The same for members that are known, of the etcd with this cluster id.
    pub async fn between(etcd_id: u64, ends: &[End], tls: Option<&Tls>) -> Result<Self, Error> {
        let (carrier, mut tasks) = (Carrier { http: Http::new(tls)?, etcd_id }, JoinSet::new());
        for from in ends {
            for to in ends.iter().filter(|to| to.id != from.id) {
                // Entries have a stream of their own, in another encoding. Once that is closed they take the common one.
                drop(carrier.open("msgapp", from, to).await?);
                let stream = carrier.open("message", from, to).await?;
                tasks.spawn(carrier.clone().carry(stream, from.clone(), to.clone()));
            }
        }
        Ok(Self { _tasks: tasks })
    }
}

impl Carrier {
    /// The stream of what `from` has to say to `to`.
    async fn open(&self, kind: &str, from: &End, to: &End) -> Result<Incoming, Error> {
        self.request(Method::GET, &format!("/stream/{kind}/{:x}", to.id), to, from, Bytes::new()).await
    }

    async fn carry(self, mut stream: Incoming, from: End, to: End) {
        let mut unread = BytesMut::new();
        while let Some(Ok(frame)) = stream.frame().await {
            unread.extend_from_slice(&frame.into_data().unwrap_or_default());
            while let Some(message) = next_message(&mut unread) {
                if Envelope::decode(message.clone()).is_ok_and(|it| it.to == to.id) {
                    // Raft repeats what is lost.
                    _ = self.request(Method::POST, "", &from, &to, message).await;
                }
            }
        }
    }

    async fn request(
        &self,
        method: Method,
        path: &str,
        sender: &End,
        receiver: &End,
        body: Bytes,
    ) -> Result<Incoming, Error> {
        let head = (Request::builder().method(method).uri(format!("{}/raft{path}", receiver.url)))
            .header("X-Etcd-Cluster-ID", format!("{:x}", self.etcd_id))
            .header("X-Server-From", format!("{:x}", sender.id))
            .header("X-Raft-To", format!("{:x}", receiver.id))
            .header("X-Server-Version", VERSION);
        self.http.send(head, body).await
    }
}

/// Each message comes after its length, in eight bytes.
fn next_message(unread: &mut BytesMut) -> Option<Bytes> {
    let (head, rest) = unread.split_first_chunk()?;
    let length = usize::try_from(u64::from_be_bytes(*head)).ok().filter(|&length| length <= rest.len())?;
    unread.advance(size_of::<u64>());
    Some(unread.split_to(length).freeze())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_is_taken_only_when_all_of_it_has_come() {
        let stream = [&2u64.to_be_bytes()[..], b"ab", &3u64.to_be_bytes(), b"cde"].concat();
        let (mut unread, mut taken) = (BytesMut::new(), Vec::new());
        for (at, &byte) in stream.iter().enumerate() {
            unread.extend([byte]);
            taken.extend(next_message(&mut unread).map(|message| (at + 1, message)));
        }
        assert_eq!(taken, [(10, Bytes::from("ab")), (21, Bytes::from("cde"))]);
    }
}
