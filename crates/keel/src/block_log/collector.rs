//! Sends events to an IPFIX collector over TCP (RFC 7011, section 10.4).
//!
//! IPFIX has no acknowledgements. So an event counts as delivered once the connection has outlived it by a few seconds.
//! The kernel ends a connection sooner than that if the collector has not taken the bytes.

use std::collections::VecDeque;
use std::io::{ErrorKind, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use keel_cluster::Registration;
use keel_functions::Sinks;

use super::ipfix::Session;
use super::troubles::BACKLOG_GROWS;
use super::{Entry, Host, Troubles, gather};
use crate::config::Config;
use crate::process::calendar_ms;

const PATIENCE: Duration = Duration::from_secs(2);
/// Well over [`PATIENCE`], and well under the time after which a shard reports an event again.
const SETTLE: Duration = Duration::from_secs(4);

pub(super) fn run(
    config: &Config,
    me: &Registration,
    queue: &Receiver<Entry>,
    host: &impl Host,
    troubles: &Troubles,
) {
    let collector = config.log.collector.as_deref().expect("there is no such sink without a collector");
    loop {
        let ended = connect(collector).and_then(|stream| {
            troubles.note("the collector", BACKLOG_GROWS, &Ok(()));
            export(stream, Session::new(config.plan.clone(), me.member.node.0.into()), queue, host)
        });
        troubles.note("the collector", BACKLOG_GROWS, &ended.with_context(|| collector.to_owned()));
        // They will come again.
        gather(queue);
    }
}

fn connect(collector: &str) -> Result<TcpStream> {
    let mut connected = Err(ErrorKind::NotFound.into());
    for address in collector.to_socket_addrs()? {
        connected = connected.or_else(|_| TcpStream::connect_timeout(&address, PATIENCE));
    }
    let stream = connected?;
    socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(PATIENCE))?;
    Ok(stream)
}

/// Returns when the connection has failed.
fn export(
    mut stream: TcpStream,
    mut session: Session,
    queue: &Receiver<Entry>,
    host: &impl Host,
) -> Result<()> {
    stream.write_all(&session.template(calendar_ms()))?;
    let mut unsettled = VecDeque::new();
    loop {
        let entries = gather(queue);
        stream.write_all(
            &session.records(calendar_ms(), entries.iter().filter_map(|(_, entry)| entry.event())),
        )?;
        let now = Instant::now();
        unsettled.push_back((now + SETTLE, entries));
        check_open(&mut stream)?;
        while let Some((_, entries)) = unsettled.pop_front_if(|(settled_at, _)| *settled_at <= now) {
            host.confirm(entries, Sinks::COLLECTOR);
        }
    }
}

fn check_open(stream: &mut TcpStream) -> Result<()> {
    stream.set_nonblocking(true)?;
    match stream.read(&mut [0; 64]) {
        Ok(0) => bail!("it closed the connection"),
        Err(error) if error.kind() != ErrorKind::WouldBlock => Err(error.into()),
        _ => Ok(stream.set_nonblocking(false)?),
    }
}
