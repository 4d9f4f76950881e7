//! A program's `main`: the commands that every cluster has, beside a function's own.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Result;
use clap::{Args, FromArgMatches, Subcommand};

use crate::config::{Config, Sections, without_secrets};
pub use crate::release::name_release;
use crate::{commands, etcd_guard, output};

/// A program's `#[global_allocator]` must be this one.
///
/// The C library's allocator locks an arena to free what another thread allocated. The thread that sends heartbeats
/// would then wait for any worker that lost its CPU while it held that lock, and the node would be taken for dead.
pub use mimalloc::MiMalloc as Allocator;

const EXIT_STATUSES: &str = "Exit status: 0 on success, 1 on an error, and 2 for a wrong argument. A command that has others lists them in its own --help.";
/// The id of a `--json` that [`with_json`] has added.
const TRANSCRIPT: &str = "transcript";
/// The commands that run until they are stopped, and so have no result to print.
const ENDLESS: [&str; 7] = ["api", "snmp", "node", "etcd", "guard-etcd", "steer", "top"];

#[derive(Args)]
struct Arguments<C: Subcommand> {
    /// The configuration of any node of the cluster.
    #[arg(
        long,
        global = true,
        env = "KEEL_CONFIG",
        default_value = "/etc/keel/keel.toml",
        value_name = "FILE"
    )]
    config: PathBuf,
    #[command(subcommand)]
    command: Command<C>,
}

#[derive(Subcommand)]
enum Command<C: Subcommand> {
    #[command(flatten)]
    Own(C),
    #[command(flatten)]
    Cluster(ClusterCommand),
    /// Check a configuration, and that this machine has what it needs, without starting anything.
    CheckConfig(commands::CheckConfig),
    /// Run this server's part of the cluster's etcd: a member, or a spare that becomes one when it is needed.
    Etcd(etcd_guard::RunEtcd),
    /// Start a member of an etcd of your own as soon as its disk, which may be old, can do no harm. It needs no configuration or key.
    GuardEtcd(etcd_guard::GuardEtcd),
    /// Give snmpd the cluster's figures and traps, by AgentX.
    Snmp(commands::Snmp),
    /// Write the manual pages and the shells' completions, for a package.
    #[command(hide = true)]
    Manual(commands::Manual),
}

#[derive(Subcommand)]
enum ClusterCommand {
    /// Let nodes start a new cluster in etcd. Until then they wait, since they cannot tell a new etcd from a wiped one.
    Create(commands::Create),
    /// Show the nodes, their flows, and whether every shard is protected.
    Status(commands::Status),
    /// Watch the nodes, their traffic and their shards live.
    Top(commands::Top),
    /// List failures: what failed, who noticed, and how long each step of the recovery took.
    Events(commands::Events),
    /// Show the policy and its history, confirm a change, or roll one back.
    #[command(subcommand)]
    Policy(commands::Policy),
    /// Compare every shard's owner with its backups, and fail if any differ. Traffic goes on meanwhile.
    Verify(commands::Verify),
    /// Move every shard off a node, which then leaves the routes. No flow is lost.
    Drain(commands::Drain),
    /// Let a drained node have shards again.
    Undrain(commands::Drain),
    /// Remove a stopped node for good. It first shows which flows that would give up, and asks.
    Forget(commands::Forget),
    /// After etcd was restored, wiped or damaged, write back the map that the running nodes remember. No flow is lost.
    RestoreMap(commands::RestoreMap),
    /// Start etcd without servers that stay off, as after a blackout, unless that is known to be unsafe. It first asks.
    ResumeEtcd(commands::ResumeEtcd),
    /// Make a read-only key and a configuration, for a help desk or for monitoring.
    Grant(commands::Grant),
    /// List who changed the cluster, ended flows or looked up subscribers.
    AuditLog(commands::AuditLog),
    /// Take the cluster to this release's format.
    #[command(subcommand)]
    Upgrade(commands::Upgrade),
}

/// Parses the command line and runs the command. `program` has the name, version and description for `--help`.
///
/// `C` is the function's own commands, which include `node`, `flows` and `apply`. `run` is given one, and the file that `--config` names.
pub fn main<S: Sections, C: Subcommand>(
    program: clap::Command,
    run: fn(C, &Path) -> Result<ExitCode>,
) -> ExitCode {
    let program = with_json(Arguments::<C>::augment_args(program)).after_help(EXIT_STATUSES);
    let matches = program.clone().try_get_matches().unwrap_or_else(|error| refuse(&error));
    let Arguments::<C> { config, command } =
        Arguments::from_arg_matches(&matches).unwrap_or_else(|error| refuse(&error));
    let mut levels = std::iter::successors(Some(&matches), |it| it.subcommand().map(|(_, inner)| inner));
    if levels.any(|it| matches!(it.try_get_one(TRANSCRIPT), Ok(Some(true)))) {
        output::begin_transcript();
    }
    let result = match command {
        Command::Own(command) => run(command, &config),
        Command::Cluster(command) => {
            Config::load::<S>(&config).and_then(|loaded| command.run(&loaded, &config))
        }
        Command::CheckConfig(command) => done(command.run::<S>(&config)),
        Command::Etcd(command) => done(command.run(&config)),
        Command::GuardEtcd(guard) => done(guard.run()),
        Command::Snmp(command) => done(command.run(&config, Config::load::<S>)),
        Command::Manual(command) => done(command.run(program)),
    };
    output::end_transcript(result.as_ref().err().map(|error| without_secrets(&format!("{error:#}"))));
    report(result.and_then(|status| output::check().map(|()| status)))
}

/// Gives `--json` to every command that has none of its own.
fn with_json(command: clap::Command) -> clap::Command {
    let command = command.mut_subcommands(with_json);
    let has_own = command.get_arguments().any(|it| it.get_long() == Some("json"));
    if has_own || command.has_subcommands() || ENDLESS.contains(&command.get_name()) {
        return command;
    }
    let flag = clap::Arg::new(TRANSCRIPT).long("json").action(clap::ArgAction::SetTrue);
    command.arg(flag.help("Print one JSON document, at the end. No question is asked"))
}

/// The exit status of a command that does not choose its own.
pub fn done(result: Result<()>) -> Result<ExitCode> {
    result.map(|()| ExitCode::SUCCESS)
}

/// The parser quotes what it does not understand, which may be a key.
fn refuse(error: &clap::Error) -> ! {
    let text = error.to_string();
    match without_secrets(&text) {
        shown if shown == text => error.exit(),
        shown => output::complain(shown.trim_end()),
    }
    std::process::exit(error.exit_code())
}

impl ClusterCommand {
    fn run(self, config: &Config, path: &Path) -> Result<ExitCode> {
        if !matches!(self, Self::Status(_) | Self::Top(_) | Self::Events(_) | Self::Policy(_)) {
            config.check_full_key()?;
        }
        done(match self {
            Self::Create(command) => command.run(config),
            Self::Status(command) => return command.run(config, path),
            Self::Top(command) => command.run(config),
            Self::Events(command) => command.run(config),
            Self::Policy(command) => command.run(config),
            Self::Verify(command) => command.run(config),
            Self::Drain(command) => command.drain(config),
            Self::Undrain(command) => command.undrain(config),
            Self::Forget(command) => command.run(config),
            Self::RestoreMap(command) => command.run(config),
            Self::ResumeEtcd(command) => command.run(config, path),
            Self::Grant(command) => command.run(config),
            Self::AuditLog(command) => command.run(config),
            Self::Upgrade(command) => command.run(config),
        })
    }
}

fn report(result: Result<ExitCode>) -> ExitCode {
    match result {
        Ok(status) => status,
        // Whoever was reading, `head` for instance, has seen enough.
        Err(error) if commands::is_broken_pipe(&error) => ExitCode::SUCCESS,
        Err(error) => {
            output::complain(without_secrets(&format!("{error:#}")));
            if error.is::<output::WrongArgument>() { ExitCode::from(2) } else { ExitCode::FAILURE }
        }
    }
}
