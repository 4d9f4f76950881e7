//! `keel who`.

use std::io::{self, Write};
use std::net::SocketAddrV4;
use std::ops::RangeInclusive;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use keel_functions::BlockEvent;
use keel_state::ShardId;

use crate::admin::Client;
use crate::block_log::{Files, Holding};
use crate::config::Config;
use crate::process::block_on;

/// The arguments of `keel who`.
#[derive(clap::Args)]
pub struct Who {
    /// As it was seen outside. For a ping, the port is its identifier.
    #[arg(value_name = "ADDRESS:PORT")]
    external: SocketAddrV4,
    /// When it was seen, such as 2027-01-01T09:30:00Z or 2027-01-01T10:30+01:00 [default: now].
    #[arg(long, value_name = "TIME", value_parser = time)]
    at: Option<Timestamp>,
    /// How far that time may be off. Everyone who had the port within this is named.
    #[arg(long, value_name = "SECONDS", default_value_t = 1, value_parser = clap::value_parser!(u32).range(..=86_400))]
    tolerance: u32,
    /// Search this copy of a node's folder of the log, and not the cluster. May be repeated.
    #[arg(long, value_name = "FOLDER")]
    archive: Vec<PathBuf>,
    /// Print one JSON document.
    #[arg(long)]
    json: bool,
}

impl Who {
    /// Runs the command.
    pub fn run(&self, config: &Config) -> Result<()> {
        let (external, at) = (self.external, self.at.unwrap_or_else(Timestamp::now));
        let address = *external.ip();
        let [first_port, last_port] = config
            .plan
            .block_around(external.port())
            .context("that port is never given to anyone; check it")?;
        let (at_ms, tolerance_ms) = (at.as_millisecond().max(0) as u64, 1000 * u64::from(self.tolerance));
        let times = at_ms.saturating_sub(tolerance_ms)..=at_ms + tolerance_ms;
        let (events, silent) = self.search(config, SocketAddrV4::new(address, first_port), &times)?;
        let holders = Holding::during(times, &events);

        let mut out = io::stdout().lock();
        if self.json {
            let answer = serde_json::json!({
                "address": address, "first_port": first_port, "last_port": last_port, "at": at,
                "holders": holders, "nodes_not_searched": silent,
            });
            writeln!(out, "{answer:#}")?;
        }
        for Holding { subscriber, since, until } in holders.iter().filter(|_| !self.json) {
            let until = until.map_or(String::new(), |until| format!(" until {until}"));
            writeln!(out, "{subscriber} had {address}:{first_port}-{last_port} from {since}{until}")?;
        }
        // Each event is on two disks.
        ensure!(
            silent.len() < 2,
            "the answer may be incomplete, since these could not be searched: {}; try again, or use --archive",
            silent.join("; ")
        );
        ensure!(
            !holders.is_empty(),
            "the log names nobody for {external} at {at}; check the time zone, or raise --tolerance. An event may take ten seconds to reach it"
        );
        Ok(())
    }

    /// Also returns the nodes that could not be searched.
    fn search(
        &self,
        config: &Config,
        block: SocketAddrV4,
        times: &RangeInclusive<u64>,
    ) -> Result<(Vec<BlockEvent>, Vec<String>)> {
        if self.archive.is_empty() {
            ensure!(
                config.log.directory.is_some(),
                "there is no log of port blocks; set `log.directory` to keep one"
            );
            return block_on(async {
                let client = Client::find(config).await?;
                let is_known = client.plan(config).await?.shard_of_external(*block.ip()).is_some();
                ensure!(is_known, "{} has never been in `nat.pool`; check the address", block.ip());
                Ok(client.block_events(block, times).await)
            });
        }
        let mut events = Vec::new();
        // If the pool has changed, the file no longer says which shard had the address.
        let likeliest = config.plan.shard_of_external(*block.ip());
        for shard in likeliest
            .into_iter()
            .chain((0..config.cluster.shards).map(ShardId).filter(|&shard| Some(shard) != likeliest))
        {
            for folder in &self.archive {
                ensure!(folder.is_dir(), "--archive {} is not a folder", folder.display());
                events.extend(Files::at(folder.clone(), config.plan.clone()).search(
                    shard,
                    block,
                    times.clone(),
                )?);
            }
            if !events.is_empty() {
                break;
            }
        }
        Ok((events, Vec::new()))
    }
}

fn time(text: &str) -> Result<Timestamp, &'static str> {
    text.parse().map_err(|_| "write a date, a time and a zone, such as 2027-01-01T09:30:00Z")
}
