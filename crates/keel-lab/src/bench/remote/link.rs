//! The TCP connection between the part that leads and another.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use keel_load::net::{BundleCounts, Path};
use keel_load::{Conditions, Overview, Record};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::usage::Usage;
use crate::system::wait;

/// Where the part that leads listens. It is just below the nodes' ports.
pub const PORT: u16 = 7399;
/// Long enough for someone to start the parts by hand, and for millions of flows to be listed.
pub const PATIENCE: Duration = Duration::from_secs(600);
/// For one try to connect.
pub const ATTEMPT: Duration = Duration::from_secs(2);
/// How often a wait looks for Ctrl-C.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A part's first message.
#[derive(Serialize, Deserialize)]
pub struct Hello {
    pub part: usize,
    /// All that the parts must agree on: what it is called, and its value.
    pub run: Vec<(String, String)>,
}

/// The answer to [`Hello`]: why the part cannot join, if it cannot.
pub type Refusal = Option<String>;

/// A part's lanes are waiting to begin, and its routers use every node.
#[derive(Serialize, Deserialize)]
pub struct Ready {
    pub lanes: usize,
    /// Of the new flows of the whole run.
    pub share: f64,
    /// The model of its machine's CPUs.
    pub cpu: String,
}

/// What the part that leads says to one that is waiting. Those after the first two come once each, in this order.
#[derive(Serialize, Deserialize)]
pub enum Cue {
    /// The answer is the part's clock, as a `Duration`.
    Time,
    /// The answer is a [`Path`] to each part, with the probes since the last time.
    Paths,
    /// The cluster has settled, with these nodes holding each shard. The answer is [`Ready`].
    Prepare { holders: Vec<Vec<usize>> },
    /// The warm-up begins when the part's clock shows `at`. `shares` are those of each [`Ready`]. The answers are [`News`].
    Begin { at: Duration, shares: Vec<f64> },
    /// Every part has drained, so each is to list the shards that have it for their judge. The answer is [`Swept`].
    List { judges: Vec<usize> },
    /// Every part has swept, so each is to list them again. The answer is its [`Handover`].
    Collect,
    /// The other parts had these flows of its shards. The answer is its `Verdict`.
    Judge { flows: Box<Record>, conditions: Conditions },
}

/// What a part says while it generates.
#[derive(Serialize, Deserialize)]
pub enum News {
    /// Several times a second.
    Usage(Usage),
    /// Its load has stopped, and left the nodes' queues.
    Drained,
}

/// What a part saw.
#[derive(Serialize, Deserialize)]
pub struct Handover {
    /// Without its flows.
    pub record: Record,
    pub overview: Overview,
    /// By the part that is to judge them. It has kept its own.
    pub flows: Vec<Record>,
    /// How many of its flows were live after the load.
    pub live_by_shard: Vec<u64>,
    /// As it injected them, in words.
    pub faults: Vec<String>,
    /// These two are by part.
    pub paths: Vec<Path>,
    pub bundles: Vec<BundleCounts>,
    pub hello_timeouts: u64,
}

/// A part has sent its last packet.
#[derive(Serialize, Deserialize)]
pub struct Swept;

/// Messages are postcard, each after its length. Both ends know which comes next.
pub struct Link {
    stream: TcpStream,
    /// Who is at the other end, for errors.
    pub peer: String,
}

impl Link {
    pub fn new(stream: TcpStream, peer: String) -> Result<Self> {
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(POLL_INTERVAL))?;
        stream.set_write_timeout(Some(wait::PATIENCE))?;
        Ok(Self { stream, peer })
    }

    pub fn send(&mut self, message: &impl Serialize) -> Result<()> {
        // One write, so that a reading of the clock is one packet.
        let mut bytes = postcard::to_extend(message, vec![0; size_of::<u64>()])?;
        let (length, body) = bytes.split_at_mut(size_of::<u64>());
        length.copy_from_slice(&(body.len() as u64).to_be_bytes());
        self.stream.write_all(&bytes).with_context(|| self.lost())
    }

    pub fn receive<T: DeserializeOwned>(&mut self) -> Result<T> {
        self.receive_within(&|| PATIENCE)
    }

    /// `patience` is asked again and again, so it can be cut short.
    pub fn receive_within<T: DeserializeOwned>(&mut self, patience: &impl Fn() -> Duration) -> Result<T> {
        let length = self.read(size_of::<u64>() as u64, patience)?.try_into().expect("that many were read");
        postcard::from_bytes(&self.read(u64::from_be_bytes(length), patience)?)
            .with_context(|| format!("cannot understand {}; use the same build on every machine", self.peer))
    }

    pub fn ask<T: DeserializeOwned>(&mut self, cue: &Cue) -> Result<T> {
        self.send(cue)?;
        self.receive()
    }

    /// The buffer grows with what arrives, since anybody can connect and claim any length.
    fn read(&mut self, length: u64, patience: &impl Fn() -> Duration) -> Result<Vec<u8>> {
        let (mut bytes, mut source, began) = (Vec::new(), (&self.stream).take(length), Instant::now());
        while let Err(error) = source.read_to_end(&mut bytes) {
            ensure!(error.kind() == ErrorKind::WouldBlock, "{}: {error}", self.lost());
            ensure!(began.elapsed() < patience(), "{}: it has fallen silent", self.lost());
            wait::check_interrupt()?;
        }
        ensure!(source.limit() == 0, self.lost());
        Ok(bytes)
    }

    fn lost(&self) -> String {
        format!("lost {}, whose own output should say why", self.peer)
    }
}
