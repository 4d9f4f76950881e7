//! The `keel` command: the runtime's commands, and the NAT's.

#![deny(clippy::print_stdout, clippy::print_stderr)]

use std::path::Path;
use std::process::ExitCode;

use keel_cgnat::commands;
use keel_cgnat::config::{Config, NatSections};
use keel_node::cli;
use keel_node::state::Formats;

#[global_allocator]
static ALLOCATOR: cli::Allocator = cli::Allocator;

/// The commit is looked up here and not by a build script, which would have the whole library rebuilt after each one.
const COMMIT: &str = git_version::git_version!(args = ["--always", "--exclude=*"], fallback = "unknown");

#[derive(clap::Subcommand)]
enum Command {
    /// Make a new cluster's key, and a configuration and a certificate for each of its nodes.
    Init(Box<commands::Init>),
    /// Write the configuration of a further node, from that of another.
    NewNode(commands::NewNode),
    /// Make a certificate for etcd, for a node or a router that `keel init` was not told of.
    Certify(commands::Certify),
    /// Run a node. On SIGTERM it gives its shards away, and then exits.
    Node,
    /// List flows, or end some.
    Flows(commands::Flows),
    /// Name the subscriber who had an external address and port at some time.
    Who(commands::Who),
    /// Send the collector the log's events of some period again, from the nodes' disks.
    Resend(commands::Resend),
    /// Show one subscriber's class, external address, ports, limits and recent drops.
    Subscriber(commands::Subscriber),
    /// List the subscribers with the most flows, blocks of ports or bytes.
    Subscribers(commands::Subscribers),
    /// Show how much of each pool is taken, or which addresses are flooded.
    Pools(commands::Pools),
    /// List the firewall's rules, and how often each has decided.
    Rules(commands::Usage),
    /// Write one subscriber's packets as pcapng, before and after translation, with the reason for each drop.
    Capture(commands::Capture),
    /// Say what would happen to a packet, and why. Nothing is sent or changed.
    Explain(commands::Explain),
    /// On a Linux router, send each subscriber's packets to its shard's owner. It needs no configuration or key.
    Steer(keel_cgnat::steering::Steer),
    /// Show, and then make, a change of the whole cluster's rules, timeouts, quotas or pool.
    Apply(keel_node::commands::Apply),
    /// Add or remove one port forward, member of a class or excluded address, whoever else is changing the policy.
    #[command(subcommand)]
    Edit(commands::Edit),
    /// Serve the HTTP API.
    Api(commands::Api),
    /// Make a token for the HTTP API.
    ApiToken(commands::ApiToken),
}

impl Command {
    fn run(self, file: &Path) -> anyhow::Result<ExitCode> {
        let config = || Config::load(file);
        cli::done(match self {
            Self::Init(command) => command.run(),
            Self::NewNode(command) => command.run(),
            Self::Certify(command) => command.run(),
            Self::Node => keel::node::run(config()?),
            Self::Flows(command) => command.run(&config()?),
            Self::Who(command) => return command.run(file),
            Self::Resend(command) => command.run(&config()?),
            Self::Subscriber(command) => command.run(&config()?),
            Self::Subscribers(command) => command.run(&config()?),
            Self::Pools(command) => command.run(&config()?),
            Self::Rules(command) => command.rules(&config()?),
            Self::Capture(command) => command.run(&config()?),
            Self::Explain(command) => command.run(&config()?),
            Self::Steer(agent) => agent.run(),
            Self::Edit(command) => command.run(&config()?),
            Self::Api(command) => command.run(config()?, file),
            Self::ApiToken(command) => command.run(file),
            Self::Apply(command) => commands::apply(&command, &config()?),
        })
    }
}

fn main() -> ExitCode {
    let version = cli::name_release(env!("CARGO_PKG_VERSION"), Some(COMMIT), Formats::RUNTIME);
    cli::main::<NatSections, _>(
        clap::Command::new("keel").version(version).about(env!("CARGO_PKG_DESCRIPTION")),
        Command::run,
    )
}
