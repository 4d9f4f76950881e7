//! `keel init`: a new cluster's key, certificates and configurations, and its routers' packet filter.

mod certificates;
mod choices;
mod demand;
mod ipv6;
mod new_node;
mod report;
mod template;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{self, BufRead, IsTerminal, Write};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddrV4};
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use ipnet::Ipv4Net;
use keel_cluster::Registration;
use keel_functions::AddressRange;
use keel_node::commands::new_file::{self, NewFile};
use keel_state::{Member, NodeId};

pub use self::certificates::Certify;
use self::certificates::{AUTHORITY_FILE, AUTHORITY_KEY_FILE};
use self::choices::{Choices, Dialogue};
use self::ipv6::Ipv6;
pub use self::new_node::NewNode;
use self::template::Template;
use crate::config::{Config, parse_prefix, shard_limit};
use crate::output::{can_ask, fact, say};
use crate::router_filter::RouterFilter;

const KEY_FILE: &str = "key";
const FILTER_FILE: &str = "routers.nft";
/// Under the service's `StateDirectory`.
const LOG_DIRECTORY: &str = "/var/lib/keel/blocks";
const ETCD_FOUNDERS: usize = 3;
/// So many servers are listed in `cluster.etcd`. A node that starts asks them all, and one must have a member.
const ETCD_SEEDS: usize = 9;
const ETCD_PORT: u16 = 2379;
/// RFC 7348, section 5.
const VXLAN_PORT: u16 = 4789;
/// Enough for a failed node's load to spread evenly over its heirs.
const SHARDS_PER_WORKER: usize = 12;
/// The count can never change, so a small cluster gets room to grow.
const LEAST_WORKERS: usize = 4;
/// A worker serves at least so many, however few a pilot has.
const SUBSCRIBERS_PER_WORKER: f64 = 5000.0;
/// A larger table takes too long to copy after a failure.
const FLOWS_PER_SHARD: f64 = 4e6;
/// The default of `cluster.copies`.
const COPIES: usize = 2;

/// The arguments of `keel init`.
#[derive(clap::Args)]
#[command(after_help = "Example:
  keel init cluster --nodes n0=192.0.2.10,n1=192.0.2.11,n2=192.0.2.12 --pool 198.18.0.0/24 \\
      --max-subscribers 100000 --mapping endpoint-independent \\
      --inside 203.0.113.10 --inside-routers 203.0.113.1@198.51.100.1 \\
      --outside 203.0.113.138 --outside-routers 203.0.113.129@198.51.100.2 --vxlan 198.51.100.10")]
pub struct Init {
    /// Where to write `key`, `routers.nft`, etcd's authority, and NAME.toml and NAME.pem for each node. Nothing there is overwritten.
    folder: PathBuf,
    /// The nodes, with their addresses on the network between them.
    #[arg(long, required = true, value_delimiter = ',', value_name = "NAME=ADDRESS", value_parser = certificates::server)]
    nodes: Vec<(String, Ipv4Addr)>,
    /// The zone of each node, in the same order. Nodes of one zone may fail together.
    #[arg(long, value_delimiter = ',', value_name = "ZONE")]
    zones: Vec<String>,
    /// The external addresses: prefixes, or ranges such as 198.18.0.1-198.18.0.9 [default: asked on a terminal]
    #[arg(long, value_delimiter = ',', value_name = "PREFIX")]
    pool: Vec<AddressRange>,
    /// The first node's address as the inside routers' next hop. The other nodes count up from it.
    #[arg(long, value_name = "ADDRESS")]
    inside: Ipv4Addr,
    /// The routers towards the subscribers. With VXLAN, each has its end of the tunnel after an @.
    #[arg(long, required = true, value_delimiter = ',', value_name = "ADDRESS[@TUNNEL]", value_parser = router)]
    inside_routers: Vec<Router>,
    /// The first node's address as the outside routers' next hop. The other nodes count up from it.
    #[arg(long, value_name = "ADDRESS")]
    outside: Ipv4Addr,
    /// The routers towards the Internet. With VXLAN, each has its end of the tunnel after an @.
    #[arg(long, required = true, value_delimiter = ',', value_name = "ADDRESS[@TUNNEL]", value_parser = router)]
    outside_routers: Vec<Router>,
    /// Use VXLAN. This is the first node's end of the tunnels, and the other nodes count up from it.
    #[arg(long, value_name = "ADDRESS", required_unless_present = "interfaces")]
    vxlan: Option<Ipv4Addr>,
    /// Use AF_XDP on these interfaces, which may be the same.
    #[arg(long, num_args = 2, value_names = ["INSIDE", "OUTSIDE"], conflicts_with = "vxlan", action = clap::ArgAction::Set)]
    interfaces: Vec<String>,
    /// The subscribers' addresses. Their number is --max-subscribers.
    #[arg(long, value_delimiter = ',', value_name = "PREFIX", default_value = "100.64.0.0/10", value_parser = parse_prefix)]
    subscribers: Vec<Ipv4Net>,
    /// The networks that the nodes and etcd are on, to which the routers must forward nothing [default: only the
    /// addresses that the other flags give]
    #[arg(long, value_delimiter = ',', value_name = "PREFIX", value_parser = parse_prefix)]
    protect: Vec<Ipv4Net>,
    /// The members of an etcd of your own [default: Keel runs one on the nodes' servers, with TLS]
    #[arg(long, value_delimiter = ',', value_name = "URL")]
    etcd: Vec<String>,
    /// Run etcd with plain HTTP. Whoever reaches it can then rewrite the map and the rules.
    #[arg(long, conflicts_with = "etcd")]
    no_etcd_tls: bool,
    /// Threads that handle packets, on each node.
    #[arg(long, default_value_t = 1)]
    workers: u8,
    #[command(flatten)]
    choices: Choices,
    /// It can never change [default: 12 for each worker that the cluster may grow to, at least 48 and at most 100 for each node, or fewer with zones, if the pool has that many addresses]
    #[arg(long)]
    shards: Option<u16>,
    /// Keep no log of who held each block of ports.
    #[arg(long)]
    no_log: bool,
    #[command(flatten)]
    ipv6: Ipv6,
}

#[derive(Clone)]
struct Router {
    address: Ipv4Addr,
    tunnel: Option<Ipv4Addr>,
}

impl Init {
    /// Runs the command. A script is asked nothing.
    pub fn run(mut self) -> Result<()> {
        if can_ask() && io::stdout().is_terminal() {
            self.ask(&mut Dialogue(io::stdin().lock(), io::stdout()))?;
        }
        let report = self.write()?;
        say!("{report}");
        Ok(())
    }

    fn ask(&mut self, dialogue: &mut Dialogue<impl BufRead, impl Write>) -> Result<()> {
        if self.pool.is_empty() {
            self.pool = choices::ask_for_pool(dialogue)?;
        }
        // Nobody should answer more questions only to hear of a wrong flag.
        self.files()?;
        Ok(self.choices.ask(&self.subscribers, dialogue)?)
    }

    /// With the last node's configuration.
    fn files(&self) -> Result<(Vec<NewFile>, Config)> {
        self.check()?;
        let key: String = rand::random::<[u8; 32]>().iter().map(|byte| format!("{byte:02x}")).collect();
        let mut files = vec![(self.folder.join(KEY_FILE), format!("{key}\n"), 0o600)];
        let (mut filter, mut last, shards) = (RouterFilter::default(), None, self.shards());
        filter.protect(self.protect.iter().copied());
        for (number, (name, _)) in self.nodes.iter().enumerate() {
            let text = self.configuration(number, shards);
            let config = Config::parse(&text, |_| Ok(key.parse()?))
                .with_context(|| format!("these flags make an invalid configuration for {name}"))?;
            files.push((self.folder.join(format!("{name}.toml")), text, 0o644));
            filter.add_node(last.insert(config));
        }
        files.push((self.folder.join(FILTER_FILE), filter.text(), 0o644));
        if self.makes_certificates() {
            files.extend(certificates::make_all(&self.folder, &self.nodes)?);
        }
        for (path, ..) in &files {
            ensure!(
                path.symlink_metadata().is_err(),
                "{} exists, and may be a running cluster's; name another folder",
                path.display()
            );
        }
        Ok((files, last.expect("there are nodes")))
    }

    /// Checks everything before it writes anything. Returns what to tell the operator.
    fn write(&self) -> Result<String> {
        let (files, config) = self.files()?;
        let write = || {
            fs::create_dir_all(&self.folder)
                .map_err(Into::into)
                .and_then(|()| files.iter().try_for_each(new_file::write))
        };
        write().with_context(|| format!("cannot use {}; name another folder", self.folder.display()))?;
        fact("files", Vec::from_iter(files.iter().map(|(path, ..)| path.to_string_lossy())));
        fact("fixed_settings", config.spec().settings);
        Ok(format!(
            "{} has the key and configurations of {} nodes, with {} shards.\n\n{}\nOn each node, install its own file as \
             /etc/keel/keel.toml, and the key as /etc/keel/key for the user keel alone.\n{}On each router, load \
             {FILTER_FILE} with `nft -f`, or write the same rules: without them, subscribers can send into the tunnels.",
            self.folder.display(),
            self.nodes.len(),
            config.cluster.shards,
            self.sizing(&config),
            self.etcd_advice()
        ))
    }

    fn registrations(&self) -> Vec<Registration> {
        let registration = |(id, (name, address)): (u16, &(String, Ipv4Addr))| Registration {
            zone: self.zones.get(usize::from(id)).cloned(),
            ..Registration::new(
                Member { node: NodeId(id), incarnation: 1 },
                name,
                SocketAddrV4::new(*address, 0),
                self.workers.into(),
            )
        };
        (0..).zip(&self.nodes).map(registration).collect()
    }

    /// The cluster's size, and what follows from it.
    fn sizing(&self, config: &Config) -> String {
        let mut text =
            format!("{}\n{}", report::settings(config), report::needs(config, &self.registrations()));
        let (subscribers, shards, workers) =
            (config.plan.max_subscribers(), config.cluster.shards, self.workers_when_grown());
        if usize::from(shards) < workers {
            text += &format!(
                "warning: at its full size the cluster has {workers} workers, and {shards} shards cannot keep them busy. For more shards, \
                 begin with more addresses or more nodes.\n"
            );
        } else if usize::from(shards) < SHARDS_PER_WORKER * LEAST_WORKERS {
            text += &format!(
                "warning: {shards} shards are few, and the cluster can never have more. At most {shards} workers can share its load, \
                 however many addresses it gets. If it may grow, begin with a pool of {} addresses or more.\n",
                SHARDS_PER_WORKER * LEAST_WORKERS
            );
        }
        if self.nodes.len() == COPIES {
            text += "warning: with two nodes, forwarding stops while either is down. It takes three to survive a failure.\n";
        }
        let blocks = config.plan.first_block().map_or(0, |[first, last]| {
            self.addresses() * ((usize::from(u16::MAX - first) + 1) / usize::from(last - first + 1))
        });
        if blocks < subscribers {
            text += &format!(
                "warning: the pool has {blocks} blocks of ports, so no more subscribers than that can have flows at one time.\n"
            );
        }
        text
    }

    fn addresses(&self) -> usize {
        self.pool.iter().map(|range| (range.last().to_bits() - range.first().to_bits()) as usize + 1).sum()
    }

    /// What no one node's configuration can show to be wrong.
    fn check(&self) -> Result<()> {
        ensure!(!self.pool.is_empty(), "there are no external addresses; give them with --pool");
        ensure!(
            [0, self.nodes.len()].contains(&self.zones.len()),
            "--zones has {} names for {} nodes; give one for each node, as in a,a,b,b",
            self.zones.len(),
            self.nodes.len()
        );
        ensure!(
            self.nodes.len() >= 2,
            "--nodes has one node; list two to forward, and three to survive a failure"
        );
        if let Some(shards) = self.shards
            && let Some(reason) = shard_limit::refusal("--shards", shards.into(), COPIES, self.nodes.len())
        {
            bail!(reason);
        }
        let mut seen = BTreeSet::new();
        for word in self.nodes.iter().flat_map(|(name, address)| [name.clone(), address.to_string()]) {
            ensure!(seen.insert(word.clone()), "--nodes has {word} twice; give each node its own");
        }
        for Router { address, tunnel } in self.inside_routers.iter().chain(&self.outside_routers) {
            ensure!(
                tunnel.is_some() == self.vxlan.is_some(),
                "router {address} does not suit the wire; write {address}@TUNNEL with --vxlan, and only {address} with \
                 --interfaces"
            );
        }
        self.ipv6.check([self.inside_routers.len(), self.outside_routers.len()])?;
        let distance = self.inside.to_bits().abs_diff(self.outside.to_bits()) as usize;
        ensure!(
            self.vxlan.is_some() || distance >= self.nodes.len(),
            "counting up from --inside {} and --outside {} gives an address twice; set them further apart",
            self.inside,
            self.outside
        );
        Ok(())
    }

    /// Each is taken to serve as many subscribers as now.
    fn workers_when_grown(&self) -> usize {
        let (now, growth) =
            ((self.nodes.len() * usize::from(self.workers)) as f64, self.choices.growth(&self.subscribers));
        let busy = f64::from(self.choices.max_subscribers(&self.subscribers)) / SUBSCRIBERS_PER_WORKER;
        (now.min(busy) * growth).max(now).ceil() as usize
    }

    fn shards(&self) -> u16 {
        let for_workers = SHARDS_PER_WORKER * self.workers_when_grown().max(LEAST_WORKERS);
        // Without the reserves, which follow from the shards.
        let flows = self.choices.flows(&self.subscribers, !self.no_log, 0) as f64
            * self.choices.growth(&self.subscribers);
        let fitting = for_workers.max((flows / FLOWS_PER_SHARD).ceil() as usize).min(self.addresses());
        let fitting = fitting.min(shard_limit::most_shards(self.nodes.len(), COPIES));
        let fitting = shard_limit::most_shards_without_a_zone(&self.registrations(), fitting, COPIES);
        self.shards.unwrap_or(fitting.try_into().unwrap_or(u16::MAX))
    }

    fn makes_certificates(&self) -> bool {
        self.etcd.is_empty() && !self.no_etcd_tls
    }

    fn etcd_advice(&self) -> String {
        let install = format!(
            "Install {AUTHORITY_FILE} and the node's own NAME.pem there too, the second like the key. Keep \
             {AUTHORITY_KEY_FILE} elsewhere, for `keel certify`.\n"
        );
        let start = self.etcd.is_empty().then_some("Start the services keel-etcd and keel on every node.\n");
        let create = "Once the nodes run, run `keel create` on one of them.\n";
        self.makes_certificates().then_some(&*install).into_iter().chain(start).chain([create]).collect()
    }

    /// The first of each zone, then the second of each, and so on.
    fn nodes_across_zones(&self) -> impl Iterator<Item = &(String, Ipv4Addr)> {
        let mut order: Vec<_> = (0..self.nodes.len()).collect();
        order.sort_by_key(|&at| {
            self.zones.iter().take(at).filter(|&zone| Some(zone) == self.zones.get(at)).count()
        });
        order.into_iter().map(|at| &self.nodes[at])
    }

    fn fill_etcd(&self, file: &mut Template, name: &str) {
        if !self.etcd.is_empty() {
            file.section("cluster").set("etcd", self.etcd.clone());
            return file.remove("etcd");
        }
        let scheme = if self.no_etcd_tls { "http" } else { "https" };
        let urls = self
            .nodes_across_zones()
            .take(ETCD_SEEDS)
            .map(|(_, host)| format!("{scheme}://{host}:{ETCD_PORT}"));
        let cluster = file.section("cluster").set("etcd", urls.collect::<Vec<_>>());
        if self.makes_certificates() {
            let own = certificates::file_of(name);
            let files = [("ca_file", AUTHORITY_FILE), ("cert_file", &own), ("key_file", &own)];
            cluster.set_after_example("etcd_tls", BTreeMap::from(files));
        }
        let founders = self
            .nodes_across_zones()
            .take(ETCD_FOUNDERS)
            .map(|(name, host)| (name.clone(), host.to_string()));
        file.section("etcd").set("founders", founders.collect::<BTreeMap<_, _>>());
    }

    fn configuration(&self, number: usize, shards: u16) -> String {
        let (name, address) = &self.nodes[number];
        let mut file = Template::new();
        file.section("node")
            .set("name", name.as_str())
            .set("address", address.to_string())
            .set("workers", self.workers);
        self.zones.get(number).inspect(|zone| _ = file.section("node").set("zone", zone.as_str()));
        self.fill_etcd(&mut file, name);
        file.section("cluster").set("key_file", KEY_FILE).set("shards", u32::from(shards));
        self.fill_wire(&mut file, number);
        file.section("subscribers").set("prefixes", strings(&self.subscribers));
        self.choices.fill(&mut file, &self.subscribers, !self.no_log, self.shards());
        file.section("nat").set("pool", strings(&self.pool)).set("gateways", strings(&["ftp"]));
        if !self.no_log {
            file.section("log").set("directory", LOG_DIRECTORY);
        }
        file.section("firewall.rules").comment_out();
        self.ipv6.fill(&mut file);
        file.text()
    }

    fn fill_wire(&self, file: &mut Template, number: usize) {
        let own = |first: Ipv4Addr| Ipv4Addr::from_bits(first.to_bits().saturating_add(number as u32));
        let end = |address| SocketAddrV4::new(address, VXLAN_PORT).to_string();
        match self.vxlan {
            Some(first) => file.section("wire").set("listen", end(own(first))),
            None => file.section("wire").unset("listen"),
        };
        let sides = [
            ("wire.inside", self.inside, &self.inside_routers),
            ("wire.outside", self.outside, &self.outside_routers),
        ];
        for (at, (side, first, routers)) in sides.into_iter().enumerate() {
            let section = file.section(side).set("address", own(first).to_string());
            let (first6, routers6) = self.ipv6.sides()[at];
            if let Some(first) = first6 {
                section.set(
                    "ipv6_address",
                    Ipv6Addr::from_bits(first.to_bits().saturating_add(number as u128)).to_string(),
                );
            }
            if let Some(interface) = self.interfaces.get(at) {
                section.unset("vni").set("interface", interface.as_str());
            }
            file.repeat(
                &format!("{side}.routers"),
                &Vec::from_iter(routers.iter().enumerate()),
                |section, &(at, router)| {
                    section.set("address", router.address.to_string());
                    routers6.get(at).inspect(|address| _ = section.set("ipv6_address", address.to_string()));
                    match router.tunnel {
                        Some(tunnel) => section.set("tunnel", end(tunnel)),
                        None => section.unset("tunnel"),
                    };
                },
            );
        }
    }
}

fn strings(values: &[impl ToString]) -> Vec<String> {
    values.iter().map(ToString::to_string).collect()
}

fn router(text: &str) -> Result<Router> {
    let (address, tunnel) = text.split_once('@').map_or((text, None), |(address, end)| (address, Some(end)));
    Ok(Router { address: address.parse()?, tunnel: tunnel.map(str::parse).transpose()? })
}
