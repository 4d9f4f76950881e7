//! Takes hold of the interfaces, or says why it cannot.

use std::io;
use std::net::{TcpListener, UdpSocket};
use std::os::fd::BorrowedFd;
use std::sync::Arc;

use anyhow::{Context, Result};
use keel_io::xdp::{Interface, Link, Program, Station, Tap};
use keel_io::{Instruction, Watch};
use keel_packet::ethernet;

use super::kernel_bond::{KernelBond, Member};
use super::xdp_device::{self, Device, explain, patiently, pool};
use super::xdp_upkeep::Upkeep;
use super::{check_address, stacking};
use crate::NeighbourSockets;
use crate::classify::Classifier;
use crate::frames::mac_for;
use crate::kernel_queues::{KernelQueues, LinkSocket};
use crate::rings::bonds::{BondTx, MemberRx};
use crate::rings::{Receivers, RxQueue, Senders, TxQueue, Waker, vlans};
use crate::settings::{Network, Settings, Wire};
use crate::sockets::{Inlet, Outlet, Port};
use crate::taps::{LINK_FRAME_BYTES, Taps};

/// A killed process keeps its ports while the kernel closes its AF_XDP sockets, one grace period at a time. This
/// waits for that, and leaves a port that stays taken to be reported by whoever binds it.
pub fn wait_for_last_run(settings: &Settings) {
    if settings.wire.inside.interface.is_some() {
        let _ =
            patiently(|| UdpSocket::bind(settings.address).and_then(|_| TcpListener::bind(settings.address)));
    }
}

/// An interface that the configuration names, for one side or both.
struct Trunk {
    /// The first of the file's that names it.
    section: &'static str,
    name: String,
    interface: Interface,
    stations: Vec<Station>,
    /// None stands for untagged frames.
    vlans: Vec<Option<u16>>,
    /// Whether one of those, or a realm, has tagged frames.
    has_tags: bool,
    /// Where the sockets are: on a bond's members, or else on the interface itself.
    devices: Vec<String>,
}

/// One worker's queues. The receiving ones come with the number of their interface, and the sending ones are in that order.
#[derive(Default)]
struct Share {
    receivers: Vec<(usize, Box<dyn RxQueue>)>,
    senders: Vec<Box<dyn TxQueue>>,
}

/// Worker `w` of `n` reads queues `w`, `w + n` and so on of each device, and sends on queue `w`.
pub(super) fn bind(wire: &Wire, workers: usize) -> Result<(Vec<Port>, NeighbourSockets)> {
    let trunks = trunks(wire, workers)?;
    // A frame can leave in the buffer that it came in only if both sockets have the same pool.
    let devices = trunks.iter().map(|trunk| trunk.devices.len()).sum();
    let of_worker =
        |_| Ok((pool(devices, wire.spare_buffers())?, Arc::new(Watch::new(&[] as &[BorrowedFd<'_>])?)));
    let of_workers = (0..workers).map(of_worker).collect::<Result<Vec<_>>>()?;
    let mut shares = Vec::from_iter((0..workers).map(|_| Share::default()));
    let (mut sessions, mut discovery, mut programs) = (Vec::new(), Vec::new(), Vec::new());
    for trunk in trunks {
        let (mut taps, mut devices) = (Vec::new(), Vec::new());
        for &vlan in &trunk.vlans {
            let filters = [vec![Instruction::Choose(0)], discovery_filter(wire)];
            for (all, filter) in [&mut sessions, &mut discovery].into_iter().zip(filters) {
                let tap = Arc::new(trunk.tap(vlan, &filter).map_err(|error| explain(&trunk.name, error))?);
                taps.push(Arc::downgrade(&tap));
                all.push((tap, vlan));
            }
        }
        for name in &trunk.devices {
            let (program, its_sessions) = Program::load(&trunk.stations, 2 * wire.sessions().count())
                .map_err(|error| explain(name, error))?;
            devices.push(Device::open(name, program, wire.zero_copy, &of_workers)?);
            programs.push(its_sessions);
        }
        trunk.share_out(&devices, &mut shares)?;
        let (is_bond, Trunk { section, name, stations, has_tags, .. }) = (trunk.is_bond(), trunk);
        Upkeep { section, name, stations, has_tags, is_bond, taps, mtu: wire.mtu, workers }.start(devices)?;
    }
    let ports = shares.into_iter().zip(of_workers).map(|(share, (pool, watch))| Port {
        inlet: Inlet::Rings(Receivers::new(share.receivers, Waker::Watch(watch)).with_spares_in(pool).into()),
        outlet: Outlet::Rings(Senders::new(share.senders, wire.mtu)),
    });
    let taps = [Taps::new(sessions, programs)?, Taps::new(discovery, Vec::new())?].map(LinkSocket::Xdp);
    Ok((
        ports.collect(),
        NeighbourSockets::new(wire, Box::new(KernelQueues::new(wire, workers, taps, None)?))?,
    ))
}

impl Trunk {
    fn is_bond(&self) -> bool {
        self.devices[0] != self.name
    }

    fn tap(&self, vlan: Option<u16>, filter: &[Instruction]) -> io::Result<Tap> {
        let tap = Tap::open(&self.interface, &self.stations, &Tap::in_vlan(vlan, filter))?;
        if self.has_tags {
            tap.make_promiscuous(&self.interface)?;
        }
        Ok(tap)
    }

    fn share_out(&self, devices: &[Device], shares: &mut [Share]) -> Result<()> {
        let (is_bond, first_number) = (self.is_bond(), shares[0].senders.len());
        let members = Vec::from_iter(devices.iter().map(|device| Member {
            name: device.name.clone(),
            index: device.index.clone(),
            role: Arc::default(),
        }));
        let mut senders = Vec::from_iter(shares.iter().map(|_| Vec::new()));
        for (device, Member { role, .. }) in devices.iter().zip(&members) {
            for (queue, socket) in device.queues.iter().enumerate() {
                let mut receiver: Box<dyn RxQueue> = Box::new(socket.clone());
                if is_bond {
                    receiver = Box::new(MemberRx(receiver, role.clone()));
                }
                let of_vlans = (first_number..).zip(vlans::split_receiver(receiver, &self.vlans));
                shares[queue % shares.len()].receivers.extend(of_vlans);
                if let Some(of_worker) = senders.get_mut(queue) {
                    of_worker.push((Box::new(socket.clone()) as Box<dyn TxQueue>, role.clone()));
                }
            }
        }
        for (share, mut senders) in shares.iter_mut().zip(senders) {
            let sender = if is_bond { Box::new(BondTx::new(senders)) } else { senders.remove(0).0 };
            share.senders.extend(vlans::split_sender(sender, &self.vlans, 0));
        }
        if is_bond {
            KernelBond { name: self.name.clone(), members, stations: self.stations.clone() }.follow()?;
        }
        Ok(())
    }
}

/// A tap's filter chooses how many of a frame's bytes to keep.
fn discovery_filter(wire: &Wire) -> Vec<Instruction> {
    let rules = Classifier::new(wire, ethernet::HEADER_LEN).discovery(LINK_FRAME_BYTES as u32);
    [rules, vec![Instruction::Choose(0)]].concat()
}

pub(super) fn check(wire: &Wire, workers: usize) -> Result<()> {
    trunks(wire, workers).map(drop)
}

/// What would make the devices slow.
pub(super) fn warnings(wire: &Wire, workers: usize) -> Vec<String> {
    let devices = trunks(wire, workers).into_iter().flatten().flat_map(|trunk| trunk.devices);
    devices.flat_map(|name| xdp_device::warnings(&name, wire.zero_copy)).collect()
}

/// It only reads. With VXLAN there are none.
fn trunks(wire: &Wire, workers: usize) -> Result<Vec<Trunk>> {
    let mut trunks = Vec::<Trunk>::new();
    for (section, network) in [("wire.inside", &wire.inside), ("wire.outside", &wire.outside)] {
        let &Network { interface: Some(ref name), vlan, realms, address, ipv6_address, .. } = network else {
            continue;
        };
        check_address(section, address)?;
        if trunks.is_empty() || !wire.shares_a_port() {
            let interface = Interface::find(name).with_context(|| {
                format!("`{section}.interface` is {name:?}; name one that `ip link` lists")
            })?;
            let links = Link::all().context("cannot list the interfaces")?;
            let devices = stacking::devices(section, name, &links, Interface::merges_segments)?;
            devices.iter().try_for_each(|name| xdp_device::check(name, wire.mtu, workers))?;
            trunks.push(Trunk {
                section,
                name: name.clone(),
                interface,
                stations: Vec::new(),
                vlans: Vec::new(),
                has_tags: false,
                devices,
            });
        }
        let Trunk { stations, vlans, has_tags, .. } = trunks.last_mut().expect("there is one");
        stations.push(Station { mac: mac_for(address), address, ipv6_address });
        vlans.push(vlan);
        vlans.dedup();
        *has_tags |= vlan.is_some() || realms;
    }
    Ok(trunks)
}
