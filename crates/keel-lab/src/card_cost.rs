//! `keel-lab card-cost`: what a card costs a worker through DPDK, and whether it keeps a queue for BFD.
//!
//! One port floods another. That is set up as a node would, and one core sends each frame back from the buffer where it arrived.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use keel_dpdk::{Device, Environment, Findings, Host, Match, Mempool, Needs, Receiver, Sender, Setup};
use keel_memif::{Buffer, Cache};
use keel_packet::{Mac, ethernet, ipv4, udp};
use nix::sched::{CpuSet, sched_getaffinity};
use nix::unistd::Pid;

use crate::system::wait;

/// Of the frames, without their check sequence.
const SIZES: [usize; 3] = [64, 800, 1514];
const SETUP: Setup = Setup { queues: 2, hashed_queues: 1, slots: 2048, mtu: 1500, checksum_offload: true };
const BUFFERS: usize = 8 * SETUP.slots as usize;
const BURST: usize = 128;
const FLOWS: u16 = 1024;
const MACS: [Mac; 2] = [[2, b'k', 0, 0, 0, 1], [2, b'k', 0, 0, 0, 2]];
/// From the range for benchmarks (RFC 2544): the flood's two ends, and what stands for the node's own address.
const CLIENT: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);
const SERVER: Ipv4Addr = Ipv4Addr::new(198, 19, 0, 1);
const NODE: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 2);
const BFD_INTERVAL: Duration = Duration::from_millis(10);
/// How long the last frames have to come back.
const SETTLE: Duration = Duration::from_millis(300);

/// The options of `keel-lab card-cost`.
#[derive(clap::Args)]
pub struct Options {
    /// The port to measure: a PCI address, or a virtual device
    card: Device,
    /// A port that is cabled straight to it, and that will flood it
    tester: Device,
    /// How long to send each size of frame
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u8).range(1..))]
    seconds: u8,
}

/// A port's two queues: the worker's, and the control thread's.
type Queues = [(Receiver, Sender); 2];

/// What the measured core saw.
#[derive(Default)]
struct Forwarded {
    frames: usize,
    /// In the turns that found frames.
    busy: Duration,
    /// The frames for the node itself, by the queue that they came on.
    bfd: [usize; 2],
}

/// Prints a line for each size of frame, and one on steering.
pub fn run(options: &Options) -> Result<()> {
    let allowed = sched_getaffinity(Pid::this())?;
    let cpus = Vec::from_iter((0..CpuSet::count()).filter(|&cpu| allowed.is_set(cpu) == Ok(true)));
    let &cpus = cpus.last_chunk::<3>().context("it takes three CPUs")?;
    let (mut card, mut tester, rule) = open(options, &cpus)?;
    println!("{:>6} {:>12} {:>8} {:>17}", "Bytes", "M frames/s", "Gbit/s", "Busy ns a frame");
    let (time, mut bfd) = (Duration::from_secs(options.seconds.into()), [0; 3]);
    for size in SIZES {
        let (is_flooding, is_running) = (AtomicBool::new(true), AtomicBool::new(true));
        let (receiver, sender) = &mut tester[0];
        let (bfd_sent, forwarded, returned) = thread::scope(|scope| {
            let flood = scope.spawn(|| keel_io::pin(cpus[0]).map(|()| flood(sender, size, &is_flooding)));
            let forward = scope.spawn(|| keel_io::pin(cpus[1]).map(|()| forward(&mut card, &is_running)));
            let count = scope.spawn(|| keel_io::pin(cpus[2]).map(|()| count(receiver, size, &is_running)));
            let waited = [(time, &is_flooding), (SETTLE, &is_running)].map(|(time, flag)| {
                let waited = wait::sleep(time);
                flag.store(false, Relaxed);
                waited
            });
            waited.into_iter().collect::<Result<(), _>>()?;
            let panic = "nothing panics";
            anyhow::Ok((
                flood.join().expect(panic)?,
                forward.join().expect(panic)?,
                count.join().expect(panic)?,
            ))
        })?;
        ensure!(returned > 0, "no frame of {size} bytes came back; cable the two ports to each other");
        let rate = returned as f64 / time.as_secs_f64();
        let busy = forwarded.busy.as_nanos() as f64 / forwarded.frames as f64;
        println!("{size:>6} {:>12.2} {:>8.1} {busy:>17.1}", rate / 1e6, rate * size as f64 * 8e-9);
        bfd = [bfd[0] + forwarded.bfd[0], bfd[1] + forwarded.bfd[1], bfd[2] + bfd_sent];
    }
    let [behind, apart, sent] = bfd;
    match rule {
        Ok(()) => println!(
            "Of {sent} frames like BFD's, {apart} came on their own queue, and {behind} behind the flood."
        ),
        Err(error) => println!("BFD would wait behind packets: {error:#}."),
    }
    Ok(())
}

/// Returns the card's queues, the tester's, and whether the card took the rule that keeps BFD apart.
fn open(Options { card, tester, .. }: &Options, cpus: &[usize]) -> Result<(Queues, Queues, Result<()>)> {
    ensure!(card.name() != tester.name(), "name two ports, with a cable between them");
    // The tester first, since a virtual device's server must be.
    let devices = [tester, card].map(|device| device.clone().with_slots(SETUP.slots.into())).to_vec();
    let (huge_pages, bytes) = (devices.iter().any(Device::is_pci), Mempool::bytes(BUFFERS, SETUP.mtu.into()));
    let mempools = devices.iter().map(|device| (vec![device.clone()], bytes)).collect();
    let Findings { faults, warnings } = Host::at("/").check(&Needs {
        rules: Vec::new(),
        mempools,
        huge_pages,
        queues: SETUP.queues.into(),
        cpus: cpus.to_vec(),
    });
    ensure!(faults.is_empty(), faults.join("\n"));
    warnings.iter().for_each(|warning| eprintln!("warning: {}", warning.replace("`node.cpus`", "`taskset`")));

    tracing_subscriber::fmt()
        .with_writer(std::io::stderr)
        .with_ansi(false)
        .with_target(false)
        .without_time()
        .init();
    let ordinary_memory = (!huge_pages).then_some(Environment::OWN_BYTES + 2 * bytes);
    let mut ports = Environment { devices, ordinary_memory, options: Vec::new() }.start()?;
    let mut open = |number: usize| {
        let mempool = ports[number].make_mempool(BUFFERS, SETUP.mtu.into())?;
        Queues::try_from(ports[number].open(SETUP, mempool)?).ok().context("a queue is missing")
    };
    let (tester, card) = (open(0)?, open(1)?);
    let rule = [Match::Arp, Match::Host(NODE.into())]
        .into_iter()
        .try_for_each(|frames| ports[1].steer(None, frames, 1));
    wait::until("both links", || ports.iter().all(|port| port.is_up()).then_some(()).context("one is down"))?;
    Ok((card, tester, rule))
}

fn headers(to: Ipv4Addr, flow: u16, size: usize) -> Vec<u8> {
    let (from, to) = (SocketAddrV4::new(CLIENT, 10_000 + flow), SocketAddrV4::new(to, 9));
    let payload = size - ethernet::HEADER_LEN - udp::HEADERS_LEN;
    [&ethernet::header(MACS[0], MACS[1], ethernet::IPV4)[..], &udp::headers(from, to, payload)].concat()
}

/// Returns how many frames for the node itself were among the flood.
fn flood(sender: &mut Sender, size: usize, is_flooding: &AtomicBool) -> usize {
    let (flows, bfd) =
        (Vec::from_iter((0..FLOWS).map(|flow| headers(SERVER, flow, size))), headers(NODE, 0, size));
    let (mut cache, mut burst, mut flows) = (Cache::new(sender.pool()), Vec::new(), flows.iter().cycle());
    let (start, mut bfd_sent) = (Instant::now(), 0);
    while is_flooding.load(Relaxed) {
        let is_due = start.elapsed() >= BFD_INTERVAL * bfd_sent;
        for headers in is_due.then_some(&bfd).into_iter().chain(&mut flows).take(BURST) {
            let Some(mut frame) = cache.allocate() else { break };
            frame
                .append(headers)
                .and(frame.resize(0, (size - headers.len()) as isize))
                .expect("it is within the MTU");
            burst.push(frame);
        }
        bfd_sent += u32::from(sender.send(&mut cache, &mut burst) > 0 && is_due);
    }
    bfd_sent as usize
}

fn forward([(receiver, sender), (control, _)]: &mut Queues, is_running: &AtomicBool) -> Forwarded {
    let (mut cache, mut burst, mut seen) = (Cache::new(receiver.pool()), Vec::new(), Forwarded::default());
    let is_bfd =
        |frame: &Buffer| ethernet::parse(frame).and_then(|it| ipv4::destination(it.payload)) == Some(NODE);
    let back = ethernet::header(MACS[1], MACS[0], ethernet::IPV4);
    while is_running.load(Relaxed) {
        control.receive(&mut cache, &mut burst, BURST);
        seen.bfd[1] += burst.drain(..).filter(is_bfd).count();
        let start = Instant::now();
        if receiver.receive(&mut cache, &mut burst, BURST) > 0 {
            for frame in &mut burst {
                seen.bfd[0] += usize::from(is_bfd(frame));
                frame.first_chunk_mut().into_iter().for_each(|header| *header = back);
            }
            seen.frames += burst.len();
            sender.send(&mut cache, &mut burst);
            seen.busy += start.elapsed();
        }
    }
    seen
}

/// Counts the frames of this size that have been turned round.
fn count(receiver: &mut Receiver, size: usize, is_running: &AtomicBool) -> usize {
    let (mut cache, mut burst, mut count) = (Cache::new(receiver.pool()), Vec::new(), 0);
    while is_running.load(Relaxed) {
        receiver.receive(&mut cache, &mut burst, BURST);
        count += burst.iter().filter(|frame| frame.len() == size && frame.starts_with(&MACS[1])).count();
        burst.drain(..).for_each(|frame| cache.free(frame));
    }
    count
}
