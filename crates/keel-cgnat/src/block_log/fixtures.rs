//! What the sinks' tests send, and to whom.

use std::io::Read;
use std::net::{SocketAddrV4, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use keel_cluster::Registration;
use keel_functions::{BlockEvent, FlowEvent, Happening, LogEntry, OpenedFlow, Plan, Protocol, Serial};
use keel_node::admin::Credentials;
use keel_state::{Member, NodeId, ShardId, Side};

use super::format::Connection;
use super::format::Format;
use super::ipfix::{Dialect, Session};
use super::transport::Tcp;
use super::{Contacts, Entry};

const LOG_MS: u64 = 1_700_000_000_000;

pub fn plan() -> Arc<Plan> {
    plan_with_blocks_of(64)
}

pub fn plan_with_blocks_of(ports: u16) -> Arc<Plan> {
    let text = format!(
        "subscribers.prefixes = ['100.64.0.0/10']\nnat.pool = ['198.18.0.1']\nnat.port_block = {ports}"
    );
    Arc::new(Plan::new(toml::from_str(&text).unwrap(), 1).unwrap())
}

/// One event a minute.
pub fn event(number: u64) -> Entry {
    let (time_ms, block) = (LOG_MS + number * 60_000, "198.18.0.1:1024".parse().unwrap());
    let subscriber = [100, 64, 0, 1].into();
    let event = BlockEvent {
        time_ms,
        happening: Happening::Assigned,
        since_ms: time_ms,
        subscriber,
        block,
        run: None,
    };
    (ShardId(0), LogEntry::Event(event, Serial { log_ms: LOG_MS, number }))
}

/// From its inside, external and remote ends.
pub fn flow(ends: [&str; 3]) -> OpenedFlow {
    let [inside, external, remote] = ends.map(|end| end.parse().unwrap());
    let (subscriber, protocol, opener) = ([100, 64, 0, 1].into(), Protocol::Tcp, Side::Inside);
    OpenedFlow { time_ms: 5, subscriber, protocol, opener, inside, external, remote, nat64_prefix: None }
}

/// The number is its time.
pub fn flow_event(number: u32) -> FlowEvent {
    // The protocol that the event has displaced, and the marks of a flow's event.
    let mut record = [0; 64];
    (record[14], record[62], record[63]) = (17, 15, 4 << 5);
    record[36..44].copy_from_slice(&u64::from(number).to_ne_bytes());
    FlowEvent::from_report(&record).unwrap()
}

pub fn ipfix_to(collector: &str) -> anyhow::Result<Connection> {
    Ok((Tcp::connect(collector, None)?, Box::new(Session::new(plan(), 0, Dialect::IpfixStream))))
}

/// What such a connection would send for it at time 0, if it were the first.
pub fn ipfix_message((_, entry): Entry) -> Vec<u8> {
    Session::new(plan(), 0, Dialect::IpfixStream).events(0, entry.event().as_slice()).concat()
}

/// Reads the collector's end of a connection up to these bytes.
pub fn expect_bytes(mut collector: &TcpStream, expected: &[u8]) {
    let mut bytes = Vec::new();
    collector.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
    while !bytes.ends_with(expected) {
        let mut byte = [0];
        collector.read_exact(&mut byte).expect("the collector never gets the event");
        bytes.extend(byte);
    }
}

/// A dot is no zone.
pub fn registration(id: u8, zone: char, address: SocketAddrV4) -> Registration {
    let member = Member { node: NodeId(id.into()), incarnation: 1 };
    let zone = (zone != '.').then(|| zone.to_string());
    Registration { zone, ..Registration::new(member, &format!("n{id}"), address, 1) }
}

pub fn contacts(nodes: &[Registration], me: usize, away: &[usize]) -> Contacts {
    let others = nodes.iter().filter(|node| **node != nodes[me]).cloned();
    let (absent, present) = others.partition(|node| away.contains(&node.member.node.0.into()));
    Contacts { me: nodes[me].clone(), present, absent }
}

/// A folder that goes with the test.
pub struct Scratch(PathBuf);

impl Scratch {
    pub fn new() -> Self {
        Self(std::env::temp_dir().join(format!("keel-scratch-{:x}", rand::random::<u64>())))
    }

    pub fn path(&self) -> &Path {
        &self.0
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        let _ = std::fs::remove_dir_all(&self.0);
    }
}

pub fn credentials() -> Credentials {
    Credentials {
        cluster: "east".to_owned(),
        keys: "a".repeat(64).parse().unwrap(),
        formats: keel_state::Formats::RUNTIME,
    }
}
