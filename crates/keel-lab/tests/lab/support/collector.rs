//! An IPFIX collector that only saves what it is sent, for ipfixDump to decode.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::net::{Ipv4Addr, SocketAddrV4, TcpListener};
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use jiff::Timestamp;
use keel_lab::Lab;
use keel_lab::system::{command, run};

/// On the cluster network, in the operator's namespace.
pub const COLLECTOR: &str = "192.0.2.1:4739";
const FOLDER: &str = "ipfix";
const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub struct Collector {
    stop: Sender<()>,
    thread: JoinHandle<Result<()>>,
}

impl Collector {
    pub fn start(lab: &Lab) -> Result<Self> {
        let folder = lab.cluster().site().path(FOLDER);
        fs::create_dir_all(&folder)?;
        let listener = lab.cluster().admin().enter(|| Ok(TcpListener::bind(COLLECTOR)?))?;
        let (stop, stopped) = mpsc::channel();
        Ok(Self { stop, thread: thread::spawn(move || save(&listener, &folder, &stopped)) })
    }

    /// As in a crash, what it has not read yet is lost.
    pub fn stop(self) -> Result<()> {
        drop(self.stop);
        self.thread.join().expect("saving does not panic")
    }
}

/// Each connection gets a file, since each has templates of its own.
fn save(listener: &TcpListener, folder: &Path, stopped: &Receiver<()>) -> Result<()> {
    listener.set_nonblocking(true)?;
    let mut connections = Vec::new();
    while stopped.recv_timeout(POLL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
        while let Ok((stream, _)) = listener.accept() {
            stream.set_nonblocking(true)?;
            let number = fs::read_dir(folder)?.count();
            connections.push((stream, File::create(folder.join(number.to_string()))?));
        }
        for (stream, file) in &mut connections {
            // It ends with an error when there is no more for now.
            let _ = io::copy(stream, file);
        }
    }
    Ok(())
}

/// One record of RFC 8158, section 4.6.10.
#[derive(Debug)]
pub struct BlockRecord {
    pub time: Timestamp,
    pub is_release: bool,
    pub subscriber: Ipv4Addr,
    pub address: Ipv4Addr,
    pub ports: RangeInclusive<u16>,
}

impl BlockRecord {
    /// All that the lab's collectors have saved, as ipfixDump reads it.
    pub fn all(lab: &Lab) -> Result<Vec<Self>> {
        let mut records = Vec::new();
        for file in fs::read_dir(lab.cluster().site().path(FOLDER))? {
            let dump = run(command("ipfixDump").env("TZ", "UTC").args(["--data", "--in"]).arg(file?.path()))?;
            for text in dump.split("--- data record").skip(1) {
                records.push(Self::parse(text).with_context(|| format!("cannot read the record{text}"))?);
            }
        }
        Ok(records)
    }

    pub fn covers(&self, external: SocketAddrV4) -> bool {
        self.address == *external.ip() && self.ports.contains(&external.port())
    }

    /// A field's line is like `(230) natEvent : 16`.
    fn parse(text: &str) -> Result<Self> {
        let fields: HashMap<_, _> = text
            .lines()
            .filter_map(|line| line.split_once(" : "))
            .filter_map(|(label, value)| Some((label.split_whitespace().last()?, value.trim())))
            .collect();
        let field = |name| fields.get(name).with_context(|| format!("it has no {name}"));
        Ok(Self {
            time: format!("{}Z", field("observationTimeMilliseconds")?).parse()?,
            is_release: match *field("natEvent")? {
                "16" => false,
                "17" => true,
                other => bail!("natEvent is {other}"),
            },
            subscriber: field("sourceIPv4Address")?.parse()?,
            address: field("postNATSourceIPv4Address")?.parse()?,
            ports: field("portRangeStart")?.parse()?..=field("portRangeEnd")?.parse()?,
        })
    }
}
