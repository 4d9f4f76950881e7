//! A host with a real TCP stack, smoltcp's, whose wire is two queues.

use std::collections::VecDeque;
use std::net::Ipv4Addr;

use smoltcp::iface::{Config, Context, Interface, SocketSet};
use smoltcp::phy::{self, Device, DeviceCapabilities, Medium};
use smoltcp::socket::{AnySocket, tcp};
use smoltcp::time::Instant;
use smoltcp::wire::{HardwareAddress, IpCidr};

const WINDOW: usize = 4096;

pub struct Host {
    pub address: Ipv4Addr,
    pub wire: Wire,
    interface: Interface,
    sockets: SocketSet<'static>,
}

impl Host {
    pub fn new(address: Ipv4Addr) -> Self {
        let mut wire = Wire::default();
        let mut interface = Interface::new(Config::new(HardwareAddress::Ip), &mut wire, Instant::ZERO);
        // With no prefix, everything is on the link.
        interface.update_ip_addrs(|addresses| addresses.push(IpCidr::new(address.into(), 0)).unwrap());
        Self { address, wire, interface, sockets: SocketSet::new(Vec::new()) }
    }

    /// Adds a socket, which `open` has listen or connect.
    pub fn add_socket(&mut self, open: impl FnOnce(&mut tcp::Socket, &mut Context)) {
        let buffer = || tcp::SocketBuffer::new(vec![0; WINDOW]);
        let mut socket = tcp::Socket::new(buffer(), buffer());
        open(&mut socket, self.interface.context());
        self.sockets.add(socket);
    }

    pub fn sockets(&mut self) -> impl Iterator<Item = &mut tcp::Socket<'static>> {
        self.sockets.iter_mut().filter_map(|(_, socket)| tcp::Socket::downcast_mut(socket))
    }

    pub fn poll(&mut self, millis: i64) {
        self.interface.poll(Instant::from_millis(millis), &mut self.wire, &mut self.sockets);
    }
}

#[derive(Default)]
pub struct Wire {
    pub arrived: VecDeque<Vec<u8>>,
    pub sent: Vec<Vec<u8>>,
}

pub struct Arrival(Vec<u8>);
pub struct Departure<'a>(&'a mut Vec<Vec<u8>>);

impl Device for Wire {
    type RxToken<'a> = Arrival;
    type TxToken<'a> = Departure<'a>;

    fn receive(&mut self, _: Instant) -> Option<(Arrival, Departure<'_>)> {
        Some((Arrival(self.arrived.pop_front()?), Departure(&mut self.sent)))
    }

    fn transmit(&mut self, _: Instant) -> Option<Departure<'_>> {
        Some(Departure(&mut self.sent))
    }

    /// By default the stack verifies every checksum.
    fn capabilities(&self) -> DeviceCapabilities {
        let mut capabilities = DeviceCapabilities::default();
        (capabilities.medium, capabilities.max_transmission_unit) = (Medium::Ip, 1280);
        capabilities
    }
}

impl phy::RxToken for Arrival {
    fn consume<R, F: FnOnce(&[u8]) -> R>(self, read: F) -> R {
        read(&self.0)
    }
}

impl phy::TxToken for Departure<'_> {
    fn consume<R, F: FnOnce(&mut [u8]) -> R>(self, len: usize, write: F) -> R {
        write(self.0.push_mut(vec![0; len]))
    }
}
