//! What other nodes and commands ask about a node's segments.

use std::ops::RangeInclusive;
use std::sync::atomic::Ordering;

use anyhow::{Context, Result, anyhow, bail, ensure};
use keel_cluster::Registration;
use keel_node::admin::{Connection, Credentials};
use keel_node::function::FunctionRequest;
use keel_state::Member;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::FlowStore;
use super::record::Page;
use super::segment::{Cursor, Header, Name, Segment};
use super::store::Place;
use crate::block_log::requests::{PATIENCE, connect};

/// So many bytes are copied with one sync.
const IN_PUT: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
pub(crate) enum FlowRequest {
    Put(Put),
    /// How these segments stand.
    Compare(Vec<Name>),
    /// The segments that may have events of these times.
    List(RangeInclusive<u64>),
    /// A page from this offset on.
    Read(Name, u64),
}

impl FunctionRequest for FlowRequest {
    const TOPIC: u8 = 7;
    type Response = Result<Reply, String>;
}

/// Records of a segment, to be synced unless they would leave a hole. The answer is how much of it the receiver then has.
#[derive(Serialize, Deserialize)]
pub(crate) struct Put {
    name: Name,
    offset: u64,
    #[serde(with = "serde_bytes")]
    records: Vec<u8>,
    /// The run that has the other copy, and how much.
    twin: (Member, u64),
    times_ms: [u64; 2],
    cursor: Cursor,
    idle_s: u32,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Reply {
    Len(u64),
    Compared(Comparison),
    /// Each with its length.
    Listed(Vec<(Name, u64)>),
    Records(#[serde(with = "serde_bytes")] Vec<u8>),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Comparison {
    /// See [`FlowStore::is_sending`].
    pub(super) is_sending: bool,
    /// Its `log.keep_flows_hours`.
    pub(super) keep_s: u64,
    /// For each segment that it has.
    pub(super) copies: Vec<Option<Holding>>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Holding {
    pub(super) len: u64,
    pub(super) cursor: Cursor,
    pub(super) is_sender: bool,
}

impl FlowRequest {
    /// It waits for the disk.
    pub fn answer(self, store: &FlowStore) -> Result<Reply> {
        store.check_loaded()?;
        Ok(match self {
            Self::Put(put) => Reply::Len(put.answer(store)?),
            Self::Compare(names) => {
                let holding = |Segment { header, len, .. }| Holding {
                    len,
                    cursor: header.cursor,
                    is_sender: header.is_sender,
                };
                Reply::Compared(Comparison {
                    is_sending: store.is_sending().load(Ordering::Relaxed),
                    keep_s: store.keep().as_secs(),
                    copies: names.into_iter().map(|name| store.get_or_given_up(name).map(holding)).collect(),
                })
            }
            Self::List(times) => {
                let overlaps = |it: &Segment| {
                    it.header.times_ms[0] <= *times.end() && *times.start() <= it.header.times_ms[1]
                };
                Reply::Listed(store.select(overlaps).into_iter().map(|(name, it)| (name, it.len)).collect())
            }
            Self::Read(name, offset) => Reply::Records(store.read((name, offset))?),
        })
    }
}

impl Put {
    fn answer(self, store: &FlowStore) -> Result<u64> {
        let Self { name, offset, records, twin, times_ms, cursor, idle_s } = self;
        let known = store.get(name);
        ensure!(known.as_ref().is_none_or(|it| it.is_on_disk), "its disk has failed");
        if offset <= known.map_or(0, |it| it.len) && !records.is_empty() {
            let idle_from_s = store.uptime_s() - i64::from(idle_s);
            let header = Header { times_ms, cursor, twin: Some(twin.0.node), is_sender: false, idle_from_s };
            store.write((name, offset), header, &records)?;
            store.update(name, |it| {
                if it.header.twin == header.twin {
                    it.mirrored = Some(twin);
                }
            });
        }
        Ok(store.get(name).map_or(0, |it| it.len))
    }
}

/// A connection to another node.
pub(in crate::block_log) struct Peer {
    pub node: Registration,
    connection: Connection,
}

impl Peer {
    pub async fn connect(node: &Registration, credentials: &Credentials) -> Result<Self> {
        let connection = async { timeout(PATIENCE, connect(node, credentials)).await.context("no answer")? };
        Ok(Self { node: node.clone(), connection: connection.await.with_context(|| node.name.clone())? })
    }

    /// Returns how much of the segment the peer has, once that is all that `store` has now. Its twin there is `twin`.
    pub(super) async fn fill(&mut self, store: &FlowStore, name: Name, twin: Member) -> Result<u64> {
        let Some(segment @ Segment { header, len, .. }) = store.get(name) else { return Ok(0) };
        let idle_s = store.idle_s(&segment) as u32;
        let Header { times_ms, cursor, .. } = header;
        let put =
            |offset, records| Put { name, offset, records, twin: (twin, len), times_ms, cursor, idle_s };
        let mut has = match segment.len_at(self.node.member) {
            Some(has) => has,
            None => self.put(put(0, Vec::new())).await?,
        };
        while has < len {
            let mut records = Vec::new();
            while records.len() < IN_PUT && has + (records.len() as u64) < len {
                let page = store.read((name, has + records.len() as u64))?;
                ensure!(!page.is_empty(), "{name} has just been deleted");
                records.extend(page);
            }
            has = self.put(put(has, records)).await?;
        }
        Ok(has)
    }

    /// Overwrites a part of a segment that it has been [filled](Self::fill) with.
    pub(super) async fn mend(
        &mut self,
        store: &FlowStore,
        (name, start): Place,
        sound: &[u8],
        twin: Member,
    ) -> Result<()> {
        let segment = store.get(name).with_context(|| format!("{name} has just been deleted"))?;
        let (Header { times_ms, cursor, .. }, idle_s) = (segment.header, store.idle_s(&segment) as u32);
        for (offset, records) in (start..).step_by(IN_PUT).zip(sound.chunks(IN_PUT)) {
            let (records, twin) = (records.to_vec(), (twin, segment.len));
            self.put(Put { name, offset, records, twin, times_ms, cursor, idle_s }).await?;
        }
        Ok(())
    }

    async fn put(&mut self, put: Put) -> Result<u64> {
        let Reply::Len(len) = self.ask(FlowRequest::Put(put)).await? else { bail!(self.nonsense()) };
        Ok(len)
    }

    pub(super) async fn compare(&mut self, names: Vec<Name>) -> Result<Comparison> {
        let Reply::Compared(it) = self.ask(FlowRequest::Compare(names)).await? else {
            bail!(self.nonsense())
        };
        Ok(it)
    }

    pub async fn list(&mut self, times: RangeInclusive<u64>) -> Result<Vec<(Name, u64)>> {
        let Reply::Listed(it) = self.ask(FlowRequest::List(times)).await? else { bail!(self.nonsense()) };
        Ok(it)
    }

    pub async fn read(&mut self, place: Place) -> Result<Page> {
        self.read_bytes(place).await.map(Page::of)
    }

    /// Its copy of the segment, sound or not.
    pub(super) async fn read_all(&mut self, name: Name) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        loop {
            let page = self.read_bytes((name, bytes.len() as u64)).await?;
            if page.is_empty() {
                return Ok(bytes);
            }
            bytes.extend(page);
        }
    }

    async fn read_bytes(&mut self, (name, offset): Place) -> Result<Vec<u8>> {
        let Reply::Records(it) = self.ask(FlowRequest::Read(name, offset)).await? else {
            bail!(self.nonsense())
        };
        Ok(it)
    }

    async fn ask(&mut self, request: FlowRequest) -> Result<Reply> {
        let exchange = async {
            let reply =
                timeout(PATIENCE, self.connection.ask_function(&request)).await.context("no answer")??;
            reply.map_err(|reason| anyhow!(reason))
        };
        exchange.await.with_context(|| self.node.name.clone())
    }

    fn nonsense(&self) -> String {
        format!("{}: its answer makes no sense", self.node.name)
    }
}
