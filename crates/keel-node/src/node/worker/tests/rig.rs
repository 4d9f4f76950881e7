//! Workers' sockets on the loopback interface, with no thread behind them.

use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use etherparse::PacketBuilder;
use keel_cluster::{Command, Registration};
use keel_io::{ArrivalClock, Bell, Socket, wait_readable};
use keel_packet::ethernet;
use keel_state::testing::{first_entry, member};
use keel_state::{Engine, Member, ShardId, Tally};
use keel_worker::Worker;
use nix::sched::{sched_getaffinity, sched_getcpu, sched_setaffinity};
use nix::unistd::Pid;
use prometheus::{Histogram, HistogramOpts};

use super::super::sockets::{Inbox, Sockets};
use crate::config::{AnyFunction, Config};
use crate::node::worker::Siblings;
use crate::testing::{Counting, table};
use crate::wire::link::{Bound, Link};
use crate::wire::{self, Egress, Ingress, NeighbourSockets, NextHop, Port, framing, mac_for};

const EXAMPLE: &str = include_str!("../../../../../../examples/keel.toml");
pub const SHARDS: u16 = 3;
/// `cluster.hold_ms`, by default.
pub const HOLD: Duration = Duration::from_millis(200);
/// How many packets can be on their way from one worker to another in their buffers.
pub const PASSED_FRAMES: usize = 300;
/// For what must come, however busy the machine.
pub const PATIENCE: Duration = Duration::from_secs(30);

/// What one worker has.
pub struct End {
    pub io: Sockets,
    pub inbox: Inbox,
}

pub struct Node {
    pub member: Member,
    pub config: Config,
    pub workers: Vec<End>,
    /// The router of both its sides.
    pub router: UdpSocket,
    _neighbours: NeighbourSockets,
}

/// Two nodes that have met, with so many workers each.
pub fn pair(workers: usize) -> [Node; 2] {
    pair_with(workers, "")
}

/// The same, with further `settings` under `[node]`.
pub fn pair_with(workers: usize, settings: &str) -> [Node; 2] {
    let mut nodes = [0, 1].map(|number| Node::new(member(number), workers, settings));
    let registrations = nodes.each_ref().map(|node| Registration {
        keys: node.config.key.fingerprints(),
        ..Registration::new(node.member, "node", node.config.address(), workers)
    });
    for (node, other) in nodes.iter_mut().zip(registrations.iter().rev()) {
        node.workers.iter_mut().for_each(|end| end.io.link.meet(other));
    }
    wait_for_timestamps();
    nodes
}

impl Node {
    fn new(member: Member, workers: usize, settings: &str) -> Self {
        let address = free_address();
        let router = UdpSocket::bind((address, 0)).unwrap();
        let tunnel = router.local_addr().unwrap().to_string();
        let text = EXAMPLE
            .replace("address = \"192.0.2.10\"", &format!("address = \"{address}\""))
            .replace("198.51.100.10:", &format!("{address}:"))
            .replace("198.51.100.1:4789", &tunnel)
            .replace("198.51.100.2:4789", &tunnel)
            .replace("# workers = 1", &format!("workers = {workers}\n{settings}"))
            .replace("# shards = 48", &format!("shards = {SHARDS}"));
        let config = Config::parse::<AnyFunction>(&text, |_| Ok("0".repeat(64).parse()?)).unwrap();
        assert_eq!(config.engine_settings(0).hold, HOLD);
        let settings = config.wire_settings();
        let (ports, _neighbours) = wire::bind(&settings).unwrap();
        let siblings =
            Siblings::join((0..workers).map(|_| Arc::new(Bell::new().unwrap())).collect(), PASSED_FRAMES);
        let end = |(number, (Port { inlet, outlet }, siblings))| {
            let mut io = Sockets {
                me: member,
                workers: keel_state::ShardWorkers::new(config.cluster.shards.into()),
                link: Link::new(Bound::socket(&settings, Some(number)).unwrap(), &settings, member),
                siblings,
                ingress: Ingress::new(&config.wire),
                egress: Egress::new(&config.wire, outlet),
                tell_control_thread: Box::new(|_| true),
                progress: Arc::default(),
                extension: Arc::new(()),
                commit_latency: Histogram::with_opts(HistogramOpts::new("unused", "unused")).unwrap().local(),
                tally: Tally::default(),
                link_frames: Default::default(),
                discarded: 0,
            };
            io.egress.set_next_hops(
                &[NextHop { mac: Some([2; 6]), up: true, discriminator: 1, lacks_bgp: false }; 2],
            );
            io.siblings.set_deadline(crate::now() + 10 * PATIENCE);
            End { io, inbox: Inbox::new(inlet) }
        };
        let workers = ports.into_iter().zip(siblings).enumerate().map(end).collect();
        Self { member, config, workers, router, _neighbours }
    }

    /// Has the inside router send it a packet.
    pub fn route(&self, packet: &[u8]) {
        let inside = &self.config.wire.inside;
        let frame = [&framing(inside, mac_for(inside.address), ethernet::IPV4), packet].concat();
        deliver(|| self.router.send_to(&frame, self.config.wire.listen.unwrap()).unwrap());
    }

    /// The round of its first worker, in a cluster where node 0 owns every shard and node 1 backs it up.
    pub fn round(&self) -> Worker<Counting> {
        let engine = Engine::new(self.member, self.config.engine_settings(0), Counting, table);
        let mut worker = Worker::new(engine, self.config.control_settings().probe_interval(), crate::now());
        for shard in (0..SHARDS).map(ShardId) {
            worker.obey(crate::now(), Command::Adopt(shard, first_entry(&[0, 1])));
        }
        worker
    }
}

impl End {
    pub fn run(&mut self, round: &mut Worker<Counting>) {
        round.receive(&mut self.io, &mut self.inbox);
        round.flush(&mut self.io);
    }
}

/// A subscriber's packet, which ends with `payload`.
pub fn packet(payload: &[u8]) -> Vec<u8> {
    let mut packet = Vec::new();
    PacketBuilder::ipv4([100, 64, 0, 1], [198, 19, 0, 1], 64)
        .udp(1000, 1000)
        .write(&mut packet, payload)
        .unwrap();
    packet
}

/// Returns once what `send` sends on loopback is in its socket, or counted as dropped there.
///
/// A send usually sees to that, but a CPU that is busy with other packets leaves it in its queue for up to tens of milliseconds, and
/// a send from another CPU then overtakes it. Each CPU's queue is in order, so this waits for a datagram that follows on the same one.
pub fn deliver<T>(send: impl FnOnce() -> T) {
    thread_local!(static LAST: UdpSocket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap());
    let this_thread = Pid::from_raw(0);
    let cpus = sched_getaffinity(this_thread).unwrap();
    keel_io::pin(sched_getcpu().unwrap()).unwrap();
    send();
    LAST.with(|last| {
        last.send_to(b"?", last.local_addr().unwrap()).unwrap();
        sched_setaffinity(this_thread, &cpus).unwrap();
        expect_input(last);
        last.recv(&mut [0]).unwrap();
    });
}

/// Waits for a socket to have input.
pub fn expect_input(socket: &impl AsFd) {
    assert_eq!(wait_readable([socket.as_fd()], PATIENCE), [true], "nothing came");
}

/// A loopback address that no other test has, in this process or in another.
fn free_address() -> Ipv4Addr {
    static NEXT: AtomicU32 = AtomicU32::new(1);
    let own = (std::process::id() % 0xfffe + 1) << 8 | NEXT.fetch_add(1, Ordering::Relaxed);
    Ipv4Addr::from_bits(127 << 24 | own)
}

/// The kernel takes a moment to begin stamping, after the machine's first socket has asked it to.
fn wait_for_timestamps() {
    let socket =
        Socket::bind(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 0), 1 << 16).unwrap().with_timestamps().unwrap();
    let (mut clock, mut inbox) = (ArrivalClock::default(), keel_io::Inbox::default());
    let is_stamped = |_| {
        socket.send(socket.address().unwrap(), b"?", 1).unwrap();
        let sent_by = keel_io::uptime();
        std::thread::sleep(Duration::from_millis(5));
        clock.receive(&mut inbox, |inbox| socket.receive(inbox)).0 <= sent_by
    };
    assert!((0..1000).any(is_stamped), "input is dated when it is read");
}
