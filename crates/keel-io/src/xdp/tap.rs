//! A packet socket, for the few frames that must not queue behind the many.
#![allow(unsafe_code)]

use std::io::{self, Read};
use std::mem::zeroed;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use socket2::{Domain, Socket, Type};

use super::{Interface, Station};
use crate::Instruction;
use crate::drops::{DropCounter, SocketKind};
use crate::steering::attach;
use crate::sys::{checked, set};

/// Hears some of the frames that an interface gives to the kernel, and sends frames of its own.
pub struct Tap(Socket);

impl Tap {
    /// It hears the frames for which `filter` does not choose 0. While it is open, the card accepts frames for
    /// `stations` as well as its own.
    pub fn open(interface: &Interface, stations: &[Station], filter: &[Instruction]) -> io::Result<Self> {
        // With no protocol it hears nothing until it is bound, and by then it has its filter.
        let tap = Self(Socket::new(Domain::PACKET, Type::RAW.nonblocking(), None)?);
        tap.set_filter(filter)?;
        set(&tap.0, libc::SOL_PACKET, libc::PACKET_IGNORE_OUTGOING, &1)?;
        tap.bind(interface, stations).map(|()| tap)
    }

    /// Whether its interface has been deleted. It keeps its filter, and can be [bound](Self::bind) again.
    pub fn has_lost_interface(&self) -> bool {
        // SAFETY: zeros are valid for this plain C structure, and the call writes no more than `len` bytes of it.
        unsafe {
            let (mut address, mut len) =
                (zeroed::<libc::sockaddr_ll>(), size_of::<libc::sockaddr_ll>() as u32);
            libc::getsockname(self.0.as_raw_fd(), (&raw mut address).cast(), &mut len);
            address.sll_ifindex < 0
        }
    }

    /// Puts it on an interface.
    pub fn bind(&self, interface: &Interface, stations: &[Station]) -> io::Result<()> {
        for &Station { mac: [a, b, c, d, e, f], .. } in stations {
            self.join(interface, libc::PACKET_MR_UNICAST, [a, b, c, d, e, f, 0, 0])?;
        }
        // SAFETY: zeros are valid for this plain C structure.
        let mut address: libc::sockaddr_ll = unsafe { zeroed() };
        (address.sll_family, address.sll_ifindex) = (libc::AF_PACKET as u16, interface.index as i32);
        address.sll_protocol = (libc::ETH_P_ALL as u16).to_be();
        // SAFETY: the call only reads `address`, which is as long as it is told.
        checked(unsafe {
            libc::bind(self.0.as_raw_fd(), (&raw const address).cast(), size_of_val(&address) as u32)
        })
        .map(drop)
    }

    /// While it is open, the card accepts all frames, and so those of VLANs that the kernel has no interface for.
    pub fn make_promiscuous(&self, interface: &Interface) -> io::Result<()> {
        self.join(interface, libc::PACKET_MR_PROMISC, [0; 8])
    }

    fn join(&self, interface: &Interface, kind: libc::c_int, mr_address: [u8; 8]) -> io::Result<()> {
        let membership = libc::packet_mreq {
            mr_ifindex: interface.index as i32,
            mr_type: kind as u16,
            mr_alen: 6,
            mr_address,
        };
        set(&self.0, libc::SOL_PACKET, libc::PACKET_ADD_MEMBERSHIP, &membership)
    }

    /// Narrows a filter to the frames of one VLAN, or to untagged ones. A tap hears a frame without its tag.
    pub fn in_vlan(vlan: Option<u16>, filter: &[Instruction]) -> Vec<Instruction> {
        let about_frame = |what| Instruction::Word((libc::SKF_AD_OFF + what) as u32);
        let check = [
            about_frame(libc::SKF_AD_VLAN_TAG_PRESENT),
            Instruction::SkipIfEqual(0, 2),
            about_frame(libc::SKF_AD_VLAN_TAG),
            Instruction::Modulo(1 << 12),
            Instruction::SkipIfEqual(vlan.unwrap_or(0).into(), 1),
            Instruction::Choose(0),
        ];
        [&check, filter].concat()
    }

    /// Replaces its filter.
    pub fn set_filter(&self, filter: &[Instruction]) -> io::Result<()> {
        attach(self.as_fd(), libc::SO_ATTACH_FILTER, filter)
    }

    /// As much of the next frame as fits in `buffer`, if one is waiting.
    pub fn receive<'a>(&self, buffer: &'a mut [u8]) -> Option<&'a [u8]> {
        (&self.0).read(buffer).ok().map(|len| &buffer[..len])
    }

    /// Counts the frames that passed its filter and found its buffer full. Make only one for each tap.
    pub fn drop_counter(&self) -> io::Result<DropCounter> {
        DropCounter::new(self, SocketKind::Packet)
    }

    /// Sends one frame.
    pub fn send(&self, frame: &[u8]) -> io::Result<()> {
        self.0.send(frame).map(drop)
    }
}

impl AsFd for Tap {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
