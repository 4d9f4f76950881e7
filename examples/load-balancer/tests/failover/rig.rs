//! Clients, three balancers and three backends that echo, on simulated time. Every hop takes a millisecond.
//!
//! The rig stands in for the routers, which spread packets over the nodes, and for whoever writes the map.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use keel_node::simple::Function;
use keel_packet::{Headers, ipv4};
use keel_state::testing::{Network, first_entry, next_entry};
use keel_state::{Cause, Entry, HashKey, Settings, ShardId, Side, Store};
use load_balancer::{Balancer, Load};
use smoltcp::socket::tcp::{Socket, State};

use crate::host::Host;

const SERVICE: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(203, 0, 113, 1), 80);
const BACKEND_PORT: u16 = 8080;
const NODES: usize = 3;
/// Each shard's owner and backup once node 0 has died.
const AFTER_FAILOVER: [[usize; 2]; NODES] = [[1, 2], [1, 2], [2, 1]];
const CHECK_EVERY_MS: i64 = 40;
/// For a check's SYN, its answer and its RST.
const CHECK_TAKES_MS: usize = 15;
const BACKLOG: usize = 16;
const REQUEST_BYTES: usize = 64 << 10;
/// Far longer than any retransmission takes.
const PATIENCE_MS: usize = 30_000;

pub struct Client {
    host: Host,
    request: Vec<u8>,
    sent: usize,
    echo: Vec<u8>,
}

impl Client {
    pub fn socket(&mut self) -> &mut Socket<'static> {
        self.host.sockets().next().unwrap()
    }

    /// Whether every byte that it was to send has come back, in order.
    pub fn has_its_echo(&self) -> bool {
        self.echo == self.request
    }

    fn talk(&mut self) {
        let socket = self.host.sockets().next().unwrap();
        self.sent += socket.send_slice(&self.request[self.sent..]).unwrap_or(0);
        _ = socket.recv(|bytes| (bytes.len(), self.echo.extend_from_slice(bytes)));
    }
}

fn echo(socket: &mut Socket) {
    if socket.can_recv() {
        let mut bytes = vec![0; socket.send_capacity() - socket.send_queue()];
        let len = socket.recv_slice(&mut bytes).unwrap();
        socket.send_slice(&bytes[..len]).unwrap();
    } else if socket.state() == State::CloseWait {
        socket.close();
    }
}

pub struct Rig {
    pub network: Network<Balancer>,
    pub clients: Vec<Client>,
    backends: Vec<Host>,
    shards: u16,
    /// The nodes that the routers believe to be alive.
    next_hops: Vec<usize>,
    routed: usize,
    chosen: BTreeMap<SocketAddrV4, SocketAddrV4>,
    millis: i64,
}

impl Rig {
    /// Shard `n` is owned by node `n`, and backed up by the next.
    pub fn new(shards: u16) -> Self {
        let addresses = [1, 2, 3].map(|n| SocketAddrV4::new(Ipv4Addr::new(10, 0, 0, n), BACKEND_PORT));
        let balancer = || {
            let settings = load_balancer::Settings {
                service: SERVICE,
                backends: addresses.into(),
                // By the real clock, so that no finding goes out of date. The rig says when to check.
                check_interval_ms: 600_000,
                check_failures: 3,
            };
            Balancer::new(&settings, shards.try_into().unwrap()).unwrap()
        };
        let store = || Store::new(64, HashKey([1, 2]), Load::default());
        let backend = |address: SocketAddrV4| {
            let mut host = Host::new(*address.ip());
            (0..BACKLOG).for_each(|_| host.add_socket(|socket, _| socket.listen(BACKEND_PORT).unwrap()));
            host
        };
        let mut rig = Self {
            network: Network::new(NODES, Settings::new(shards.into()), balancer, store),
            clients: Vec::new(),
            backends: addresses.map(backend).into(),
            shards,
            next_hops: (0..NODES).collect(),
            routed: 0,
            chosen: BTreeMap::new(),
            millis: 0,
        };
        rig.publish(|_, first| first);
        rig.network.finish_work();
        rig.run(CHECK_TAKES_MS);
        rig
    }

    /// Adds a client, which sends a request of its own and leaves its connection open.
    pub fn connect(&mut self) {
        let number = self.clients.len();
        let mut host = Host::new(Ipv4Addr::new(198, 51, 100, 1 + number as u8));
        host.add_socket(|socket, context| socket.connect(context, SERVICE, 40_000).unwrap());
        let request = (0..REQUEST_BYTES).map(|at| ((at + number) % 251) as u8).collect();
        self.clients.push(Client { host, request, sent: 0, echo: Vec::new() });
    }

    /// Kills node 0, with all that it holds or has sent, and lets 50 ms pass before anyone notices. Returns how
    /// many messages to or from it were on their way.
    pub fn kill(&mut self) -> usize {
        let before = self.network.in_flight.len();
        self.network.down.push(0);
        self.network.in_flight.retain(|message| message.from != 0 && message.to != 0);
        let lost = before - self.network.in_flight.len();
        self.run(50);
        self.next_hops.retain(|&node| node != 0);
        lost
    }

    /// The survivors keep the copies that they have, and each fills the other.
    pub fn take_over(&mut self) {
        self.publish(|shard, first| next_entry(&first, &AFTER_FAILOVER[shard]));
    }

    /// The same, except that the dead node's shard starts empty, as it would with no replication.
    pub fn take_over_without_state(&mut self) {
        self.publish(|shard, first| match (shard, next_entry(&first, &AFTER_FAILOVER[shard])) {
            (0, next) => Entry { cause: Cause::Afresh, losses: 1, past: Vec::new(), ..next },
            (_, next) => next,
        });
    }

    /// How many connections each backend's own stack has established.
    pub fn load(&mut self) -> Vec<usize> {
        let count = |host: &mut Host| host.sockets().filter(|it| it.state() == State::Established).count();
        self.backends.iter_mut().map(count).collect()
    }

    pub fn run(&mut self, millis: usize) {
        (0..millis).for_each(|_| self.step());
    }

    /// Runs until `done` holds for every client, and returns those for which it never did.
    pub fn stragglers(&mut self, done: impl Fn(&mut Client) -> bool) -> Vec<usize> {
        for _ in 0..PATIENCE_MS {
            if self.clients.iter_mut().all(&done) {
                break;
            }
            self.step();
        }
        (0..self.clients.len()).filter(|&client| !done(&mut self.clients[client])).collect()
    }

    /// `entry` makes a shard's entry from its number and its first entry.
    fn publish(&mut self, entry: impl Fn(usize, Entry) -> Entry) {
        for shard in (0..self.shards).map(ShardId) {
            let entry = entry(shard.index(), first_entry(&[shard.index(), (shard.index() + 1) % NODES]));
            (0..NODES).for_each(|node| self.network.adopt(node, shard, &entry));
        }
    }

    /// Each node that owns a shard checks them by way of one.
    fn check_backends(&mut self) {
        let Network { engines, down, now, .. } = &mut self.network;
        for (_, engine) in engines.iter_mut().enumerate().filter(|(node, _)| !down.contains(node)) {
            (0..self.shards).find_map(|shard| engine.transact(*now, ShardId(shard), Balancer::tick));
        }
    }

    fn step(&mut self) {
        if self.millis % CHECK_EVERY_MS == 0 {
            self.check_backends();
        }
        self.millis += 1;
        self.network.advance(Duration::from_millis(1));
        std::mem::take(&mut self.network.in_flight).iter().for_each(|message| self.network.deliver(message));
        for (_, side, packet) in std::mem::take(&mut self.network.emitted) {
            let Headers { source, destination, .. } = Headers::parse(&packet).unwrap();
            if side == Side::Inside && source.ip() != SERVICE.ip() {
                let first = *self.chosen.entry(source).or_insert(destination);
                assert_eq!(destination, first, "packets from {source} went to two backends");
            }
            let mut hosts = self.clients.iter_mut().map(|client| &mut client.host).chain(&mut self.backends);
            let host = hosts.find(|host| ipv4::destination(&packet) == Some(host.address)).unwrap();
            host.wire.arrived.push_back(packet);
        }
        self.clients.iter_mut().for_each(Client::talk);
        self.backends.iter_mut().flat_map(Host::sockets).for_each(echo);
        let clients = self.clients.iter_mut().map(|client| (Side::Outside, &mut client.host));
        for (side, host) in clients.chain(self.backends.iter_mut().map(|host| (Side::Inside, host))) {
            host.poll(self.millis);
            for packet in host.wire.sent.drain(..) {
                self.routed += 1;
                self.network.inject(self.next_hops[self.routed % self.next_hops.len()], side, &packet);
            }
        }
    }
}
