//! `keel resend`.

use std::num::NonZeroU32;

use anyhow::{Context, Result, bail, ensure};
use jiff::Timestamp;
use jiff::tz::TimeZone;
use keel_etcd::{Copied, Forgotten};
use keel_functions::EventKind;

use super::who::time;
use crate::admin::Client;
use crate::block_log::{Chronicle, Feed, Resending, connect_to_collector, consult, in_seconds};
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
    /// Send only the events of blocks, of flows, or of accounts.
    #[arg(long, value_enum)]
    only: Option<Kind>,
    /// Send to the one of `log.more_collectors` with this name, and not to `log.collector`.
    #[arg(long, value_name = "NAME")]
    collector: Option<String>,
    /// Send at most so many events a second [default: 8000 over UDP, and otherwise as many as the collector takes].
    #[arg(long, value_name = "EVENTS")]
    rate: Option<NonZeroU32>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Kind {
    Blocks,
    Flows,
    Accounts,
}

impl From<Kind> for EventKind {
    fn from(kind: Kind) -> Self {
        match kind {
            Kind::Blocks => Self::Blocks,
            Kind::Flows => Self::Flows,
            Kind::Accounts => Self::Accounts,
        }
    }
}

impl Resend {
    /// Runs the command.
    pub fn run(&self, config: &Config) -> Result<()> {
        let [from, until] = self.period().map_err(WrongArgument)?;
        let times = from.as_millisecond().max(0) as u64..=until.as_millisecond().max(0) as u64;
        let period @ [from_ms, _] = [*times.start(), *times.end()];
        let named = |name: &String| {
            let found = config.log.more_collectors.iter().find(|it| it.name == *name);
            found.ok_or_else(|| {
                WrongArgument(format!("`log.more_collectors` has none with the name {name:?}"))
            })
        };
        let further = self.collector.as_ref().map(named).transpose()?;
        let config = &further.map_or_else(|| config.clone(), |it| config.with_collector(it));
        let collector =
            config.log.collector.as_deref().context("the configuration has no `log.collector`")?;
        let rate = self.rate.map(NonZeroU32::get).or(config.log.protocol.is_udp().then_some(UDP_RATE));
        block_on(async {
            let client = Client::find(config).await?;
            client.record_command().await;
            // Before any disk is read, since copying may end meanwhile.
            let (nodes, forgotten) = match async { anyhow::Ok(config.etcd().await?.roll().await?) }.await {
                Ok(roll) => (roll.running, Some(roll.forgotten)),
                Err(_) => (client.members().iter().filter(|node| !node.gone).cloned().collect(), None),
            };
            // A gap that is noted after this stays, since its events may have been sent before it opened.
            let chronicle = Chronicle::new("", &config.cluster.name, config.plan.first_block());
            let answers = consult(&chronicle, &nodes, client.credentials()).await;
            let connection = connect_to_collector(collector, config, DOMAIN, &chronicle)
                .with_context(|| format!("cannot reach the collector at {collector}"))?;
            let mut resending = Resending::new(&nodes, client.credentials(), times, connection, rate)?;
            let is_usual = |kind: Kind| further.is_none_or(|it| it.events.contains(&kind.into()));
            let wants = |kind| self.only.map_or(is_usual(kind), |only| only == kind);
            let blocks = if wants(Kind::Blocks) { resending.blocks().await? } else { 0 };
            let flows = if wants(Kind::Flows) { resending.flows().await? } else { 0 };
            let accounts = if wants(Kind::Accounts) { resending.accounts().await? } else { 0 };
            resending.finish()?;
            say!(
                "Sent {collector} the {blocks} events of blocks and {flows} of flows that the disks have from {from} to {until}."
            );
            if accounts > 0 {
                say!("It was also sent the {accounts} events of accounts.");
            }
            let hours = config.log.keep_flows_hours;
            let is_old = Timestamp::now().duration_since(from).as_hours() >= hours.into();
            if wants(Kind::Flows) && is_old && (flows > 0 || client.plan(config).await?.logs_flows()) {
                say!("Flows are kept for only {hours} hours (`log.keep_flows_hours`).");
            }
            let Resending { unread, omissions, .. } = resending;
            let remark = judge(unread.values().cloned().collect(), forgotten.as_deref(), from_ms)?;
            ensure!(omissions.is_empty(), "events were left out: {}", Vec::from_iter(omissions).join("; "));
            let kinds = [Kind::Blocks, Kind::Flows, Kind::Accounts].into_iter().filter(|&it| wants(it));
            let feeds =
                Vec::from_iter(kinds.map(|it| Feed { kind: it.into(), collector: self.collector.clone() }));
            let read = Vec::from_iter(nodes.iter().filter(|node| !unread.contains_key(&node.name)));
            let uncopied = forgotten.iter().flatten().filter(|it| it.copied.is_none()).map(|it| &it.name);
            if let Some(away) = unread.keys().chain(uncopied).next() {
                // Again, since a disk may have been swapped meanwhile.
                let answers = consult(&chronicle, read.iter().copied(), client.credentials()).await;
                let doubted = answers.doubted(&chronicle, away, &feeds, from_ms).join(", ");
                ensure!(
                    doubted.is_empty(),
                    "events may be left out: {away} could not be read, and the disks of {doubted} may have been replaced since it \
                     last compared its files with them; run this again once {away} is back"
                );
            }
            remark.iter().for_each(|remark| say!("{remark}"));
            let mut deleted = Vec::new();
            for feed in feeds.iter().filter(|feed| answers.go_to(feed, collector)) {
                let words =
                    |[from, until]: [_; 2]| format!("{} from {from} to {until}", <&str>::from(feed.kind));
                deleted.extend(chronicle.fill(feed, period).iter().map(in_seconds).map(words));
            }
            consult(&chronicle, read, client.credentials()).await;
            ensure!(
                deleted.is_empty(),
                "the collector may lack {} for good, since a disk had deleted some; `keel status` no longer warns of that",
                deleted.join(", and ")
            );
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

/// What to say of the disks that were not read. Fails if an event of a period that begins at `from_ms` could have had both its
/// copies on them. The `forgotten` are not known if etcd did not answer.
fn judge(mut unread: Vec<String>, forgotten: Option<&[Forgotten]>, from_ms: u64) -> Result<Option<String>> {
    let Some(forgotten) = forgotten else {
        let doubt =
            "etcd does not answer, so it is not known whether a forgotten node had events that no other has";
        ensure!(
            unread.is_empty(),
            "events may be left out: {doubt}, and these could not be read: {}",
            unread.join("; ")
        );
        return Ok(Some(format!("Every node was read, but {doubt}.")));
    };
    let may_lack =
        |copied: &Copied| !copied.without.is_empty() && copied.at_ms.is_none_or(|at| from_ms <= at);
    let late = Vec::from_iter(
        forgotten.iter().filter(|it| it.copied.as_ref().is_some_and(may_lack)).map(|it| &*it.name),
    );
    ensure!(
        late.is_empty(),
        "events may be left out, since {} were forgotten together, and may have had both copies of some; run \
         `keel forget NODE --folder PATH` for each, and then this again",
        late.join(", ")
    );
    unread.extend(forgotten.iter().filter(|it| it.copied.is_none()).map(|Forgotten { name, .. }| {
        format!(
            "{name}: it is forgotten, and etcd does not show that `keel forget {name}` saw its log copied"
        )
    }));
    match &unread[..] {
        [] => Ok(None),
        [one] => Ok(Some(format!(
            "One node could not be read ({one}), so its events came from their second disks."
        ))),
        _ => bail!("events may be left out, since these could not be read: {}", unread.join("; ")),
    }
}

#[cfg(test)]
mod tests {
    use keel_state::{Member, NodeId};

    use super::*;

    const UNSEEN: Option<Copied> = None;
    const ENDED: Option<Copied> = Some(Copied { without: Vec::new(), at_ms: Some(9) });

    /// Whether there is a remark, or `None` for a failure.
    fn remarks(down: usize, forgotten: &[Option<Copied>], from_ms: u64) -> Option<bool> {
        let member = Member { node: NodeId(3), incarnation: 1 };
        let forgotten =
            forgotten.iter().cloned().map(|copied| Forgotten { member, name: "n3".to_owned(), copied });
        let unread = vec!["n4: no answer".to_owned(); down];
        judge(unread, Some(&Vec::from_iter(forgotten)), from_ms).ok().map(|it| it.is_some())
    }

    #[test]
    fn a_forgotten_node_counts_as_unread_until_its_log_was_seen_copied() {
        assert_eq!(
            [remarks(1, &[UNSEEN], 0), remarks(0, &[UNSEEN, UNSEEN], 0), remarks(2, &[], 0)],
            [None; 3]
        );
        assert_eq!([remarks(1, &[ENDED], 0), remarks(0, &[UNSEEN], 0)], [Some(true); 2]);
        assert_eq!(remarks(0, &[ENDED, ENDED], 0), Some(false));
        assert!(
            judge(vec!["n4".to_owned()], None, 0).is_err() && judge(Vec::new(), None, 0).unwrap().is_some()
        );
    }

    #[test]
    fn nodes_that_were_forgotten_together_fail_any_period_that_they_may_have_logged() {
        let together = |at_ms| vec![Some(Copied { without: vec!["n4".to_owned()], at_ms }); 2];
        assert_eq!([remarks(0, &together(Some(9)), 9), remarks(0, &together(None), 10)], [None; 2]);
        assert_eq!(remarks(0, &together(Some(9)), 10), Some(false));
    }
}
