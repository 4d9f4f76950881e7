//! How a member of etcd that waits learns which others run, wait or are absent.
//!
//! A guard listens at its member's peer port. The same call gets the guard's answer from there, or etcd's complaint.
//! With a [`Seal`], the handshake tells the two apart.

use std::time::Duration;

use anyhow::{Context, Result};
use keel_etcd::{Caller, Peer};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::admission::{Presence, Waiting};
use super::seal::{Answer, Seal, read_answer};

/// A record of TLS with no known message, which ends like a request in HTTP. A server of either says what is wrong.
const CALL: &[u8] = b"\x16\x03\x01\x00\x04\xff\x00\x00\x00 who is there?\r\n\r\n";
const WAITING: &[u8] = b"keel guard-etcd ";
/// How HTTP's answer and TLS's alert begin.
const RUNNING: [&[u8]; 2] = [b"HTTP/", b"\x15\x03"];
/// Enough of a call to tell it from a true handshake.
const CALLS_START: usize = 6;
const PATIENCE: Duration = Duration::from_millis(500);

/// The host and port in a URL.
fn authority(url: &str) -> &str {
    url.split('/').nth(2).unwrap_or(url)
}

pub(super) async fn listen(url: &str) -> Result<TcpListener> {
    let listener = TcpListener::bind(authority(url)).await;
    listener.with_context(|| format!("cannot listen at {url}; is this member running already?"))
}

pub(super) async fn answer(listener: TcpListener, me: watch::Receiver<Waiting>, seal: Option<Seal>) {
    loop {
        let Ok((mut stream, _)) = listener.accept().await else {
            sleep(PATIENCE).await;
            continue;
        };
        let (me, seal) = (*me.borrow(), seal.clone());
        tokio::spawn(timeout(PATIENCE, async move {
            let words = [WAITING, &serde_json::to_vec(&me).expect("it has only numbers")].concat();
            let mut call = [0; CALL.len()];
            let start = stream.peek(&mut call[..CALLS_START]).await.ok()?;
            // The members that run call too, and must find nobody.
            if CALL.starts_with(&call[..start]) {
                stream.read_exact(&mut call).await.ok().filter(|_| call == CALL)?;
                return stream.write_all(&words).await.ok();
            }
            let Caller::Guard(mut stream) = seal?.tls.accept(stream, false).await? else { return None };
            stream.write_all(&words).await.ok()?;
            stream.shutdown().await.ok()
        }));
    }
}

/// Calls all the `peers` but the one at `place`, which is `me`.
pub(super) async fn take(peers: &[Peer], place: usize, me: Waiting, seal: &Option<Seal>) -> Vec<Presence> {
    let mut roll = vec![Presence::Absent; peers.len()];
    roll[place] = Presence::Waiting(me);
    let others = peers.iter().enumerate().filter(|&(at, _)| at != place);
    let mut calls: JoinSet<_> = others
        .flat_map(|(at, peer)| peer.urls.iter().map(move |url| (at, url.clone(), seal.clone())))
        .map(|(at, url, seal)| async move { (at, timeout(PATIENCE, call(&url, seal)).await) })
        .collect();
    while let Some(answer) = calls.join_next().await {
        if let Ok((at, Ok(Some(presence)))) = answer {
            roll[at] = presence;
        }
    }
    roll
}

async fn call(url: &str, seal: Option<Seal>) -> Option<Presence> {
    let sealed = match seal {
        Some(seal) => seal.call(authority(url).parse().ok()?).await.ok()?,
        None => Answer::Unsealed,
    };
    let answer = match sealed {
        Answer::Etcd => return Some(Presence::Running),
        Answer::Guard(answer) => answer,
        Answer::Unsealed => {
            let mut stream = TcpStream::connect(authority(url)).await.ok()?;
            stream.write_all(CALL).await.ok()?;
            read_answer(stream).await
        }
    };
    match answer.strip_prefix(WAITING) {
        Some(words) => serde_json::from_slice(words).ok().map(Presence::Waiting),
        None => RUNNING.iter().any(|start| answer.starts_with(start)).then_some(Presence::Running),
    }
}
