//! The TCP connection between part 0 and another part.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use keel_load::Record;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::system::wait;

/// Where part 0 listens. It is just below the nodes' ports.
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

/// A part's routers are up with every node.
#[derive(Serialize, Deserialize)]
pub struct Ready {
    pub lanes: usize,
}

/// What part 0 says to a part that is waiting, before the run or after it.
#[derive(Serialize, Deserialize)]
pub enum Cue {
    /// The answer is the part's clock, as a `Duration`.
    Time,
    /// The warm-up begins when the part's clock shows this. The answers are [`Drained`], and then [`Swept`].
    Begin(Duration),
    /// The answer is the part's [`Record`].
    Collect,
}

/// A part's load has stopped, and left the nodes' queues.
#[derive(Serialize, Deserialize)]
pub struct Drained;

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
        let length = self.read(size_of::<u64>() as u64)?.try_into().expect("that many were read");
        postcard::from_bytes(&self.read(u64::from_be_bytes(length))?)
            .with_context(|| format!("cannot understand {}; use the same build on every machine", self.peer))
    }

    /// Asks for the part's record.
    pub fn collect(&mut self) -> Result<Record> {
        self.send(&Cue::Collect)?;
        self.receive()
    }

    /// Lets a moment pass in which the other end should say nothing, and fails if it has gone.
    pub fn idle(&self) -> Result<()> {
        wait::check_interrupt()?;
        match self.stream.peek(&mut [0]) {
            Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => Ok(()),
            _ => bail!(self.lost()),
        }
    }

    /// The buffer grows with what arrives, since anybody can connect and claim any length.
    fn read(&mut self, length: u64) -> Result<Vec<u8>> {
        let (mut bytes, mut source, began) = (Vec::new(), (&self.stream).take(length), Instant::now());
        while let Err(error) = source.read_to_end(&mut bytes) {
            ensure!(error.kind() == ErrorKind::WouldBlock, "{}: {error}", self.lost());
            ensure!(began.elapsed() < PATIENCE, "{}: it has fallen silent", self.lost());
            wait::check_interrupt()?;
        }
        ensure!(source.limit() == 0, self.lost());
        Ok(bytes)
    }

    fn lost(&self) -> String {
        format!("lost {}, whose own output should say why", self.peer)
    }
}
