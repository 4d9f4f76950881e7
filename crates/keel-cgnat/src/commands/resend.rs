//! `keel resend`.

use std::num::NonZeroU32;

use anyhow::{Context, Result, bail, ensure};
use jiff::Timestamp;
use jiff::tz::TimeZone;

use super::who::time;
use crate::admin::Client;
use crate::block_log::{Resending, connect_to_collector};
use crate::config::Config;
use crate::output::{WrongArgument, say};
use crate::process::block_on;

/// Its observation domain. No node has it, for blocks or for flows.
const DOMAIN: u32 = 2 << u16::BITS;
/// Events a second, where nothing tells how fast the collector can read.
const UDP_RATE: u32 = 8000;

/// The arguments of `keel resend`.
#[derive(clap::Args)]
pub struct Resend {
    /// The start of the period, written as for `keel who`.
    #[arg(long, value_name = "TIME")]
    from: String,
    /// Its end [default: now].
    #[arg(long, value_name = "TIME")]
    until: Option<String>,
    /// The zone of times that name none: UTC, an offset such as +0100, or a name such as Europe/Berlin.
    #[arg(long, value_parser = time::zone, allow_hyphen_values = true)]
    zone: Option<TimeZone>,
    /// Send only the events of blocks, or of flows.
    #[arg(long, value_enum)]
    only: Option<Kind>,
    /// Send at most so many events a second [default: 8000 over UDP, and otherwise as many as the collector takes].
    #[arg(long, value_name = "EVENTS")]
    rate: Option<NonZeroU32>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Kind {
    Blocks,
    Flows,
}

impl Resend {
    /// Runs the command.
    pub fn run(&self, config: &Config) -> Result<()> {
        let [from, until] = self.period().map_err(WrongArgument)?;
        let times = from.as_millisecond().max(0) as u64..=until.as_millisecond().max(0) as u64;
        let collector =
            config.log.collector.as_deref().context("the configuration has no `log.collector`")?;
        let rate = self.rate.map(NonZeroU32::get).or(config.log.protocol.is_udp().then_some(UDP_RATE));
        block_on(async {
            let client = Client::find(config).await?;
            client.record_command().await;
            let nodes = Vec::from_iter(client.members().iter().filter(|node| !node.gone).cloned());
            let connection = connect_to_collector(collector, config, DOMAIN)
                .with_context(|| format!("cannot reach the collector at {collector}"))?;
            let mut resending = Resending::new(&nodes, client.credentials(), times, connection, rate)?;
            let wants = |kind| self.only.is_none_or(|only| only == kind);
            let blocks = if wants(Kind::Blocks) { resending.blocks(&config.plan).await? } else { 0 };
            let flows = if wants(Kind::Flows) { resending.flows().await? } else { 0 };
            resending.finish()?;
            say!(
                "Sent {collector} the {blocks} events of blocks and {flows} of flows that the disks have from {from} to {until}."
            );
            let hours = config.log.keep_flows_hours;
            let is_old = Timestamp::now().duration_since(from).as_hours() >= hours.into();
            if wants(Kind::Flows) && is_old && (flows > 0 || client.plan(config).await?.logs_flows()) {
                say!("Flows are kept for only {hours} hours (`log.keep_flows_hours`).");
            }
            let unread = Vec::from_iter(resending.unread.into_values());
            match &unread[..] {
                [] => {}
                [one] => {
                    say!("One node could not be read ({one}), so its events came from their second disks.")
                }
                _ => bail!("events may be left out, since these could not be read: {}", unread.join("; ")),
            }
            let omissions = Vec::from_iter(resending.omissions);
            ensure!(omissions.is_empty(), "events were left out: {}", omissions.join("; "));
            Ok(())
        })
    }

    fn period(&self) -> Result<[Timestamp; 2], String> {
        let read = |text| {
            time::moments(text, self.zone.as_ref())
                .map_err(|why| format!("cannot use the time {text:?}: {why}"))
        };
        let from = *read(&self.from)?.start();
        let until = self.until.as_deref().map(read).transpose()?.map_or_else(Timestamp::now, |it| *it.end());
        if until < from {
            return Err(format!("the end, {until}, is before the start, {from}"));
        }
        Ok([from, until])
    }
}
