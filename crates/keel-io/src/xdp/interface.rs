//! What the kernel knows of a network interface. It is asked by `ioctl`, since /sys may show another namespace.
#![allow(unsafe_code)]

use std::io;
use std::mem::zeroed;
use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;

use socket2::{Domain, Socket, Type};

use crate::sys::checked;

const ETHTOOL_GRINGPARAM: u32 = 0x10;
const ETHTOOL_GSTRINGS: u32 = 0x1b;
const ETHTOOL_GFLAGS: u32 = 0x25;
const ETHTOOL_GGRO: u32 = 0x2b;
const ETHTOOL_GFEATURES: u32 = 0x3a;
const ETHTOOL_SFEATURES: u32 = 0x3b;
const ETHTOOL_GCHANNELS: u32 = 0x3c;
const ETH_SS_FEATURES: u32 = 4;
const ETH_GSTRING_LEN: usize = 32;
const NAMES_OF_BLOCK: usize = 32 * ETH_GSTRING_LEN;
const ETH_FLAG_LRO: u32 = 1 << 15;
/// They take the tags of 802.1Q and of 802.1ad off.
const TAG_OFFLOADS: [&[u8]; 2] = [b"rx-vlan-hw-parse\0", b"rx-vlan-stag-hw-parse\0"];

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
    /// The kernel's number for it.
    pub index: u32,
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
        Ok(ask(name, ETHTOOL_GGRO)? != 0 || Self::has_lro(name)?)
    }

    /// Whether the card itself merges them.
    pub fn has_lro(name: &str) -> io::Result<bool> {
        Ok(ask(name, ETHTOOL_GFLAGS)? & ETH_FLAG_LRO != 0)
    }

    /// How long each of its receiving rings is, if its driver says.
    pub fn receive_slots(name: &str) -> Option<usize> {
        // In `struct ethtool_ringparam`, four maxima come before the four sizes.
        Some(ethtool(name, &[ETHTOOL_GRINGPARAM], 8).ok()?[5] as usize)
    }

    /// Whether it takes VLAN tags off frames as it receives them, and cannot be told not to.
    pub fn must_strip_tags(name: &str) -> io::Result<bool> {
        Ok(tag_offloads(name)?.iter().any(Features::has_fixed_on))
    }

    /// Has it leave tags in their frames, as `ethtool -K NAME rxvlan off rx-vlan-stag-hw-parse off` does.
    pub fn keep_tags(name: &str) -> io::Result<()> {
        let are_off = |blocks: &[Features]| blocks.iter().all(|it| it.active == 0);
        let blocks = tag_offloads(name)?;
        if are_off(&blocks) {
            return Ok(());
        }
        let changes = blocks.iter().flat_map(|it| [it.active, 0]);
        ethtool(
            name,
            &Vec::from_iter([ETHTOOL_SFEATURES, blocks.len() as u32].into_iter().chain(changes)),
            0,
        )?;
        // A driver may tie one to another feature, and then turns it on again with no error.
        if are_off(&tag_offloads(name)?) { Ok(()) } else { Err(io::ErrorKind::Unsupported.into()) }
    }

    /// The name of the interface on which the kernel has `address`, if there is one.
    pub fn with_address(address: Ipv4Addr) -> io::Result<Option<String>> {
        Ok(crate::host_addresses()?.into_iter().find(|&(_, has)| has == address).map(|(name, _)| name))
    }
}

/// Some of an interface's features, 32 at a time.
struct Features {
    changeable: u32,
    active: u32,
}

impl Features {
    fn has_fixed_on(&self) -> bool {
        self.active & !self.changeable != 0
    }
}

fn tag_offloads(name: &str) -> io::Result<Vec<Features>> {
    let blocks = ask(name, ETHTOOL_GFEATURES)?;
    let names = ethtool(name, &[ETHTOOL_GSTRINGS, ETH_SS_FEATURES, 0], blocks as usize * NAMES_OF_BLOCK / 4)?;
    let names = Vec::from_iter(names[3..].iter().flat_map(|word| word.to_ne_bytes()));
    let states = ethtool(name, &[ETHTOOL_GFEATURES, blocks], 4 * blocks as usize)?;
    Ok(tag_offloads_among(&names, &states[2..]))
}

/// Only a feature's name is the same in every kernel. The `states` are each block's `struct ethtool_get_features_block`.
fn tag_offloads_among(names: &[u8], states: &[u32]) -> Vec<Features> {
    let of_block = |(names, state): (&[u8], &[u32])| {
        let is_sought = |name: &[u8]| TAG_OFFLOADS.iter().any(|it| name.starts_with(it));
        let mask =
            names.chunks(ETH_GSTRING_LEN).rfold(0, |mask, name| mask << 1 | u32::from(is_sought(name)));
        Features { changeable: state[0] & mask, active: state[2] & mask }
    };
    names.chunks(NAMES_OF_BLOCK).zip(states.chunks(4)).map(of_block).collect()
}

fn ask(name: &str, command: u32) -> io::Result<u32> {
    Ok(ethtool(name, &[command], 1)?[1])
}

/// Passes a structure that has this `head` and so many more words, and returns it.
fn ethtool(name: &str, head: &[u32], more: usize) -> io::Result<Vec<u32>> {
    let (socket, mut request) = request_about(name)?;
    let mut words = [head, &vec![0; more]].concat();
    request.ifr_ifru.ifru_data = words.as_mut_ptr().cast();
    // SAFETY: the call writes only `words`, in which each caller has left room for all of its command's answer.
    checked(unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCETHTOOL as _, &mut request) }).map(|_| words)
}

fn request_about(name: &str) -> io::Result<(Socket, libc::ifreq)> {
    // SAFETY: zeros are valid for this plain C structure.
    let mut request: libc::ifreq = unsafe { zeroed() };
    request.ifr_name.iter_mut().zip(name.bytes()).for_each(|(to, byte)| *to = byte as libc::c_char);
    Ok((Socket::new(Domain::IPV4, Type::DGRAM, None)?, request))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For a card whose 41st feature is this one. All its others are fixed on.
    fn must_strip_tags(name: &str, is_changeable: bool, is_on: bool) -> bool {
        let mut names = [0; 2 * NAMES_OF_BLOCK];
        names[40 * ETH_GSTRING_LEN..][..name.len()].copy_from_slice(name.as_bytes());
        let states = [[0, 0, !0, 0], [u32::from(is_changeable) << 8, 0, !(u32::from(!is_on) << 8), 0]];
        tag_offloads_among(&names, states.as_flattened()).iter().any(Features::has_fixed_on)
    }

    #[test]
    fn a_card_must_strip_tags_only_if_such_an_offload_is_fixed_on() {
        for name in ["rx-vlan-hw-parse", "rx-vlan-stag-hw-parse"] {
            assert!(must_strip_tags(name, false, true));
            assert!(!must_strip_tags(name, true, true) && !must_strip_tags(name, false, false));
        }
        assert!(!must_strip_tags("rx-vlan-filter", false, true));
    }
}
