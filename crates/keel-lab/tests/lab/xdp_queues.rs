//! Holds a worker's AF_XDP rings, with no node behind them, to what `keel_worker::Io` promises of the wire.
//! `keel`'s `node::worker::tests` do that for every other queue.

use std::net::Ipv4Addr;
use std::ops::Range;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use keel::config::Config;
use keel::wire::{self, Ingress, NeighbourSockets, NextHop, Port, framing, mac_for};
use keel::{Counter, now};
use keel_io::xdp::{Interface, Mode, Program, Receiver, Station, Tap};
use keel_io::{ArrivalClock, Inbox, Instruction};
use keel_lab::system::{Namespace, Site, Teardown, command, wait};
use keel_packet::ethernet;
use keel_state::{Tally, Time};

use crate::support::packets::{INTRUDER, udp_packet};
use crate::support::{Turn, server, subscriber, unique_name};

const EXAMPLE: &str = include_str!("../../../../examples/keel.toml");
const INSIDE: Ipv4Addr = Ipv4Addr::new(203, 0, 113, 10);
/// What one read takes.
const READ: usize = 128;
const READS_IN_RING: usize = Receiver::SLOTS / READ;
/// Between the kernel's counting a frame and its showing it in the ring.
const TOLERANCE: Duration = Duration::from_millis(5);
const GAP: Duration = Duration::from_millis(10);

/// The ring is kept full, while it is read slowly. Its frames have no timestamps, so their age is worked out.
#[test]
fn frames_never_look_newer_than_they_are_nor_older_than_the_ring_allows() -> Result<()> {
    let mut rig = Rig::new()?;
    let (mut inbox, mut clock) = (Inbox::default(), ArrivalClock::default());
    let mut ingress = rig.ingress();
    // When each read began, and by when each frame had come.
    let (mut reads, mut came_by) = (vec![now()], Vec::<Time>::new());
    assert!(!rig.port.inlet.receive_timed(&mut inbox, &mut clock, true).1);
    let mut last = None;
    for turn in 0..4 * READS_IN_RING {
        let count = match turn {
            0 => (READS_IN_RING + 1) * READ,
            _ if turn < 2 * READS_IN_RING => 2 * READ,
            _ => 0,
        };
        rig.send(came_by.len()..came_by.len() + count)?;
        came_by.resize(came_by.len() + count, now());
        wait::sleep(GAP)?;
        reads.push(now());
        let (arrived, more) = rig.port.inlet.receive_timed(&mut inbox, &mut clock, true);
        let packets = rig.port.inlet.packets(&mut inbox, &mut ingress, drop);
        assert_eq!(
            (packets.len(), more),
            if turn < 3 * READS_IN_RING - 1 { (READ, true) } else { (0, false) }
        );
        for (_, packet) in packets {
            let number = usize::from_le_bytes(*packet.last_chunk().context("it is too short")?);
            assert!(last.replace(number) < Some(number), "frame {number} is out of order");
            assert!(arrived <= came_by[number] + TOLERANCE, "frame {number} came before {arrived:?}");
        }
        assert!(
            arrived >= reads[reads.len().saturating_sub(READS_IN_RING + 1)],
            "{arrived:?} is too long ago"
        );
    }
    // What comes to an empty ring is no older than the read that found it so.
    let (arrived, _) = rig.port.inlet.receive_timed(&mut inbox, &mut clock, true);
    assert!(Some(&arrived) >= reads.last());
    Ok(())
}

#[test]
fn frames_that_have_gone_stale_are_not_sent() -> Result<()> {
    let (mut rig, mut tally) = (Rig::new()?, Tally::default());
    let headers = framing(&rig.config.wire.inside, INTRUDER, ethernet::IPV4);
    for (payload, stale_at) in [(b"stale", now()), (b"fresh", now() + wait::PATIENCE)] {
        let packet = udp_packet(server(1, 1000), subscriber(1, 1000), &payload.repeat(8))?;
        rig.port.outlet.push(0, 0, &headers, packet[..].into(), stale_at, &mut tally);
        rig.port.outlet.flush(&mut tally);
    }
    let first =
        wait::until("a frame", || Ok(rig.router.receive(&mut [0; 200]).context("none has come")?.to_vec()))?;
    assert!(first.ends_with(b"fresh"), "{first:?}");
    assert_eq!([Counter::DropStaleAtWire, Counter::PacketsOut].map(|it| tally.get(it)), [1, 1]);
    Ok(())
}

/// virtio's driver adds queues as the program is attached. A veth does not, so another program holds the node up meanwhile.
#[test]
fn queues_that_come_with_the_program_are_read() -> Result<()> {
    const FLOWS: u16 = 64;
    let mut rig = Rig::with(2, |namespace, config| {
        let set_queues =
            |count| namespace.run(command("ethtool").args(["--set-channels", "node", "rx", count]));
        set_queues("1")?;
        let obstacle = namespace.enter(|| {
            let station = Station { mac: INTRUDER, address: INSIDE, ipv6_address: None };
            let (mut program, _) = Program::load(&[station], 1)?;
            Ok(program.attach(&Interface::find("node")?, Mode::Generic).map(|()| program)?)
        })?;
        thread::scope(|scope| {
            let binding = scope.spawn(|| bind(namespace, config));
            wait::until("the node to have looked at its interface, and given that its address", || {
                let addresses = namespace.run(command("bridge").args(["fdb", "show", "dev", "node"]))?;
                ensure!(addresses.contains("02:6b:"), "it has {addresses}");
                Ok(())
            })?;
            set_queues("2")?;
            drop(obstacle);
            binding.join().expect("it does not panic")
        })
    })?;
    let header = ethernet::header(mac_for(INSIDE), INTRUDER, ethernet::IPV4);
    for flow in 0..FLOWS {
        let packet = udp_packet(subscriber(1, 1000 + flow), server(1, 1000), &[0; 32])?;
        rig.router.send(&[&header[..], &packet].concat())?;
    }
    let (mut inbox, mut clock, mut read) = (Inbox::default(), ArrivalClock::default(), 0);
    let mut ingress = rig.ingress();
    wait::until("every flow's frame to be read", || {
        rig.port.inlet.receive_timed(&mut inbox, &mut clock, true);
        read += rig.port.inlet.packets(&mut inbox, &mut ingress, drop).len();
        ensure!(read == usize::from(FLOWS), "{read} have been");
        Ok(())
    })
}

type Bound = (Vec<Port>, NeighbourSockets);

fn bind(namespace: &Namespace, config: &Config) -> Result<Bound> {
    namespace.enter(|| wire::bind(&config.wire_settings()))
}

/// One worker's port on one end of a veth, and a router's packet socket on the other.
struct Rig {
    config: Config,
    port: Port,
    router: Tap,
    namespace: Namespace,
    _programs: NeighbourSockets,
    _teardown: Teardown,
    _turn: Turn,
}

impl Rig {
    fn new() -> Result<Self> {
        Self::with(1, bind)
    }

    fn with(queues: usize, bind: impl FnOnce(&Namespace, &Config) -> Result<Bound>) -> Result<Self> {
        let (_turn, site) = (Turn::take()?, Site::named(&unique_name())?);
        let (_teardown, namespace) = (site.claim()?, site.add_namespace("node")?);
        let shape = format!("numtxqueues {queues} numrxqueues {queues}");
        namespace.ip(&format!(
            "link add name node {shape} type veth peer name router {shape}
             link set dev node up
             link set dev router up"
        ))?;
        let lines =
            EXAMPLE.lines().filter(|line| !line.starts_with("listen =") && !line.starts_with("tunnel ="));
        let lines = lines.map(|line| if line.starts_with("vni =") { "interface = \"node\"" } else { line });
        let config = Config::parse(&lines.collect::<Vec<_>>().join("\n"), |_| Ok("0".repeat(64).parse()?))?;
        let (mut ports, _programs) = bind(&namespace, &config)?;
        let router = namespace
            .enter(|| Ok(Tap::open(&Interface::find("router")?, &[], &[Instruction::Choose(200)])?))?;
        Ok(Self { config, port: ports.remove(0), router, namespace, _programs, _teardown, _turn })
    }

    fn ingress(&self) -> Ingress {
        let mut ingress = Ingress::new(&self.config.wire);
        ingress.set_next_hops(
            &[NextHop { mac: Some(INTRUDER), up: true, discriminator: 1, lacks_bgp: false }; 2],
        );
        ingress
    }

    /// Returns once the node's interface has had these frames.
    fn send(&self, numbers: Range<usize>) -> Result<()> {
        let header = ethernet::header(mac_for(INSIDE), INTRUDER, ethernet::IPV4);
        for number in numbers.clone() {
            let packet = udp_packet(subscriber(1, 1000), server(1, 1000), &number.to_le_bytes())?;
            wait::until("room in the veth", || Ok(self.router.send(&[&header[..], &packet].concat())?))?;
        }
        wait::until("the frames to arrive", || {
            let link: serde_json::Value = serde_json::from_str(
                &self.namespace.run(command("ip").args(["-json", "-stats", "link", "show", "node"]))?,
            )?;
            let count = link[0]["stats64"]["rx"]["packets"].as_u64();
            ensure!(count >= Some(numbers.end as u64), "{count:?} have");
            Ok(())
        })
    }
}
