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
            // Before any disk is read, since copying may end meanwhile.
            let forgotten = forgotten(config).await.ok();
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
            for remark in judge(resending.unread.into_values().collect(), forgotten.as_deref())? {
                say!("{remark}");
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

/// What is known of the second copies of a forgotten node's events.
#[derive(Clone, Copy, PartialEq)]
enum Copying {
    /// No `keel forget` is known to have seen it end.
    Unseen,
    Ended,
    /// It ended only after another node had gone too, which has not been back.
    EndedLate,
}

/// The forgotten nodes, by name.
async fn forgotten(config: &Config) -> Result<Vec<(String, Copying)>> {
    let etcd = config.etcd().await?;
    let gone = Vec::from_iter(etcd.read().await?.registrations.into_iter().filter(|node| node.gone));
    let is_gone = |run: &_| gone.iter().any(|it| it.member == *run);
    let mut forgotten = Vec::new();
    for node in &gone {
        let copying = match etcd.copied_with(node.member).await?.filter(|runs| runs.iter().all(is_gone)) {
            None => Copying::Unseen,
            Some(runs) if runs.len() > 1 => Copying::EndedLate,
            Some(_) => Copying::Ended,
        };
        forgotten.push((node.name.clone(), copying));
    }
    Ok(forgotten)
}

/// What to say of the disks that were not read. Fails if an event could have had both its copies on them.
/// The `forgotten` are not known if etcd did not answer.
fn judge(mut unread: Vec<String>, forgotten: Option<&[(String, Copying)]>) -> Result<Vec<String>> {
    let Some(forgotten) = forgotten else {
        let doubt =
            "etcd does not answer, so it is not known whether a forgotten node had events that no other has";
        ensure!(
            unread.is_empty(),
            "events may be left out: {doubt}, and these could not be read: {}",
            unread.join("; ")
        );
        return Ok(vec![format!("Every node was read, but {doubt}.")]);
    };
    let named = |copying| forgotten.iter().filter(move |it| it.1 == copying).map(|it| &*it.0);
    unread.extend(named(Copying::Unseen).map(|name| {
        format!(
            "{name}: it is forgotten, and etcd does not show that `keel forget {name}` saw its log copied"
        )
    }));
    let mut remarks = match &unread[..] {
        [] => Vec::new(),
        [one] => {
            vec![format!("One node could not be read ({one}), so its events came from their second disks.")]
        }
        _ => bail!("events may be left out, since these could not be read: {}", unread.join("; ")),
    };
    let late = Vec::from_iter(named(Copying::EndedLate)).join(", ");
    if !late.is_empty() {
        remarks.push(format!(
            "{late} were forgotten together. Events that only they had are left out, unless `keel forget --folder` has copied them."
        ));
    }
    Ok(remarks)
}

#[cfg(test)]
mod tests {
    use super::Copying::{Ended, EndedLate, Unseen};
    use super::*;

    #[test]
    fn a_forgotten_node_counts_as_unread_until_its_log_was_seen_copied() {
        let remarks = |down: usize, forgotten: &[Copying]| {
            let forgotten = Vec::from_iter(forgotten.iter().map(|&it| ("n3".to_owned(), it)));
            judge(vec!["n4: no answer".to_owned(); down], Some(&forgotten)).ok().map(|it| it.len())
        };
        assert_eq!([remarks(1, &[Unseen]), remarks(0, &[Unseen, Unseen]), remarks(2, &[])], [None; 3]);
        assert_eq!([remarks(1, &[Ended]), remarks(0, &[Unseen]), remarks(0, &[EndedLate; 2])], [Some(1); 3]);
        assert_eq!(remarks(0, &[Ended, Ended]), Some(0));
        assert!(judge(vec!["n4".to_owned()], None).is_err() && judge(Vec::new(), None).unwrap().len() == 1);
    }
}
