//! A node's end: takes connections, and answers those that show the key.

mod lobby;
mod places;
#[cfg(test)]
mod tests;

use std::borrow::Borrow;
use std::net::IpAddr;
use std::time::Duration;

use keel_seal::{KeyRing, Reader};
use keel_state::Formats;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

pub(crate) use self::lobby::{Lobby, Seat};
use self::places::{Place, Places};
use super::connection::{Connection, Fault, Identity};
use super::messages::{Request, Response};

/// Of clients that have the key.
const CONNECTIONS: usize = 64;
/// Those of read-only keys have places of their own, so that no number of them holds up the nodes or an operator.
const READERS: usize = 32;
/// For the first request, which shows that the client has the key.
const FIRST_REQUEST: Duration = Duration::from_secs(2);
/// For later ones. The client may be writing to a pager.
const NEXT_REQUEST: Duration = Duration::from_secs(600);

/// The other end of a connection, which has shown a key.
pub struct Caller {
    /// Where it calls from.
    pub address: IpAddr,
    /// `None` if it has the cluster key.
    pub reader: Option<Reader>,
}

/// Something that answers requests, or says with `None` that it is too busy to.
pub trait Responder: Clone + Send + Sync + 'static {
    /// Answers one, if the `caller`'s key allows that.
    fn respond(&self, caller: &Caller, request: Request) -> impl Future<Output = Option<Response>> + Send;

    /// The formats that the cluster has in use. A client must speak them all.
    fn formats(&self) -> Formats {
        Formats::only(Formats::RUNTIME.oldest)
    }
}

/// Answers connections for ever.
pub async fn serve(
    listener: impl Borrow<TcpListener>,
    keys: KeyRing,
    me: Identity,
    responder: impl Responder,
) {
    let (places, mut lobby) = ([CONNECTIONS, READERS].map(Places::new), Lobby::new(1));
    loop {
        let Ok((stream, from)) = listener.borrow().accept().await else {
            // Out of descriptors, most likely. Trying again at once would only spin.
            sleep(Duration::from_millis(100)).await;
            continue;
        };
        let (keys, me, responder, places) = (keys.clone(), me.clone(), responder.clone(), places.clone());
        let admit = async move {
            // Whatever goes wrong, the client is the one to report it.
            if let Ok(Ok((connection, request))) =
                timeout(FIRST_REQUEST, authenticate(stream, &keys, &me, responder.formats())).await
            {
                let caller = Caller { address: from.ip(), reader: connection.reader.clone() };
                tokio::spawn(async move {
                    let places = &places[usize::from(caller.reader.is_some())];
                    converse(connection, caller, request, &places.take().await, &responder).await
                });
            }
        };
        lobby.enter(from.ip(), admit).await;
    }
}

async fn authenticate(
    stream: TcpStream,
    keys: &KeyRing,
    me: &Identity,
    in_use: Formats,
) -> Result<(Connection, Request), Fault> {
    let mut connection = Connection::accept(stream, keys, me, in_use).await?;
    let request = connection.receive().await?;
    connection.trust();
    Ok((connection, request))
}

async fn converse(
    mut connection: Connection,
    caller: Caller,
    mut request: Request,
    place: &Place<'_>,
    responder: &impl Responder,
) -> Option<()> {
    loop {
        let response = responder.respond(&caller, request).await?;
        // The answer may have records that the client cannot read. If it can, it connects again.
        if responder.formats().newest != connection.format() {
            return None;
        }
        let exchange = async {
            timeout(NEXT_REQUEST, connection.send(&response)).await??;
            timeout(NEXT_REQUEST, connection.receive()).await?
        };
        request = place.unless_wanted(exchange).await?.ok()?;
    }
}
