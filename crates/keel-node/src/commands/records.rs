//! What `flows` does for any function. There may be tens of millions, so they are written as they come.

use std::collections::HashSet;
use std::io::{self, BufWriter, Write};
use std::ops::ControlFlow;

use anyhow::{Result, ensure};
use keel_state::ShardId;
use serde_json::{Value, json};

use super::consent::Consent;
use crate::admin::{Client, FoundRecord};
use crate::function::{Plan, Selection};
use crate::output::{WrongArgument, fact, say};

/// Why a shard may be missing.
const NO_WORD: &str =
    "did not answer, have no word from their backups, were resizing them, or lack the newest rules";

/// Flows in a [document](Listing::document), which is held in memory.
const USUAL_IN_DOCUMENT: usize = 1000;
const MOST_IN_DOCUMENT: usize = 20_000;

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
    /// What [`Self::write`] prints as JSON, for a caller that needs it whole. It says whether there are `more` than the limit.
    pub async fn document(
        self,
        client: &Client,
        shards: impl Fn(ShardId) -> bool,
        selection: &Selection,
        layout: &impl Layout,
    ) -> Result<Value> {
        let (limit, mut flows, mut more) = (self.limit.unwrap_or(USUAL_IN_DOCUMENT), Vec::new(), false);
        ensure!(
            limit <= MOST_IN_DOCUMENT,
            WrongArgument(format!("the limit may be at most {MOST_IN_DOCUMENT}"))
        );
        let visit = |found: FoundRecord<'_>| {
            more = flows.len() == limit;
            flows.extend((!more).then(|| object_for(layout, found)));
            if more { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        let missing = client.flows(shards, selection, visit).await;
        let flows = flows.into_iter().collect::<io::Result<Vec<_>>>()?;
        Ok(json!({ "flows": flows, "more": more, "shards_missing": missing }))
    }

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
                true => object_for(layout, found)
                    .and_then(|object| write!(out, "{}\n  {object}", if listed == 0 { "" } else { "," })),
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

fn object_for(layout: &impl Layout, found: FoundRecord<'_>) -> io::Result<Value> {
    let mut object = layout.json(found)?;
    object["expires_in_s"] = found.expires_in.as_secs_f64().into();
    object["shard"] = found.shard.0.into();
    object["node"] = found.node.into();
    Ok(object)
}

/// Says how many flows would be ended, and returns whether there may be any.
pub async fn show_count(
    client: &Client,
    shards: impl Fn(ShardId) -> bool,
    selection: &Selection,
    plan: &dyn Plan,
    is_meant: impl Fn(ShardId, &[u8]) -> bool,
) -> bool {
    let (mut flows, mut subscribers) = (0_usize, HashSet::<u128>::new());
    let count = |FoundRecord { record, shard, .. }: FoundRecord<'_>| {
        if is_meant(shard, record) {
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
