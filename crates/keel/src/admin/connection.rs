//! Sealed messages over TCP. Each end first sends a random number, so no conversation can be played again.

use std::net::SocketAddrV4;

use keel_seal::{ClusterKey, Endpoint, FORMAT, HEADER_LEN, OVERHEAD, Opener, Sealer};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::{Request, Response};

const CLIENT: Endpoint = Endpoint { node: 0, incarnation: 0, lane: 0 };
const SERVER: Endpoint = Endpoint { node: 1, incarnation: 0, lane: 0 };
/// Until the other end has shown that it has the key, and afterwards.
const LONGEST_FIRST: usize = 4096;
const LONGEST: usize = 64 << 20;

#[derive(Debug, thiserror::Error)]
pub(crate) enum Fault {
    #[error("{0}")]
    Io(#[from] std::io::Error),
    #[error("no answer")]
    Silent(#[from] tokio::time::error::Elapsed),
    #[error("it speaks format {0} and this program speaks {FORMAT}; use the same version of Keel")]
    Format(u8),
    #[error("it has another key")]
    Key,
    #[error("its message makes no sense")]
    Malformed,
}

pub(crate) struct Connection {
    stream: TcpStream,
    sealer: Sealer,
    opener: Opener,
    longest: usize,
}

impl Connection {
    pub async fn connect(address: SocketAddrV4, key: &ClusterKey) -> Result<Self, Fault> {
        let mut stream = TcpStream::connect(address).await?;
        let (ours, theirs) = greet(&mut stream).await?;
        let key = key.for_conversation(&[ours, theirs].concat());
        let (sealer, opener) = (Sealer::new(&key, CLIENT, SERVER), Opener::new(&key, SERVER, CLIENT));
        let mut connection = Self { stream, sealer, opener, longest: LONGEST };
        connection.receive::<()>().await?;
        Ok(connection)
    }

    pub async fn accept(mut stream: TcpStream, key: &ClusterKey) -> Result<Self, Fault> {
        let (ours, theirs) = greet(&mut stream).await?;
        let key = key.for_conversation(&[theirs, ours].concat());
        let (sealer, opener) = (Sealer::new(&key, SERVER, CLIENT), Opener::new(&key, CLIENT, SERVER));
        let mut connection = Self { stream, sealer, opener, longest: LONGEST_FIRST };
        // Lets a client with the wrong key tell that from a node that has died.
        connection.send(&()).await?;
        Ok(connection)
    }

    /// Says that a genuine message has come.
    pub fn trust(&mut self) {
        self.longest = LONGEST;
    }

    pub async fn ask(&mut self, request: &Request) -> Result<Response, Fault> {
        self.send(request).await?;
        self.receive().await
    }

    pub async fn send(&mut self, message: &impl Serialize) -> Result<(), Fault> {
        const LEN: usize = size_of::<u32>();
        let mut bytes =
            postcard::to_extend(message, vec![0; LEN + HEADER_LEN]).map_err(|_| Fault::Malformed)?;
        bytes.resize(bytes.len() + OVERHEAD - HEADER_LEN, 0);
        let (len, sealed) = bytes.split_at_mut(LEN);
        len.copy_from_slice(&(sealed.len() as u32).to_be_bytes());
        self.sealer.seal(sealed);
        Ok(self.stream.write_all(&bytes).await?)
    }

    pub async fn receive<T: DeserializeOwned>(&mut self) -> Result<T, Fault> {
        let len = self.stream.read_u32().await? as usize;
        let mut bytes = (len <= self.longest).then(|| vec![0; len]).ok_or(Fault::Malformed)?;
        self.stream.read_exact(&mut bytes).await?;
        postcard::from_bytes(self.opener.open(&mut bytes).map_err(|_| Fault::Key)?)
            .map_err(|_| Fault::Malformed)
    }
}

/// Returns our random number and theirs.
async fn greet(stream: &mut TcpStream) -> Result<([u8; 24], [u8; 24]), Fault> {
    stream.set_nodelay(true)?;
    let (mut ours, mut theirs): ([u8; 24], _) = (rand::random(), [0; 24]);
    ours[0] = FORMAT;
    stream.write_all(&ours).await?;
    stream.read_exact(&mut theirs).await?;
    if theirs[0] == FORMAT { Ok((ours, theirs)) } else { Err(Fault::Format(theirs[0])) }
}
