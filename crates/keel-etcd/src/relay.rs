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
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::client::Contact;
use crate::http::Http;
use crate::{Error, Etcd, Tls};

/// A member refuses a peer that names no version, and takes this one whatever its own is.
const VERSION: &str = "3.4.0";
/// The kind of message in which a follower passes a client's write on to its leader: `MsgProp`.
const PROPOSAL: i32 = 2;
/// `MsgHeartbeat` and its answer.
const HEARTBEATS: [i32; 2] = [8, 9];
/// `MsgTimeoutNow`, with which a leader hands over: the receiver stands for election at once, and the others do not wait to vote.
const STAND_NOW: i32 = 14;
/// As in etcd's own transport. More are dropped.
const MOST_WAITING: usize = 4096;

/// It carries messages until it is dropped, or until the members open their own streams again.
pub struct Relay {
    _tasks: JoinSet<()>,
}

/// The fields of a Raft message that matter here.
#[derive(prost::Message)]
struct Envelope {
    #[prost(int32, tag = "1")]
    kind: i32,
    /// Zero in a message that only keeps the stream alive.
    #[prost(uint64, tag = "2")]
    to: u64,
    #[prost(uint64, tag = "3")]
    from: u64,
    #[prost(uint64, tag = "4")]
    term: u64,
}

/// A member that a relay joins to others.
#[derive(Clone, Debug)]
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

/// Has the `heir` stand for election in place of the `leader` of this `term`. In any later term it does nothing.
pub(crate) async fn call_election(
    etcd_id: u64,
    [leader, heir]: [&End; 2],
    term: u64,
    tls: Option<&Tls>,
) -> Result<(), Error> {
    let message = Envelope { kind: STAND_NOW, to: heir.id, from: leader.id, term }.encode_to_vec();
    let carrier = Carrier { http: Http::new(tls)?, etcd_id };
    carrier.request(Method::POST, "", leader, heir, message.into()).await.map(drop)
}

impl Carrier {
    /// The stream of what `from` has to say to `to`.
    async fn open(&self, kind: &str, from: &End, to: &End) -> Result<Incoming, Error> {
        self.request(Method::GET, &format!("/stream/{kind}/{:x}", to.id), to, from, Bytes::new()).await
    }

    /// A member takes no proposal while it has no leader. So those wait apart, or the votes behind them could never elect one.
    async fn carry(self, mut stream: Incoming, from: End, to: End) {
        let [(proposals, proposed), (others, said)] = [(); 2].map(|()| mpsc::channel(MOST_WAITING));
        let read = async move {
            let mut unread = BytesMut::new();
            while let Some(Ok(frame)) = stream.frame().await {
                unread.extend_from_slice(&frame.into_data().unwrap_or_default());
                while let Some(message) = next_message(&mut unread) {
                    let envelope = Envelope::decode(message.clone()).ok().filter(|it| it.to == to.id);
                    if let Some(Envelope { kind, .. }) = envelope {
                        _ = if kind == PROPOSAL { &proposals } else { &others }.try_send((kind, message));
                    }
                }
            }
        };
        tokio::join!(read, self.post(proposed, &from, &to), self.post(said, &from, &to));
    }

    /// A post can take longer than a beat. So of the heartbeats that wait only the last goes, or all else would fall ever further behind.
    async fn post(&self, mut waiting: mpsc::Receiver<(i32, Bytes)>, from: &End, to: &End) {
        let mut messages = Vec::new();
        while waiting.recv_many(&mut messages, MOST_WAITING).await > 0 {
            let last_beat = messages.iter().rposition(|(kind, _)| HEARTBEATS.contains(kind));
            for (at, (kind, message)) in messages.drain(..).enumerate() {
                if !HEARTBEATS.contains(&kind) || Some(at) == last_beat {
                    // Raft repeats what is lost.
                    _ = self.request(Method::POST, "", from, to, message).await;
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
    use std::io::{self, BufRead, BufReader, Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::thread;

    use super::*;

    const VOTE: i32 = 6;
    const BEAT: i32 = HEARTBEATS[0];

    /// Plays both members on one connection. The first has proposals, heartbeats and then a vote for the second, which has no
    /// leader, and so never answers a proposal. It tells of each message that it is posted.
    fn serve(mut connection: TcpStream, posted: &mpsc::UnboundedSender<i32>) -> io::Result<()> {
        let mut reader = BufReader::new(connection.try_clone()?);
        loop {
            let lines = reader.by_ref().lines().map_while(Result::ok);
            let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
            let Some(request) = head.first() else { return Ok(()) };
            let mut answer = Vec::new();
            if request.starts_with("GET /raft/stream/message/2 ") {
                for message in [PROPOSAL, PROPOSAL, BEAT, BEAT, BEAT, VOTE]
                    .map(|kind| Envelope { kind, to: 2, from: 1, term: 1 }.encode_to_vec())
                {
                    answer.extend((message.len() as u64).to_be_bytes().into_iter().chain(message));
                }
            } else if request.starts_with("POST") {
                let mut message = vec![0; Envelope { kind: VOTE, to: 2, from: 1, term: 1 }.encoded_len()];
                reader.read_exact(&mut message)?;
                let Envelope { kind, .. } = Envelope::decode(&message[..])?;
                _ = posted.send(kind);
                if kind == PROPOSAL {
                    continue;
                }
            }
            write!(connection, "HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n", answer.len())?;
            connection.write_all(&answer)?;
        }
    }

    #[tokio::test]
    async fn a_vote_waits_behind_neither_proposals_nor_old_heartbeats() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let ends = [1, 2].map(|id| End { id, url: format!("http://{}", listener.local_addr().unwrap()) });
        let (sender, mut posted) = mpsc::unbounded_channel();
        thread::spawn(move || {
            for connection in listener.incoming().flatten() {
                let sender = sender.clone();
                thread::spawn(move || serve(connection, &sender));
            }
        });
        let _relay = Relay::between(1, &ends, None).await.unwrap();
        let mut first = [posted.recv().await, posted.recv().await, posted.recv().await];
        first.sort_unstable();
        assert_eq!(first, [PROPOSAL, VOTE, BEAT].map(Some));
    }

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
