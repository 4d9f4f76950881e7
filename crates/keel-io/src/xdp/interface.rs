//! What the kernel knows of a network interface. It is asked by `ioctl`, since /sys may show another namespace.
#![allow(unsafe_code)]

use std::io;
use std::mem::zeroed;
use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;

use socket2::{Domain, Socket, Type};

use crate::sys::checked;

const ETHTOOL_GFLAGS: u32 = 0x25;
const ETHTOOL_SFLAGS: u32 = 0x26;
const ETHTOOL_GGRO: u32 = 0x2b;
const ETHTOOL_GFEATURES: u32 = 0x3a;
const ETHTOOL_GCHANNELS: u32 = 0x3c;
const ETH_FLAG_RXVLAN: u32 = 1 << 8;
const ETH_FLAG_LRO: u32 = 1 << 15;
const NETIF_F_HW_VLAN_CTAG_RX: u32 = 1 << 8;

/// `struct ethtool_channels`.
#[derive(Default)]
#[repr(C)]
struct Channels {
    command: u32,
    maxima: [u32; 4],
    receive: u32,
    send: u32,
    other: u32,
    combined: u32,
}

/// A network interface, as it was when it was found.
#[derive(Clone, Copy, Debug)]
pub struct Interface {
    pub(super) index: u32,
    /// The largest IP packet that it carries.
    pub mtu: usize,
    /// How many queues it receives on.
    pub receive_queues: usize,
    /// How many it sends on.
    pub send_queues: usize,
}

impl Interface {
    /// Looks in the calling thread's network namespace.
    pub fn find(name: &str) -> io::Result<Self> {
        let index = nix::net::if_::if_nametoindex(name)?;
        let (socket, mut request) = request_about(name)?;
        // SAFETY: the call writes within `request`, and if it succeeds it has set that field of the union.
        let mtu = unsafe {
            checked(libc::ioctl(socket.as_raw_fd(), libc::SIOCGIFMTU as _, &mut request))?;
            request.ifr_ifru.ifru_mtu as usize
        };
        let mut channels = Channels { command: ETHTOOL_GCHANNELS, ..Channels::default() };
        request.ifr_ifru.ifru_data = (&raw mut channels).cast();
        // SAFETY: the call writes only `channels`. A driver that cannot answer has one queue, and leaves the zeros.
        unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCETHTOOL as _, &mut request) };
        let queues = |own: u32| (own + channels.combined).max(1) as usize;
        Ok(Self { index, mtu, receive_queues: queues(channels.receive), send_queues: queues(channels.send) })
    }

    /// Whether the interface of this name merges TCP segments as it receives them, by GRO or LRO.
    pub fn merges_segments(name: &str) -> io::Result<bool> {
        Ok(ask(name, ETHTOOL_GGRO)? != 0 || ask(name, ETHTOOL_GFLAGS)? & ETH_FLAG_LRO != 0)
    }

    /// Whether it takes VLAN tags off frames as it receives them, and cannot be told not to.
    pub fn must_strip_tags(name: &str) -> io::Result<bool> {
        let [_, _, changeable, _, active, _] = ethtool(name, ETHTOOL_GFEATURES, 1)?;
        Ok(active & !changeable & NETIF_F_HW_VLAN_CTAG_RX != 0)
    }

    /// Has it leave tags in their frames, as `ethtool -K NAME rxvlan off` does.
    pub fn keep_tags(name: &str) -> io::Result<()> {
        let flags = ask(name, ETHTOOL_GFLAGS)?;
        if flags & ETH_FLAG_RXVLAN != 0 {
            ethtool(name, ETHTOOL_SFLAGS, flags & !ETH_FLAG_RXVLAN)?;
        }
        // A driver may tie it to another feature, and then turns it on again with no error.
        match ask(name, ETHTOOL_GFLAGS)? & ETH_FLAG_RXVLAN {
            0 => Ok(()),
            _ => Err(io::ErrorKind::Unsupported.into()),
        }
    }

    /// The name of the interface on which the kernel has `address`, if there is one.
    pub fn with_address(address: Ipv4Addr) -> io::Result<Option<String>> {
        Ok(crate::host_addresses()?.into_iter().find(|&(_, has)| has == address).map(|(name, _)| name))
    }
}

fn ask(name: &str, command: u32) -> io::Result<u32> {
    Ok(ethtool(name, command, 0)?[1])
}

/// Passes and returns a `struct ethtool_value`, or a `struct ethtool_gfeatures` with one block.
fn ethtool(name: &str, command: u32, argument: u32) -> io::Result<[u32; 6]> {
    let (socket, mut request) = request_about(name)?;
    let mut words = [command, argument, 0, 0, 0, 0];
    request.ifr_ifru.ifru_data = (&raw mut words).cast();
    // SAFETY: with this module's commands and arguments the call writes only `words`.
    checked(unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCETHTOOL as _, &mut request) }).map(|_| words)
}

fn request_about(name: &str) -> io::Result<(Socket, libc::ifreq)> {
    // SAFETY: zeros are valid for this plain C structure.
    let mut request: libc::ifreq = unsafe { zeroed() };
    request.ifr_name.iter_mut().zip(name.bytes()).for_each(|(to, byte)| *to = byte as libc::c_char);
    Ok((Socket::new(Domain::IPV4, Type::DGRAM, None)?, request))
}
