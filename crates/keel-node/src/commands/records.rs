//! What `flows` does for any function. There may be tens of millions, so they are written as they come.

use std::collections::HashSet;
use std::io::{self, BufWriter, Write};
use std::ops::ControlFlow;

use anyhow::{Result, ensure};
use keel_state::ShardId;
use serde_json::Value;

use super::consent::Consent;
use crate::admin::{Client, FoundRecord};
use crate::function::{Plan, Selection};
use crate::output::{fact, say};

/// Why a shard may be missing.
const NO_WORD: &str =
    "did not answer, have no word from their backups, were resizing them, or lack the newest rules";

/// How a function's flows are shown.
pub trait Layout {
    /// The first line of the table.
    fn write_header(&self, out: &mut impl Write) -> io::Result<()>;

    /// A line for one flow.
    fn write_row(&self, out: &mut impl Write, found: FoundRecord<'_>) -> io::Result<()>;

    /// An object for one flow, to which `expires_in_s`, `shard` and `node` are added.
    fn json(&self, found: FoundRecord<'_>) -> io::Result<Value>;
}

/// What can be done to flows, besides listing them. A function chooses them with the arguments `C`.
#[derive(clap::Subcommand)]
pub enum Action<C: clap::Args> {
    /// Count the flows that match, ask, and end them. Their ends are not told.
    #[command(arg_required_else_help = true)]
    Kill {
        /// Which.
        #[command(flatten)]
        choice: C,
        /// Whether to ask first.
        #[command(flatten)]
        consent: Consent,
    },
}

/// The arguments that every listing has.
#[derive(clap::Args, Clone, Copy)]
pub struct Listing {
    /// Stop after this many.
    #[arg(long, value_name = "N")]
    limit: Option<usize>,
    /// Print one JSON document.
    #[arg(long)]
    json: bool,
}

impl Listing {
    /// Prints the flows. It fails if some of `shards` could not be listed in full.
    pub async fn write(
        self,
        client: &Client,
        shards: impl Fn(ShardId) -> bool,
        selection: &Selection,
        layout: &impl Layout,
    ) -> Result<()> {
        let Self { limit, json } = self;
        let (mut out, mut listed) = (BufWriter::new(io::stdout().lock()), 0);
        let mut written = if json { write!(out, "{{\"flows\": [") } else { layout.write_header(&mut out) };
        let visit = |found: FoundRecord<'_>| {
            if Some(listed) == limit || written.is_err() {
                return ControlFlow::Break(());
            }
            written = match json {
                true => {
                    layout.json(found).and_then(|object| write_json(&mut out, object, found, listed == 0))
                }
                false => layout.write_row(&mut out, found),
            };
            listed += 1;
            ControlFlow::Continue(())
        };
        let missing = client.flows(shards, selection, visit).await;
        let numbers = missing.iter().map(ShardId::to_string).collect::<Vec<_>>().join(", ");
        if json {
            written = written.and_then(|()| writeln!(out, "\n], \"shards_missing\": [{numbers}]}}"));
        }
        // A reader that has gone is no failure, and must not hide one.
        written = written.and_then(|()| out.flush());
        ensure!(
            missing.is_empty(),
            "the owners of shards {numbers} {NO_WORD}, so flows may be missing; try again, or see `keel status`"
        );
        Ok(written?)
    }
}

fn write_json(
    out: &mut impl Write,
    mut object: Value,
    found: FoundRecord<'_>,
    first: bool,
) -> io::Result<()> {
    object["expires_in_s"] = found.expires_in.as_secs_f64().into();
    object["shard"] = found.shard.0.into();
    object["node"] = found.node.into();
    write!(out, "{}\n  {object}", if first { "" } else { "," })
}

/// Says how many flows would be ended, and returns whether there may be any.
pub async fn show_count(
    client: &Client,
    shards: impl Fn(ShardId) -> bool,
    selection: &Selection,
    plan: &dyn Plan,
    is_meant: impl Fn(&[u8]) -> bool,
) -> bool {
    let (mut flows, mut subscribers) = (0_usize, HashSet::<u128>::new());
    let count = |FoundRecord { record, .. }: FoundRecord<'_>| {
        if is_meant(record) {
            flows += 1;
            subscribers.extend(plan.subscriber_of(record));
        }
        ControlFlow::Continue(())
    };
    let missing = client.flows(shards, selection, count).await.len();
    fact("flows_to_end", flows);
    match subscribers.len() {
        0 if flows > 0 => say!("{flows} flows would be ended."),
        subscribers => say!("{flows} flows of {subscribers} subscribers would be ended."),
    }
    if missing > 0 {
        say!("There may be many more, since the owners of {missing} shards {NO_WORD}.");
    }
    flows + missing > 0
}

/// Ends flows, and returns how many were live.
pub async fn kill(client: &Client, shards: impl Fn(ShardId) -> bool, selection: &Selection) -> Result<usize> {
    kill_each(client, shards, selection, |_| {}).await
}

/// The same, and shows each of those to `visit`.
pub async fn kill_each(
    client: &Client,
    shards: impl Fn(ShardId) -> bool,
    selection: &Selection,
    mut visit: impl FnMut(FoundRecord<'_>),
) -> Result<usize> {
    let mut ended = 0;
    let count = |found: FoundRecord<'_>| {
        visit(found);
        ended += 1;
        ControlFlow::Continue(())
    };
    let missing = client.kill_flows(shards, selection, count).await;
    fact("flows_ended", ended);
    ensure!(
        missing.is_empty(),
        "{ended} flows were ended, but the owners of {} shards {NO_WORD}; try again",
        missing.len()
    );
    Ok(ended)
}
