//! The `keel-lab` command.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::{Args, Parser, Subcommand, ValueEnum};
use ipnet::Ipv4Net;
use keel_lab::addresses::{DEFAULT_POOL, IPV6_SERVERS, IPV6_SUBSCRIBERS, NAT64_PREFIX, SERVERS, SUBSCRIBERS};
use keel_lab::cluster::{CardKind, Delay, Function, Loss, Setting, Wire};
use keel_lab::system::{Site, wait};
use keel_lab::{Balancer, Cluster, Lab, Spec, bench, card_cost, demo, wire_cost};

/// A Keel cluster between real Linux hosts, in network namespaces on this machine. Needs root.
#[derive(Parser)]
#[command(version)]
struct Cli {
    #[command(subcommand)]
    action: Action,
}

#[derive(Subcommand)]
enum Action {
    /// Build a lab, and return once traffic flows and every shard is protected
    Up(Up),
    /// End every process in a lab's namespaces and remove it
    Down(Name),
    /// Cut a node's power, silently. Its etcd member dies with it
    Kill(Target),
    /// Freeze a node and its etcd member
    Pause(Target),
    /// End a pause
    Resume(Target),
    /// Cut all of a node's links, silently
    Isolate(Target),
    /// Part a node from the other nodes and etcd; the routers still reach it
    Cut(Target),
    /// Lose some of the UDP datagrams that other nodes send to a node: by sender, port, size or chance
    Lose {
        #[command(flatten)]
        lab: Name,
        #[command(flatten)]
        loss: Loss,
    },
    /// Give a node's port on the switch too small an MTU: longer packets to and from other nodes vanish
    Mtu {
        #[command(flatten)]
        target: Target,
        /// The longest IP packet that still passes
        bytes: u32,
    },
    /// End an isolation, a cut, a loss or a wrong MTU
    Heal(Target),
    /// Start a node again, with no flows and working links
    Restart(Target),
    /// Send a node SIGTERM, and wait until it has drained and exited. Its etcd member runs on
    Stop(Target),
    /// Give a node's server another program, for its next start
    Install {
        #[command(flatten)]
        target: Target,
        /// The program
        program: std::path::PathBuf,
    },
    /// Start a node that was stopped
    Start(Target),
    /// Run `keel ARGS`, or the program that --function named, against a lab's cluster
    Keel {
        #[command(flatten)]
        lab: Name,
        /// For example: -- status --json
        #[arg(required = true, trailing_var_arg = true, allow_hyphen_values = true)]
        args: Vec<OsString>,
    },
    /// Stream real TCP and UDP through a cluster, kill a node, and show what happened
    Demo(demo::Options),
    /// Run a workload against a cluster, and judge every packet
    Bench(Box<bench::Options>),
    /// Compare Keel on AF_XDP with a bare forwarder and with Linux's NAT, on the same veths
    WireCost(wire_cost::Options),
    /// Measure a network card through DPDK, against a second port that is cabled to it
    CardCost(card_cost::Options),
    /// One node of `bench --subject bare`
    #[command(hide = true)]
    Forward { config: PathBuf },
    /// The nodes' network cards in a lab on rings
    #[command(hide = true)]
    Cards {
        #[command(flatten)]
        lab: Name,
        #[command(flatten)]
        delay: Delay,
    },
}

#[derive(Args)]
struct Name {
    /// The lab's name, which starts the names of its namespaces
    #[arg(long)]
    name: String,
}

#[derive(Args)]
struct Target {
    #[command(flatten)]
    lab: Name,
    /// The node's number, counting from 0
    node: usize,
}

#[derive(Args)]
struct Up {
    #[command(flatten)]
    lab: Name,
    /// How many nodes; it takes 3 to survive a failure
    #[arg(long)]
    nodes: usize,
    /// What the nodes run: nat, load-balancer, or the path of a program of your own (docs/dev/tutorial.md)
    #[arg(long, default_value = "nat")]
    function: Function,
    /// The external addresses
    #[arg(long, value_name = "CIDR", default_value_t = DEFAULT_POOL)]
    pool: Ipv4Net,
    /// Put the nodes in this many zones, by turns
    #[arg(long, value_name = "N")]
    zones: Option<std::num::NonZeroUsize>,
    /// What carries packets between the routers and the nodes
    #[arg(long, value_enum, default_value_t = Wire::Vxlan)]
    wire: Wire,
    /// With --wire memif or dpdk: these nodes use AF_XDP and UDP sockets all the same
    #[arg(long, value_name = "NODE,...", value_delimiter = ',')]
    on_sockets: Vec<usize>,
    #[command(flatten)]
    delay: Delay,
    /// With --wire memif or dpdk: how the cards choose among a node's workers
    #[arg(long, value_enum, default_value_t = CardKind::Hash)]
    card: CardKind,
    /// How the routers choose a node
    #[arg(long, value_enum, default_value_t = Steering::Ecmp)]
    steering: Steering,
    /// Give the nodes a fencing agent, which tells them that a killed server is off
    #[arg(long, env = "KEEL_LAB_FENCING", value_parser = clap::builder::FalseyValueParser::new())]
    fencing: bool,
    /// Filter IPv6 too: each /56 of 2001:db8:100::/40 is a subscriber, the servers are 2001:db8:f00::/48, NAT64 has 2001:db8:64::/96, and DS-Lite ends at 2001:db8:af::1
    #[arg(long)]
    ipv6: bool,
    /// The routers run this, have no static route, and learn theirs from the nodes by BGP
    #[arg(long, conflicts_with = "steering")]
    bgp: Option<keel_lab::cluster::Routing>,
    /// Change every node's configuration, as in node.workers=2
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<Setting>,
    /// Change one node's configuration, as in 0:node.workers=2
    #[arg(long = "set-on", value_name = "NODE:KEY=VALUE", value_parser = setting_of_node)]
    node_settings: Vec<(usize, Setting)>,
}

fn setting_of_node(text: &str) -> Result<(usize, Setting)> {
    let (node, setting) = text.split_once(':').unwrap_or_default();
    Ok((node.parse()?, setting.parse()?))
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Steering {
    Ecmp,
    Direct,
}

fn main() -> ExitCode {
    match Cli::parse().action.run() {
        Ok(code) => code,
        Err(error) => {
            eprintln!("keel-lab: {error:#}");
            ExitCode::FAILURE
        }
    }
}

impl Action {
    fn run(self) -> Result<ExitCode> {
        // Also for the commands that never wait: it keeps Ctrl-C from stopping one of them half way.
        wait::catch_interrupts()?;
        let done = match self {
            Self::Up(up) => up.run(),
            Self::Down(lab) => Site::named(&lab.name)?.remove(),
            Self::Kill(target) => target.suffer(Cluster::kill),
            Self::Pause(target) => target.suffer(Cluster::pause),
            Self::Resume(target) => target.suffer(Cluster::resume),
            Self::Isolate(target) => target.suffer(Cluster::isolate),
            Self::Cut(target) => target.suffer(Cluster::cut),
            Self::Lose { lab, loss } => lab.open()?.lose(loss),
            Self::Mtu { target, bytes } => target.lab.open()?.shrink_mtu(target.node, bytes),
            Self::Heal(target) => target.suffer(Cluster::heal),
            Self::Restart(target) => target.suffer(Cluster::restart),
            Self::Install { target, program } => target.lab.open()?.install(target.node, &program),
            Self::Stop(target) => target.suffer(Cluster::stop),
            Self::Start(target) => target.suffer(Cluster::start_stopped),
            Self::Keel { lab, args } => {
                let cluster = lab.open()?;
                let mut keel = cluster.keel()?;
                cluster.admin().enter(|| Err(keel.args(args).exec()).context("cannot run keel"))
            }
            Self::Demo(options) => demo::run(&options),
            Self::Bench(options) => return bench::run(&options),
            Self::WireCost(options) => wire_cost::run(&options),
            Self::CardCost(options) => card_cost::run(&options),
            Self::Forward { config } => bench::yardstick::forward(&config),
            Self::Cards { lab, delay } => lab.open()?.serve_cards(delay.into()),
        };
        done.map(|()| ExitCode::SUCCESS)
    }
}

impl Name {
    fn open(&self) -> Result<Cluster> {
        Cluster::open(&Site::named(&self.name)?)
    }
}

impl Target {
    fn suffer(&self, fault: fn(&Cluster, usize) -> Result<()>) -> Result<()> {
        fault(&self.lab.open()?, self.node)
    }
}

impl Up {
    fn run(self) -> Result<()> {
        let Self {
            lab: Name { name },
            function,
            zones,
            nodes,
            pool,
            wire,
            on_sockets,
            delay,
            card,
            steering,
            fencing,
            ipv6,
            bgp,
            settings,
            node_settings,
        } = self;
        let direct = steering == Steering::Direct;
        if nodes == 2 {
            eprintln!("keel-lab: with 2 nodes, forwarding stops when either fails; it takes 3 to go on");
        }
        let (zones, delay) = (zones.map(usize::from), delay.into());
        let spec = Spec {
            function,
            wire,
            on_sockets,
            delay,
            card,
            zones,
            pool,
            settings,
            node_settings,
            direct,
            fencing,
            ipv6,
            bgp,
            ..Spec::new(nodes)?
        };
        let lab = Lab::up(&name, &spec)?;
        let filter = if ipv6 {
            format!(
                "\nThey filter {IPV6_SUBSCRIBERS}, toward servers in {IPV6_SERVERS}. NAT64 has {NAT64_PREFIX}."
            )
        } else {
            String::new()
        };
        let doing = match &spec.function {
            Function::Nat => format!(
                "translate {SUBSCRIBERS} to {pool}, toward servers in {SERVERS}.{filter}\n  ip netns exec {name}-inside ping 198.19.0.1"
            ),
            Function::LoadBalancer => {
                let Balancer { service, backends } = Balancer::of(lab.cluster())?;
                let port = backends.first().map_or(8080, |backend| backend.port());
                format!(
                    "spread connections to {service} over {backends:?}.
  ip netns exec {name}-inside python3 -m http.server {port} &
  ip netns exec {name}-outside curl http://{service}/"
                )
            }
            Function::Program(path) => format!(
                "run {} between {SUBSCRIBERS} in {name}-inside and {SERVERS} in {name}-outside.",
                path.display()
            ),
        };
        lab.keep();
        println!(
            "Lab {name} is up: {nodes} nodes {doing}
  keel-lab keel --name {name} -- status
  keel-lab down --name {name}"
        );
        Ok(())
    }
}
