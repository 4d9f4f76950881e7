//! `keel-lab wire-cost`: Keel, the bare forwarder and Linux's NAT, in turn on the same veths of one lab.
//!
//! Small UDP packets go from the inside host to the outside router, which counts and drops them. Each subject is
//! charged with its processes, and with the kernel threads that are made to do all the receiving on the nodes'
//! interfaces. For all three that includes carrying each packet on to the router.

use std::net::SocketAddrV4;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use anyhow::{Context, Result, ensure};
use keel_io::Socket;
use nix::sys::signal::Signal;

use crate::addresses::{SERVERS, SUBSCRIBERS, Side, host};
use crate::cluster::{Setting, Wire, xdp_port};
use crate::lab::router;
use crate::system::{Daemon, command, wait};
use crate::{Lab, Spec};

const NODES: usize = 3;
/// With its headers and its check sequence, this makes a frame of 64 bytes.
const PAYLOAD: usize = 18;
/// Packets of one flow that a sender makes in one call.
const TRAIN: usize = 16;
/// Of each sender. Every subscriber sends to every port.
const SUBSCRIBERS_EACH: usize = 32;
const PORTS: u16 = 32;
const WARM_UP: Duration = Duration::from_secs(1);

/// What to measure.
#[derive(clap::Args)]
pub struct Options {
    /// The length of each measurement
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u64).range(1..=600))]
    seconds: u64,
    /// Packets a second to offer, for each measurement
    #[arg(long, value_delimiter = ',', default_value = "300000,1000000,3000000")]
    rates: Vec<u32>,
    /// Threads that offer them
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u8).range(1..))]
    senders: u8,
    /// Change every node's configuration, as in node.workers=2
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<Setting>,
}

/// Prints a table with a row for each subject and rate.
pub fn run(options: &Options) -> Result<()> {
    let settings = ["flows.max=200000".parse()?].into_iter().chain(options.settings.clone()).collect();
    let spec = Spec { wire: Wire::Xdp, settings, ..Spec::new(NODES)? };
    let lab = Lab::up(&format!("cost{}", std::process::id()), &spec)?;
    let cluster = lab.cluster();
    let daemons: Vec<_> = (0..NODES).map(|node| cluster.node_daemon(node)).collect();
    lab.router(Side::Outside).ip(&format!("route replace blackhole {SERVERS}"))?;
    println!("| {NODES} nodes | Offered, packets/s | Carried, packets/s | Cores | CPU for each packet, ns |");
    println!("|---|---|---|---|---|");
    measure("Keel", &lab, options)?;
    ensure!(cluster.status()?.failovers == 0, "there was a failover, so the figures are void");

    Daemon::signal_all(&daemons, Signal::SIGKILL)?;
    for (node, daemon) in daemons.iter().enumerate() {
        let words = [env::current_exe()?, "forward".into(), cluster.config_file(node)];
        daemon.start(&cluster.node_namespace(node), &words)?;
    }
    // The routes of the nodes that were killed go first.
    wait::sleep(WARM_UP)?;
    wait::until("the forwarders' BFD", || {
        Side::ALL.into_iter().try_for_each(|side| router::check_next_hops(cluster, side))
    })?;
    measure("Bare forwarder", &lab, options)?;

    Daemon::signal_all(&daemons, Signal::SIGKILL)?;
    use_linux(&lab, &spec)?;
    measure("Linux NAT", &lab, options)
}

/// The kernels take the nodes' addresses, and each translates on its own.
fn use_linux(lab: &Lab, spec: &Spec) -> Result<()> {
    for node in 0..NODES {
        let namespace = lab.cluster().node_namespace(node);
        namespace.sysctl(&[("ipv4/ip_forward", 1)])?;
        for side in Side::ALL {
            let (address, length) = (side.node(node), side.overlay().prefix_len());
            namespace.ip(&format!("address add {address}/{length} dev {}", side.name()))?;
        }
        namespace.ip(&format!("route add default via {}", Side::Outside.router()))?;
        let rule = format!("oifname outside snat to {}", host(spec.pool, node));
        let table =
            format!("table ip nat {{\nchain out {{\ntype nat hook postrouting priority 100\n{rule}\n}}\n}}");
        namespace.script("nft", &["-f", "-"], &table)?;
    }
    let next_hops: String =
        (0..NODES).map(|node| format!(" nexthop via {}", Side::Inside.node(node))).collect();
    lab.router(Side::Inside)
        .ip(&format!("neighbour flush dev overlay\nroute add {SERVERS}{next_hops}"))
        .map(drop)
}

fn measure(subject: &str, lab: &Lab, options: &Options) -> Result<()> {
    let threads = charged_threads(lab)?;
    let length = Duration::from_secs(options.seconds);
    for &rate in &options.rates {
        offer(lab, options.senders, rate, WARM_UP)?;
        let before = (Instant::now(), carried(lab)?, cpu(&threads)?);
        let offered = offer(lab, options.senders, rate, length)? as f64;
        let (packets, nanos) = ((carried(lab)? - before.1) as f64, (cpu(&threads)? - before.2) as f64);
        let seconds = before.0.elapsed().as_secs_f64();
        let (offered, carried, cores) = (offered / seconds, packets / seconds, nanos / seconds / 1e9);
        println!("| {subject} | {offered:.0} | {carried:.0} | {cores:.2} | {:.0} |", nanos / packets);
    }
    Ok(())
}

/// Gives each queue of the nodes' inside interfaces a kernel thread, and lists those and the subject's own.
fn charged_threads(lab: &Lab) -> Result<Vec<PathBuf>> {
    let list =
        |directory: &Path| Ok::<_, anyhow::Error>(fs::read_dir(directory)?.flatten().map(|it| it.path()));
    let (cluster, mut threads) = (lab.cluster(), Vec::new());
    for node in 0..NODES {
        let namespace = cluster.node_namespace(node);
        // Without XDP, a veth receives through its queues only with these two settings.
        let port = xdp_port(Side::Inside, node);
        cluster.switch().namespace().run(command("ethtool").args(["--offload", &port, "tso", "off"]))?;
        let script = "ethtool --offload inside gro on && echo 1 >/sys/class/net/inside/threaded";
        crate::system::run(command("ip").args(["netns", "exec", namespace.name(), "sh", "-c", script]))?;
        if let Some(pid) = cluster.node_daemon(node).pid() {
            threads.extend(list(format!("/proc/{pid}/task").as_ref())?);
        }
    }
    let is_poller = |path: &PathBuf| {
        fs::read_to_string(path.join("comm")).is_ok_and(|name| name.starts_with("napi/inside"))
    };
    let pollers: Vec<_> = list("/proc".as_ref())?.filter(is_poller).collect();
    ensure!(pollers.len() >= NODES, "the kernel's threads are not in /proc; run this outside a container");
    Ok([threads, pollers].concat())
}

/// In nanoseconds.
fn cpu(threads: &[PathBuf]) -> Result<u64> {
    let time = |thread: &PathBuf| {
        let figures = fs::read_to_string(thread.join("schedstat")).context("a thread has ended")?;
        Ok(figures.split(' ').next().unwrap_or_default().parse::<u64>()?)
    };
    threads.iter().map(time).sum()
}

/// What the outside router has received. That includes BFD, at a few hundred packets a second.
fn carried(lab: &Lab) -> Result<u64> {
    let devices = lab.router(Side::Outside).enter(|| Ok(fs::read_to_string("/proc/thread-self/net/dev")?))?;
    let figures = devices.split_once("overlay:").and_then(|(_, figures)| figures.split_whitespace().nth(1));
    Ok(figures.context("the router has no interface")?.parse()?)
}

/// Returns how many packets were sent.
fn offer(lab: &Lab, senders: u8, rate: u32, length: Duration) -> Result<usize> {
    let send = |sender: usize| {
        let subscriber = |at| SocketAddrV4::new(host(SUBSCRIBERS, 1 + sender * SUBSCRIBERS_EACH + at), 5000);
        let bind = |at| Ok(Socket::bind(subscriber(at), 1 << 20)?);
        let sockets: Vec<_> = lab.host(Side::Inside).enter(|| (0..SUBSCRIBERS_EACH).map(bind).collect())?;
        let flows = (1..=PORTS).flat_map(|port| sockets.iter().map(move |socket| (socket, port)));
        let (start, mut sent) = (Instant::now(), 0);
        for (socket, port) in flows.cycle().take_while(|_| start.elapsed() < length) {
            wait::check_interrupt()?;
            socket.send(SocketAddrV4::new(host(SERVERS, 1), port), &[0; TRAIN * PAYLOAD], PAYLOAD)?;
            sent += TRAIN;
            let due = Duration::from_secs(sent as u64) * senders.into() / rate.max(1);
            thread::sleep(due.min(length).saturating_sub(start.elapsed()));
        }
        Ok(sent)
    };
    thread::scope(|scope| {
        let senders: Vec<_> = (0..senders).map(|sender| scope.spawn(move || send(sender.into()))).collect();
        senders.into_iter().map(|sender| sender.join().expect("a sender does not panic")).sum()
    })
}
