//! `keel capture`.

mod pcapng;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::fs::File;
use std::future::pending;
use std::io::{self, BufWriter, IsTerminal, Write};
use std::net::IpAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ipnet::IpNet;
use keel_cluster::Registration;
use keel_functions::{Catch, MOST_TAPS};
use keel_node::admin::{Connection, Credentials};
use serde_json::json;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::subscriber::shard_of;
use crate::admin::{Client, Request, Response};
use crate::config::{Config, parse_subscribers};
use crate::output::{complain, say};
use crate::process::{StopSignals, block_on};

const COLLECT_EVERY: Duration = Duration::from_millis(50);
/// For nodes that have joined.
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// From one answer of a node to the next. Its taps last for longer than that.
const PATIENCE: Duration = Duration::from_secs(2);

/// The arguments of `keel capture`.
#[derive(clap::Args)]
pub struct Capture {
    /// The subscriber's inside address, with any realm as in 100.64.0.7%300, or in IPv6 its prefix or any address in that.
    /// Or an address of the pool.
    #[arg(value_parser = parse_subscribers)]
    address: IpNet,
    /// A new file to write [default: standard output, as for `| tshark -r -`].
    #[arg(long, short, value_name = "FILE")]
    write: Option<PathBuf>,
    /// Stop after this long. Ctrl-C stops it sooner.
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u32).range(1..=86_400))]
    seconds: u32,
    /// Stop after this many packets. One that is forwarded is there twice: as it came, and as it left.
    #[arg(long, short, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    count: Option<u64>,
    /// Keep only this many bytes of each packet.
    #[arg(long, short, value_name = "BYTES", value_parser = clap::value_parser!(u16).range(20..))]
    snaplen: Option<u16>,
    /// Print one JSON document, at the end.
    #[arg(long, requires = "write")]
    json: bool,
}

/// What a node's collector has to tell.
enum News {
    Caught(Catch),
    Refused,
    /// Some of the node's packets may be missing.
    Interrupted,
}

#[derive(Default)]
struct Outcome {
    written: u64,
    missed: u64,
    answered: BTreeSet<String>,
    refused: BTreeSet<String>,
    interrupted: BTreeSet<String>,
}

impl Capture {
    /// Runs the command.
    pub fn run(&self, config: &Config) -> Result<()> {
        config.check_full_key()?;
        ensure!(
            self.write.is_some() || !io::stdout().is_terminal(),
            "name a file with --write, or pipe this into `tshark -r -`"
        );
        let Outcome { written, missed, answered, refused, interrupted } = block_on(async {
            let client = Client::find(config).await?;
            let plan = client.plan(config).await?;
            if !matches!(self.address, IpNet::V4(it) if it.prefix_len() == 32 && plan.is_in_pool(it.addr())) {
                shard_of(&plan, self.address)?;
            }
            let out = BufWriter::with_capacity(1 << 20, self.open()?);
            client.record_command().await;
            self.capture(config, &client, out).await
        })?;
        let list = |names: &BTreeSet<String>| Vec::from_iter(names.iter().cloned()).join(", ");
        ensure!(
            refused.is_empty(),
            "{} refused: {MOST_TAPS} captures are running already, or that address is not theirs to capture",
            list(&refused)
        );
        ensure!(!answered.is_empty(), "no node answers; see `keel status`");
        if self.json {
            say!(
                "{:#}",
                json!({ "packets": written, "packets_missed": missed, "nodes_interrupted": interrupted })
            );
        }
        complain(format!("{written} packets were written, and {missed} more came too fast"));
        if !interrupted.is_empty() {
            complain(format!(
                "warning: packets may be missing, since these did not always answer in time: {}",
                list(&interrupted)
            ));
        }
        Ok(())
    }

    fn open(&self) -> Result<Box<dyn Write>> {
        let Some(path) = &self.write else { return Ok(Box::new(io::stdout())) };
        let file = File::options().write(true).create_new(true).mode(0o600).open(path);
        Ok(Box::new(file.with_context(|| format!("cannot make {}; name a new file", path.display()))?))
    }

    async fn capture(&self, config: &Config, client: &Client, mut out: impl Write) -> Result<Outcome> {
        let (mut signals, (stop, stopped)) = (StopSignals::catch()?, watch::channel(false));
        let (tell, mut told) = mpsc::channel(client.members().len().max(1));
        let (key, subscriber) = (client.credentials().clone(), self.address.addr());
        let collector = Collector { id: rand::random(), subscriber, key, stopped, tell };
        let recruiting = collector.recruit(config, client.members().to_vec());
        let mut recruiting = pin!(async {
            recruiting.await;
            pending::<Infallible>().await
        });
        let ends_at = Instant::now() + Duration::from_secs(self.seconds.into());
        let (most, most_bytes) =
            (self.count.unwrap_or(u64::MAX), self.snaplen.map_or(usize::MAX, usize::from));
        let mut outcome = Outcome::default();
        out.write_all(&pcapng::head())?;
        loop {
            let is_over = tokio::select! {
                news = told.recv() => {
                    let Some((node, news)) = news else { return Ok(outcome) };
                    outcome.add(node, news, most, most_bytes, &mut out).context("cannot write the capture")?;
                    outcome.written == most || !outcome.refused.is_empty()
                }
                never = &mut recruiting => match never {},
                () = signals.next() => true,
                () = sleep_until(ends_at), if !*stop.borrow() => true,
            };
            stop.send_modify(|was_over| *was_over |= is_over);
        }
    }
}

impl Outcome {
    fn add(
        &mut self,
        node: String,
        news: News,
        most: u64,
        most_bytes: usize,
        out: &mut impl Write,
    ) -> io::Result<()> {
        match news {
            News::Caught(Catch { packets, missed }) => {
                for packet in packets.iter().take((most - self.written) as usize) {
                    out.write_all(&pcapng::packet(&node, packet, most_bytes))?;
                    self.written += 1;
                }
                self.missed += missed;
                self.answered.insert(node)
            }
            News::Refused => self.refused.insert(node),
            News::Interrupted => self.interrupted.insert(node),
        };
        out.flush()
    }
}

/// Asks one node again and again, so that a dead one holds up no other.
#[derive(Clone)]
struct Collector {
    id: u64,
    subscriber: IpAddr,
    key: Credentials,
    stopped: watch::Receiver<bool>,
    tell: mpsc::Sender<(String, News)>,
}

impl Collector {
    /// Runs one for each of the `first` nodes, and for each that joins until the capture is stopped.
    async fn recruit(self, config: &Config, first: Vec<Registration>) {
        let mut known = BTreeSet::from_iter(first.iter().map(|node| (node.name.clone(), node.address)));
        first.into_iter().for_each(|node| drop(tokio::spawn(self.clone().run(node))));
        let (mut stopped, mut is_last) = (self.stopped.clone(), false);
        while !is_last {
            is_last = timeout(LOOK_EVERY, stopped.wait_for(|&is_over| is_over)).await.is_ok();
            let Ok(Ok(client)) = timeout(PATIENCE, Client::find(config)).await else { continue };
            for node in client.members().iter().filter(|node| known.insert((node.name.clone(), node.address)))
            {
                tokio::spawn(self.clone().run(node.clone()));
                // It may have been given the shard before it was found.
                let _ = self.tell.send((node.name.clone(), News::Interrupted)).await;
            }
        }
    }

    async fn run(self, node: Registration) -> Option<()> {
        let (mut connection, mut asked_at) = (None, Instant::now());
        loop {
            // A reader of the output that is slow, or Ctrl-Z, may have let the tap end.
            if std::mem::replace(&mut asked_at, Instant::now()).elapsed() > PATIENCE {
                self.tell.send((node.name.clone(), News::Interrupted)).await.ok()?;
            }
            let is_last = *self.stopped.borrow();
            let news = match timeout(PATIENCE, self.ask(&node, connection.take(), is_last)).await {
                Ok(Some((open, Response::Capture(catch)))) => {
                    connection = Some(open);
                    catch.map_or(News::Refused, News::Caught)
                }
                _ => News::Interrupted,
            };
            self.tell.send((node.name.clone(), news)).await.ok().filter(|()| !is_last)?;
            sleep(COLLECT_EVERY).await;
        }
    }

    async fn ask(
        &self,
        node: &Registration,
        open: Option<Connection>,
        is_last: bool,
    ) -> Option<(Connection, Response)> {
        let mut connection = match open {
            Some(open) => open,
            None => Connection::connect(node.address, &self.key).await.ok()?,
        };
        let request = Request::Capture { id: self.id, subscriber: self.subscriber, is_last };
        let response = connection.ask_function(&request).await.ok()?;
        Some((connection, response))
    }
}
