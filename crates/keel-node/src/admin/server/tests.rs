//! What someone without the key can do to the admin interface.

use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use keel_cluster::Registration;
use keel_seal::FORMAT;
use keel_state::{Member, NodeId};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpSocket;

use super::*;
use crate::admin::Credentials;

#[derive(Clone, Default)]
struct Counting(Arc<AtomicUsize>);

impl Responder for Counting {
    async fn respond(&self, _: &Caller, _: Request) -> Option<Response> {
        self.0.fetch_add(1, Ordering::Relaxed);
        Some(Response::Flows(None))
    }
}

fn key(digit: &str) -> Credentials {
    Credentials {
        cluster: "east".to_owned(),
        keys: digit.repeat(64).parse().unwrap(),
        formats: keel_state::Formats::RUNTIME,
    }
}

fn identity(address: SocketAddrV4) -> Identity {
    Identity { cluster: "east".to_owned(), node: NodeId(0), address }
}

async fn listen() -> (TcpListener, SocketAddrV4) {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let address = SocketAddrV4::new(Ipv4Addr::LOCALHOST, listener.local_addr().unwrap().port());
    (listener, address)
}

async fn node() -> (SocketAddrV4, Counting) {
    let ((listener, address), answered) = (listen().await, Counting::default());
    tokio::spawn(serve(listener, key("a").keys, identity(address), answered.clone()));
    (address, answered)
}

/// A greeting that names the right key. Fingerprints are no secret.
fn greeting(format: u8) -> Vec<u8> {
    [&[format; 24][..], key("a").keys.fingerprints()[0].as_bytes(), &[0; 16]].concat()
}

#[tokio::test]
async fn only_the_key_gets_an_answer() {
    // The node goes by the tap's address, as if the tap were on the path to it.
    let ((listener, address), (tap, tap_address)) = (listen().await, listen().await);
    let answered = Counting::default();
    tokio::spawn(serve(listener, key("a").keys, identity(tap_address), answered.clone()));
    assert!(matches!(Connection::connect(address, &key("b")).await, Err(Fault::Key)));

    // A genuine conversation is recorded on its way, and played again.
    let recording = tokio::spawn(async move {
        let (mut client, mut node) =
            (tap.accept().await.unwrap().0, TcpStream::connect(address).await.unwrap());
        let (mut recorded, mut up, mut down) = (Vec::new(), [0; 256], [0; 256]);
        loop {
            tokio::select! {
                Ok(len) = node.read(&mut down) => client.write_all(&down[..len]).await.unwrap(),
                Ok(len) = client.read(&mut up) => {
                    if len == 0 {
                        return recorded;
                    }
                    recorded.extend(&up[..len]);
                    node.write_all(&up[..len]).await.unwrap();
                }
            }
        }
    });
    Connection::connect(tap_address, &key("a")).await.unwrap().ask(&Request::Status).await.unwrap();
    let mut stranger = TcpStream::connect(address).await.unwrap();
    stranger.write_all(&recording.await.unwrap()).await.unwrap();
    stranger.shutdown().await.unwrap();
    let _ = stranger.read_to_end(&mut Vec::new()).await;
    assert_eq!(answered.0.load(Ordering::Relaxed), 1);
}

#[tokio::test]
async fn neither_end_takes_a_long_message_or_another_format_from_a_stranger() {
    let long = [greeting(FORMAT), (1u32 << 20).to_be_bytes().into()].concat();
    let other = greeting(FORMAT + 1)[..24].to_vec();
    for (bytes, refusal) in [(long, Fault::Malformed), (other, Fault::Format(FORMAT + 1))] {
        let ((listener, address), key) = (listen().await, key("a"));
        let say = async |mut stream: TcpStream| {
            stream.write_all(&bytes).await.unwrap();
            stream.shutdown().await.unwrap();
            stream
        };
        let (as_client, _open) = tokio::join!(Connection::connect(address, &key), async {
            say(listener.accept().await.unwrap().0).await
        });
        let _open = say(TcpStream::connect(address).await.unwrap()).await;
        let as_server = authenticate(
            listener.accept().await.unwrap().0,
            &key.keys,
            &identity(address),
            Formats::default(),
        )
        .await;
        for fault in [as_client.err(), as_server.err()] {
            assert_eq!(fault.unwrap().to_string(), refusal.to_string());
        }
    }
}

#[tokio::test]
async fn idle_strangers_push_out_only_each_other() {
    let (address, _) = node().await;
    let mut earlier = Connection::connect(address, &key("a")).await.unwrap();
    let mut strangers = Vec::new();
    for _ in 0..2 * lobby::ROOM {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 2], 0).into()).unwrap();
        let mut stranger = socket.connect(address.into()).await.unwrap();
        stranger.read_exact(&mut greeting(FORMAT)).await.unwrap();
        strangers.push(stranger.into_std().unwrap());
    }
    earlier.ask(&Request::Status).await.unwrap();
    Connection::connect(address, &key("a")).await.unwrap().ask(&Request::Status).await.unwrap();
    let is_open =
        |it: &&std::net::TcpStream| it.peek(&mut [0]).is_err_and(|it| it.kind() == ErrorKind::WouldBlock);
    // A process that another test is just starting holds a copy of each socket for a moment. If none were pushed out,
    // they would all be closed after `FIRST_REQUEST`, which is longer than this waits.
    let began = std::time::Instant::now();
    while strangers.iter().filter(is_open).count() > lobby::ROOM && began.elapsed() < FIRST_REQUEST / 4 {
        sleep(Duration::from_millis(10)).await;
    }
    assert!((1..=lobby::ROOM).contains(&strangers.iter().filter(is_open).count()));
}

#[tokio::test]
async fn a_call_that_is_steered_to_another_node_or_cluster_fails() {
    let ((address, _), (switch, meant)) = (node().await, listen().await);
    tokio::spawn(async move {
        let (mut client, mut node) = (switch.accept().await?.0, TcpStream::connect(address).await?);
        tokio::io::copy_bidirectional(&mut client, &mut node).await
    });
    assert!(
        matches!(Connection::connect(meant, &key("a")).await, Err(Fault::OtherNode(at)) if at == address)
    );

    let west = Credentials { cluster: "west".to_owned(), ..key("a") };
    assert!(matches!(Connection::connect(address, &west).await, Err(Fault::OtherCluster(_))));

    let peer = |id| Registration::new(Member { node: NodeId(id), incarnation: 1 }, "n", address, 1);
    assert!(matches!(Connection::connect_to(&peer(1), &key("a")).await, Err(Fault::OtherNode(_))));
    Connection::connect_to(&peer(0), &key("a")).await.unwrap();
}

#[tokio::test]
async fn clients_whose_fins_are_hidden_do_not_keep_their_places() {
    let ((address, _), mut gone) = (node().await, Vec::new());
    for _ in 0..2 * CONNECTIONS {
        let mut client = Connection::connect(address, &key("a")).await.unwrap();
        let answer = timeout(Duration::from_secs(30), client.ask(&Request::Status)).await;
        answer.expect("it got no place").unwrap();
        gone.push(client);
    }
    assert!(gone[0].ask(&Request::Status).await.is_err());
    gone.last_mut().unwrap().ask(&Request::Status).await.unwrap();
}

/// It never answers a read-only key, as if each of its searches took minutes.
#[derive(Clone)]
struct SlowForReaders;

impl Responder for SlowForReaders {
    async fn respond(&self, caller: &Caller, _: Request) -> Option<Response> {
        if caller.reader.is_some() { std::future::pending().await } else { Some(Response::Flows(None)) }
    }
}

#[tokio::test]
async fn read_only_keys_take_no_places_from_the_nodes() {
    let ((listener, address), mut searches) = (listen().await, Vec::new());
    tokio::spawn(serve(listener, key("a").keys, identity(address), SlowForReaders));
    let keys = key("a").keys.file_for(&"eve".parse().unwrap()).unwrap().parse().unwrap();
    let reader = Credentials { keys, ..key("a") };
    for _ in 0..2 * CONNECTIONS {
        let mut client = Connection::connect(address, &reader).await.unwrap();
        assert!(timeout(Duration::from_millis(5), client.ask(&Request::Status)).await.is_err());
        searches.push(client);
    }
    let mut node = Connection::connect(address, &key("a")).await.unwrap();
    timeout(Duration::from_secs(30), node.ask(&Request::Status)).await.expect("it got no place").unwrap();
}
