//! The generator on real sockets: one thread for each lane, and one that plays the routers' part in ARP and BFD.

mod demand;
mod router;
mod routes;
mod runner;
mod trains;

use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use keel_io::{Instruction, Socket};

pub use self::demand::Demand;
pub use self::routes::Routes;
use self::runner::Runner;
use crate::{Nanos, Place, Record, Scenario, Side};

/// Large, so that a hiccup of the generator is not taken for loss in the middlebox.
const SOCKET_BUFFER: usize = 256 << 20;
/// Sightings on their way from one lane to another.
const QUEUE: usize = 1 << 16;
/// The VXLAN and Ethernet headers.
const FRAMING: usize = 22;
const FIRST_SOURCE_PORT: u16 = 15_000;

/// Says which shard a packet's subscriber or external address belongs to.
pub type ShardOf = Arc<dyn Fn(Side, Ipv4Addr) -> Option<usize> + Send + Sync>;

/// One side's VXLAN network.
#[derive(Clone, Debug)]
pub struct Network {
    /// Its identifier.
    pub vni: u32,
    /// The router's own address on it.
    pub address: Ipv4Addr,
    /// The addresses that it routes to, by node. ARP finds out at which tunnel each is.
    pub next_hops: Vec<Ipv4Addr>,
}

/// How the generator reaches the middlebox.
#[derive(Clone)]
pub struct Setup {
    /// The routers' end of the tunnels. The two share it.
    pub tunnel: SocketAddrV4,
    /// The other ends, by node.
    pub nodes: Vec<SocketAddrV4>,
    /// The inside network, then the outside one.
    pub networks: [Network; 2],
    /// BFD's interval and multiplier. Without it, a next hop is used as soon as ARP has found it.
    pub bfd: Option<(Duration, u8)>,
    /// For a route to each shard. Without it, flows are hashed over the next hops.
    pub direct: Option<ShardOf>,
    /// Which of the generator's machines this is, and how many there are.
    pub part: (usize, usize),
    /// Threads that generate.
    pub lanes: usize,
    /// One for each lane, which then never sleeps; or none.
    pub cpus: Vec<usize>,
    /// Flows are spread evenly over the remainders of their tunnel's source port by this number.
    pub spread: usize,
}

/// What the threads share.
struct Shared {
    /// When the warm-up began, or will.
    began: OnceLock<Instant>,
    stop: AtomicBool,
    lanes_drained: AtomicUsize,
    lanes_done: AtomicU64,
    routes: Routes,
    /// By lane.
    progress: Vec<[AtomicU64; 3]>,
    /// By node: packets that came from it.
    emitted: Vec<AtomicU64>,
}

impl Shared {
    fn now(&self) -> Nanos {
        self.began.get().map_or(0, |began| began.elapsed().as_nanos() as Nanos)
    }
}

/// A run's traffic so far. Packets are counted a second after they were due.
#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    /// Packets delivered.
    pub delivered: u64,
    /// Packets lost.
    pub lost: u64,
    /// Flows that are live now.
    pub live_flows: u64,
}

/// The generator on one machine. Dropping it stops it.
pub struct Generator {
    shared: Arc<Shared>,
    lanes: Vec<JoinHandle<Record>>,
}

impl Generator {
    /// Binds the sockets in the caller's network namespace, and returns once the lanes are ready. The routers
    /// run from now on; traffic waits for [`begin`](Self::begin).
    pub fn new(scenario: &Arc<Scenario>, setup: &Setup) -> Result<Self> {
        let Setup { lanes, part: (part, parts), .. } = *setup;
        let shared = Arc::new(Shared {
            began: OnceLock::new(),
            stop: AtomicBool::new(false),
            lanes_drained: AtomicUsize::new(0),
            lanes_done: AtomicU64::new(0),
            routes: Routes::default(),
            progress: (0..lanes).map(|_| Default::default()).collect(),
            emitted: setup.nodes.iter().map(|_| AtomicU64::new(0)).collect(),
        });
        let (inputs, control) = listen(setup)?;
        let mut generator = Self { shared: shared.clone(), lanes: Vec::new() };
        let (frames, stray_frames) = mpsc::sync_channel(1024);
        let router = router::Router::new(setup, control, stray_frames, shared.clone());
        std::thread::Builder::new().name("router".into()).spawn(move || router.run())?;

        let mut from_others: Vec<_> = (0..lanes).map(|_| Vec::new()).collect();
        let to_others: Vec<Vec<_>> = (0..lanes)
            .map(|_| from_others.iter_mut().map(|ends| runner::queue(QUEUE, ends)).collect())
            .collect();
        let (ready, all_ready) = mpsc::channel::<()>();
        for (lane, (input, (to_others, from_others))) in
            inputs.into_iter().zip(to_others.into_iter().zip(from_others)).enumerate()
        {
            let ends = runner::Ends {
                input,
                outputs: outputs(setup, lane)?,
                to_others,
                from_others,
                frames: frames.clone(),
            };
            let (scenario, setup, shared, ready) =
                (scenario.clone(), setup.clone(), shared.clone(), ready.clone());
            generator.lanes.push(std::thread::Builder::new().name(format!("lane-{lane}")).spawn(
                move || {
                    let runner =
                        Runner::new(scenario, &setup, Place { part, parts, lane, lanes }, ends, shared);
                    drop(ready);
                    runner.run()
                },
            )?);
        }
        drop(ready);
        let _ = all_ready.recv();
        Ok(generator)
    }

    /// Starts the warm-up at `when`.
    pub fn begin(&self, when: Instant) {
        self.shared.began.set(when).expect("a generator begins once");
    }

    /// The time since the warm-up began.
    pub fn now(&self) -> Nanos {
        self.shared.now()
    }

    /// The same, for another thread.
    pub fn clock(&self) -> impl Fn() -> Nanos + Clone + Send + Sync + use<> {
        let shared = self.shared.clone();
        move || shared.now()
    }

    /// The routers' tables.
    pub fn routes(&self) -> &Routes {
        &self.shared.routes
    }

    /// Tells `direct` steering which node owns a shard.
    pub fn owner_setter(&self) -> impl Fn(usize, usize) + Clone + Send + Sync + use<> {
        let shared = self.shared.clone();
        move |shard, node| shared.routes.set_owner(shared.now(), shard, node)
    }

    /// How it is going.
    pub fn progress(&self) -> Progress {
        let total = |at: usize| self.shared.progress.iter().map(|lane| lane[at].load(Relaxed)).sum();
        Progress { delivered: total(0), lost: total(1), live_flows: total(2) }
    }

    /// How many packets have come from each node.
    pub fn emitted(&self) -> Vec<u64> {
        self.shared.emitted.iter().map(|count| count.load(Relaxed)).collect()
    }

    /// Ends the run at once.
    pub fn stop(&self) {
        self.shared.stop.store(true, Relaxed);
    }

    /// Whether the load has stopped and left the middlebox's queues, so that it is time for the first listing.
    pub fn has_drained(&self) -> bool {
        self.shared.lanes_drained.load(Relaxed) == self.lanes.len() || self.is_done()
    }

    /// Whether every lane has finished its sweep.
    pub fn is_done(&self) -> bool {
        self.lanes.iter().all(JoinHandle::is_finished)
    }

    /// Waits for the lanes, and returns what they saw. The routers keep running.
    pub fn take_record(&mut self) -> Record {
        let mut record = Record { changes: self.shared.routes.changes(), ..Record::default() };
        self.lanes.drain(..).for_each(|lane| record.merge(lane.join().expect("a lane does not panic")));
        record
    }
}

impl Drop for Generator {
    fn drop(&mut self) {
        self.stop();
    }
}

/// Binds a socket for each lane and one for the routers. All of one node's packets go to one lane, so that they
/// are seen in the order they were sent.
fn listen(setup: &Setup) -> Result<(Vec<Socket>, Socket)> {
    let bind = || {
        Socket::bind_shared(setup.tunnel, SOCKET_BUFFER)
            .with_context(|| format!("the generator cannot listen on {}", setup.tunnel))
    };
    let (inputs, control) = ((0..setup.lanes).map(|_| bind()).collect::<Result<_>>()?, bind()?);
    let program = [
        Instruction::Short(FRAMING as u32 - 2),
        Instruction::SkipIfEqual(keel_packet::ethernet::ARP.into(), 6),
        Instruction::Word(FRAMING as u32 + 16),
        Instruction::SkipIfEqual(setup.networks[0].address.into(), 4),
        Instruction::SkipIfEqual(setup.networks[1].address.into(), 3),
        Instruction::SourceAddress,
        Instruction::Modulo(setup.lanes as u32),
        Instruction::ChooseLoaded,
        Instruction::Choose(setup.lanes as u32),
    ];
    keel_io::steer(&control, &program)?;
    Ok((inputs, control))
}

/// As few as will do, since a train has one source port.
fn sockets_for_each_lane(lanes: usize, spread: usize) -> usize {
    (1..).find(|each| (each * lanes).is_multiple_of(spread)).expect("`spread` itself will do")
}

fn outputs(setup: &Setup, lane: usize) -> Result<Vec<Socket>> {
    let each = sockets_for_each_lane(setup.lanes, setup.spread);
    let bind = |at: usize| {
        let address = SocketAddrV4::new(*setup.tunnel.ip(), FIRST_SOURCE_PORT + (lane * each + at) as u16);
        Socket::bind(address, SOCKET_BUFFER)
            .with_context(|| format!("the generator cannot send from {address}"))
    };
    (0..each).map(bind).collect()
}

fn framing(network: &Network, to: keel_packet::Mac, ether_type: u16) -> [u8; FRAMING] {
    let mut bytes = [0; FRAMING];
    bytes[..8].copy_from_slice(&keel_packet::vxlan::header(network.vni));
    bytes[8..].copy_from_slice(&keel_packet::ethernet::header(to, router::mac(network), ether_type));
    bytes
}
