//! A small function's `node`, `flows` and `apply`.

use std::io::{self, Write};
use std::marker::PhantomData;
use std::path::Path;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use serde_json::Value;
use zerocopy::FromBytes;

use super::extension;
use super::function::Function;
use super::guarded::Guarded;
use super::plan::{File, text};
use crate::admin::{Client, FoundRecord};
use crate::commands::Apply;
use crate::commands::records::{self, Action, Layout, Listing};
use crate::config::Config;
use crate::function::Selection;
use crate::output::say;
use crate::process::block_on;
use crate::{cli, node};

#[derive(clap::Subcommand)]
enum Command {
    /// Run a node. On SIGTERM it gives its shards away, and then exits.
    Node,
    /// List flows, or end some.
    Flows(Flows),
    /// Show, and then make, a change of the whole cluster's settings.
    Apply(Apply),
}

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
struct Flows {
    #[command(subcommand)]
    action: Option<Action<Choice>>,
    #[command(flatten)]
    choice: Choice,
    #[command(flatten)]
    listing: Listing,
}

#[derive(clap::Args)]
struct Choice {
    /// Only flows with this value in this column. An address alone stands for all its ports. It may be repeated.
    #[arg(long = "where", value_name = "COLUMN=VALUE", value_parser = condition)]
    conditions: Vec<(String, String)>,
    /// Only flows that the settings would no longer let open.
    #[arg(long)]
    forbidden: bool,
}

/// What [`main!`](crate::main) calls.
pub fn main<F: Function>(version: &'static str, description: &'static str) -> ExitCode {
    let version = cli::name_release(version, None, keel_state::Formats::with_function(F::FORMATS));
    cli::main::<File<F>, _>(clap::Command::new(F::NAME).version(version).about(description), run::<F>)
}

fn run<F: Function>(command: Command, config: &Path) -> Result<ExitCode> {
    let config = Config::load::<File<F>>(config)?;
    cli::done(match command {
        Command::Node => node::run::<Guarded<F>>(config, extension::start::<F>),
        Command::Flows(command) => block_on(command.run::<F>(&config)),
        Command::Apply(command) => command.run(&config),
    })
}

impl Flows {
    async fn run<F: Function>(self, config: &Config) -> Result<()> {
        let Some(Action::Kill { choice, consent }) = self.action else {
            let selection = self.choice.selection::<F>()?;
            return self
                .listing
                .write(&Client::find(config).await?, |_| true, &selection, &Columns::<F>(PhantomData))
                .await;
        };
        ensure!(
            choice.forbidden || !choice.conditions.is_empty(),
            "say which flows to end, with --where or --forbidden"
        );
        config.check_full_key()?;
        let (selection, client) = (choice.selection::<F>()?, Client::find(config).await?);
        // This also shows that the cluster runs this function, and will read the filter as it is meant.
        let plan = client.plan(config).await?;
        if !consent.yes
            && (!records::show_count(&client, |_| true, &selection, &*plan, |_, _| true).await
                || consent.dry_run)
        {
            return Ok(());
        }
        consent.ask()?;
        client.record_command().await;
        say!("{} flows were ended.", records::kill(&client, |_| true, &selection).await?);
        Ok(())
    }
}

impl Choice {
    fn selection<F: Function>(&self) -> Result<Selection> {
        let names: Vec<_> = F::COLUMNS.iter().map(|&(name, _)| name).collect();
        for (name, _) in &self.conditions {
            ensure!(
                names.contains(&name.as_str()),
                "--where names {name:?}; the columns are {}",
                names.join(", ")
            );
        }
        Ok(Selection {
            filter: postcard::to_allocvec(&self.conditions).expect("text can be encoded"),
            forbidden: self.forbidden,
            ..Selection::default()
        })
    }
}

fn condition(text: &str) -> Result<(String, String), &'static str> {
    let (name, value) = text.split_once('=').ok_or("write it as COLUMN=VALUE")?;
    Ok((name.trim().to_lowercase(), value.trim().to_owned()))
}

struct Columns<F>(PhantomData<F>);

impl<F: Function> Columns<F> {
    fn values(found: FoundRecord<'_>) -> io::Result<impl Iterator<Item = (&'static str, Value)>> {
        let record = F::Record::read_from_bytes(found.record)
            .map_err(|_| io::Error::other("the cluster runs another function"))?;
        Ok(F::COLUMNS.iter().map(move |&(name, value)| (name, value(&record))))
    }
}

impl<F: Function> Layout for Columns<F> {
    fn write_header(&self, out: &mut impl Write) -> io::Result<()> {
        write_line(out, F::COLUMNS.iter().map(|(name, _)| name.to_uppercase()), "EXPIRES", "NODE")
    }

    fn write_row(&self, out: &mut impl Write, found: FoundRecord<'_>) -> io::Result<()> {
        let expires = format!("{}s", found.expires_in.as_secs());
        write_line(out, Self::values(found)?.map(|(_, value)| text(&value)), &expires, found.node)
    }

    fn json(&self, found: FoundRecord<'_>) -> io::Result<Value> {
        Ok(Self::values(found)?.collect())
    }
}

/// A cell is as wide as an address and a port.
fn write_line(
    out: &mut impl Write,
    mut cells: impl Iterator<Item = String>,
    expires: &str,
    node: &str,
) -> io::Result<()> {
    cells.try_for_each(|cell| write!(out, "{cell:21} "))?;
    writeln!(out, "{expires:>7} {node}")
}
