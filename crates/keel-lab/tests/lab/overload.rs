//! More than twice the load that the cluster can carry sheds packets, and does not look like a failure.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use keel_lab::addresses::Side;
use keel_lab::system::{cpus, wait};
use nix::unistd::Pid;

use crate::support::packets::{Injector, udp_packet};
use crate::support::promises::{expect_promises_kept, expect_service, start_load};
use crate::support::sockets::UdpFlow;
use crate::support::{FIXED_TIMERS, SteadyLab, TestLab, server, spec, steadily, subscriber};

const NODES: usize = 3;
/// Enough that every node owns some, backs some up, and hands some off.
const FLOWS: u8 = 36;
const TRAIN: usize = 64;
const FLOOD: Duration = Duration::from_secs(3);

/// The flood and all the workers share one CPU. So however fast the machine or Keel, more threads of flood
/// leave the workers less, until they carry under half.
#[test]
fn it_sheds_packets_and_causes_no_failover() -> Result<()> {
    // The last is among the nodes'.
    let cpu = cpus::of(Pid::this())?.pop().context("no CPU")?;
    let pinned = format!("node.cpus=[{cpu}]");
    for timers in [&[][..], &FIXED_TIMERS] {
        steadily(|| TestLab::exactly(&spec(NODES, &[timers, &[&pinned]].concat())?), |lab| shed(lab, cpu))?;
    }
    Ok(())
}

fn shed(lab: &SteadyLab, cpu: usize) -> Result<()> {
    let open = |host| UdpFlow::open(lab, subscriber(host, 1000), server(host, 1000));
    let flows = (1..=FLOWS).map(open).collect::<Result<Vec<_>>>()?;
    let traffic = start_load(lab)?;
    let calm = lab.calm()?;

    overload(lab, &flows, cpu)?;
    lab.expect_warning("because of overload on")?;
    lab.expect_timely_heartbeats()?;

    expect_service(&traffic)?;
    lab.wait_until_settled()?;
    lab.expect_no_failover(&calm).context("load was taken for a failure")?;
    flows.iter().try_for_each(UdpFlow::expect_alive)?;
    expect_promises_kept(lab, traffic)
}

fn overload(lab: &TestLab, flows: &[UdpFlow], cpu: usize) -> Result<()> {
    for threads in [1, 2, 4, 8] {
        let before = lab.counter("packets_out")?;
        let offered = thread::scope(|scope| {
            let floods: Vec<_> = (0..threads).map(|_| scope.spawn(|| flood(lab, flows, cpu))).collect();
            floods.into_iter().map(|flood| flood.join().expect("a flood does not panic")).sum::<Result<u64>>()
        })?;
        let carried = lab.counter("packets_out")? - before;
        println!("{threads} threads offered {offered} packets, and {carried} were carried");
        assert!(carried > 0, "an overloaded cluster must still forward");
        if offered >= 2 * carried {
            return Ok(());
        }
    }
    bail!("the cluster could not be overloaded; add more threads")
}

/// Returns how many packets it sent.
fn flood(lab: &TestLab, flows: &[UdpFlow], cpu: usize) -> Result<u64> {
    let injector = |node| Injector::new(lab, &lab.router(Side::Inside), Side::Inside, node);
    let injectors = (0..NODES).map(injector).collect::<Result<Vec<_>>>()?;
    let packet = |flow: &UdpFlow| udp_packet(flow.inside, flow.remote, b"flood");
    let packets = flows.iter().map(packet).collect::<Result<Vec<_>>>()?;
    keel_io::pin(cpu)?;
    let (start, mut sent) = (Instant::now(), 0);
    for packet in packets.iter().cycle().take_while(|_| start.elapsed() < FLOOD) {
        wait::check_interrupt()?;
        injectors.iter().try_for_each(|injector| injector.send_train(packet, TRAIN))?;
        sent += (NODES * TRAIN) as u64;
    }
    Ok(sent)
}
