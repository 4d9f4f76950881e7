//! Loads the XDP program, which is `program.c`.

use std::error::Error;
use std::io;
use std::net::{Ipv4Addr, Ipv6Addr};
use std::os::fd::AsFd;

use aya::maps::{HashMap, MapData, XskMap};
use aya::programs::xdp::XdpLinkId;
use aya::programs::{Xdp, XdpMode};
use aya::{Ebpf, EbpfLoader};

use super::{Interface, Receiver};

/// More than any card has.
const MOST_QUEUES: u32 = 4096;

/// A host on the interface's network that the kernel does not know of.
#[derive(Clone, Copy, Debug)]
pub struct Station {
    /// Its Ethernet address.
    pub mac: [u8; 6],
    /// Its IP address.
    pub address: Ipv4Addr,
    /// Its IPv6 address, if it has one.
    pub ipv6_address: Option<Ipv6Addr>,
}

impl Station {
    /// The program's `struct station`.
    fn bytes(&self) -> Vec<u8> {
        let ipv6_address = self.ipv6_address.unwrap_or(Ipv6Addr::UNSPECIFIED);
        [&self.address.octets()[..], &ipv6_address.octets(), &self.mac, &[0; 2]].concat()
    }
}

/// Where a program runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// In the kernel's common code, on any interface.
    Generic,
    /// In the driver, which is faster, and which zero copy needs.
    Native,
}

/// Takes from the kernel the frames that are sent *through* some stations: to the Ethernet address of one, but
/// neither ARP nor for its IP address. They may have a VLAN tag. It is attached until this is dropped or the process dies.
///
/// The kernel is slow to refuse a frame, so a flood would overflow the card's queue, and BFD would be lost with it. So
/// this also limits broadcasts, and drops or limits what is for a station's IP address and is not its BFD.
pub struct Program {
    sockets: XskMap<MapData>,
    link: Option<XdpLinkId>,
    loaded: Ebpf,
}

/// The BFD discriminators of a [`Program`]'s stations. At first there are none.
pub struct Sessions(HashMap<MapData, u32, u8>);

impl Program {
    /// It is for one station or two, with so many BFD sessions between them.
    pub fn load(stations: &[Station], sessions: usize) -> io::Result<(Self, Sessions)> {
        assert!((1..=2).contains(&stations.len()), "the program knows two stations at most");
        let stations = Vec::from_iter(stations.iter().cycle().take(2).flat_map(Station::bytes));
        let mut loaded = EbpfLoader::new()
            .btf(None)
            .override_global("stations", &stations[..], true)
            .map_max_entries("sockets", MOST_QUEUES)
            .map_max_entries("sessions", sessions as u32)
            .load(aya::include_bytes_aligned!(concat!(env!("OUT_DIR"), "/program.o")))
            .map_err(of_system)?;
        let mut map = |name| loaded.take_map(name).expect("the program has that map");
        let sessions = Sessions(map("sessions").try_into().map_err(of_system)?);
        let mut program = Self { sockets: map("sockets").try_into().map_err(of_system)?, link: None, loaded };
        program.code().load().map(|()| (program, sessions)).map_err(of_system)
    }

    fn code(&mut self) -> &mut Xdp {
        self.loaded.program_mut("keel").and_then(|it| it.try_into().ok()).expect("that is its name and kind")
    }

    /// From now on a queue's frames for the stations are dropped, until it is [given](Self::direct) a socket. It leaves any earlier interface.
    pub fn attach(&mut self, interface: &Interface, mode: Mode) -> io::Result<()> {
        if let Some(link) = self.link.take() {
            self.code().detach(link).map_err(of_system)?;
        }
        let mode = if mode == Mode::Native { XdpMode::Driver } else { XdpMode::Skb };
        self.link = Some(self.code().attach_to_if_index(interface.index, mode).map_err(of_system)?);
        Ok(())
    }

    /// Sends the frames of `queue` to the socket that is bound to it.
    pub fn direct(&mut self, queue: u32, to: &Receiver) -> io::Result<()> {
        self.sockets.set(queue, to.as_fd(), 0).map_err(of_system)
    }
}

impl Sessions {
    /// Replaces them.
    pub fn set(&mut self, new: &[u32]) -> io::Result<()> {
        let old = self.0.keys().collect::<Result<Vec<_>, _>>().map_err(of_system)?;
        let mut ended = old.iter().filter(|session| !new.contains(session));
        ended.try_for_each(|session| self.0.remove(session)).map_err(of_system)?;
        let mut begun = new.iter().filter(|session| !old.contains(session));
        begun.try_for_each(|session| self.0.insert(session, 0, 0)).map_err(of_system)
    }
}

/// Keeps the kind of the system call's error, and the loader's words, which include the verifier's.
fn of_system(error: impl Error + 'static) -> io::Error {
    let mut causes = std::iter::successors(error.source(), |&cause| cause.source());
    match causes.find_map(|cause| cause.downcast_ref::<io::Error>()) {
        Some(cause) => io::Error::new(cause.kind(), format!("{error}: {cause}")),
        None => io::Error::other(error.to_string()),
    }
}
