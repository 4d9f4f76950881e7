//! Takes hold of the interfaces, or says why it cannot.

use std::io::{self, ErrorKind};
use std::net::{TcpListener, UdpSocket};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use keel_io::xdp::{self, Interface, Link, MAX_MTU, Mode, Program, Receiver, Sender, Station, Tap};
use keel_io::{Instruction, Watch};
use keel_memory::{Cache, Pool};
use keel_packet::ethernet;
use tracing::{info, warn};

use super::kernel_bond::{KernelBond, Member};
use super::{check_address, stacking};
use crate::NeighbourSockets;
use crate::classify::Classifier;
use crate::frames::mac_for;
use crate::kernel_queues::{KernelQueues, LinkSocket};
use crate::rings::bonds::{BondTx, MemberRx};
use crate::rings::{READ, Receivers, RxQueue, Senders, TxQueue, Waker, vlans};
use crate::settings::{Network, Settings, Wire};
use crate::sockets::{Inlet, Outlet, Port};
use crate::taps::{LINK_FRAME_BYTES, Taps};

/// The kernel frees a dead process's queues in the background, so a quick restart finds them busy.
const BUSY_FOR: Duration = Duration::from_secs(5);
const TRY_AGAIN: Duration = Duration::from_millis(20);
/// On one interface: one for each side.
const MOST_VLANS: usize = 2;

/// A killed process keeps its ports while the kernel closes its AF_XDP sockets, one grace period at a time. This
/// waits for that, and leaves a port that stays taken to be reported by whoever binds it.
pub fn wait_for_last_run(settings: &Settings) {
    if settings.wire.inside.interface.is_some() {
        let _ =
            patiently(|| UdpSocket::bind(settings.address).and_then(|_| TcpListener::bind(settings.address)));
    }
}

/// An interface that the configuration names, for one side or both.
struct Trunk<'a> {
    name: &'a str,
    interface: Interface,
    stations: Vec<Station>,
    /// None stands for untagged frames.
    vlans: Vec<Option<u16>>,
    /// Whether one of those, or a realm, has tagged frames.
    has_tags: bool,
    /// Where the sockets are: on a bond's members, or else on the interface itself.
    devices: Vec<(String, Interface)>,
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
    let pools = (0..workers).map(|_| pool(devices, wire.spare_buffers())).collect::<Result<Vec<_>>>()?;
    let (mut sessions, mut discovery, mut programs, mut sockets) =
        (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    for trunk in &trunks {
        for &vlan in &trunk.vlans {
            let tap = |filter: &[_]| trunk.tap(vlan, filter).map_err(|error| explain(trunk.name, error));
            sessions.push((tap(&[Instruction::Choose(0)])?, vlan));
            discovery.push((tap(&discovery_filter(wire))?, vlan));
        }
        let opened =
            trunk.devices.iter().map(|(name, device)| open(wire, name, device, &trunk.stations, &pools));
        let (its_programs, its_sockets): (Vec<_>, Vec<_>) = opened.collect::<Result<_>>()?;
        programs.extend(its_programs);
        sockets.push(its_sockets);
    }
    let watch = |worker| {
        let read = sockets.iter().flatten().flat_map(|queues| queues.iter().skip(worker).step_by(workers));
        Watch::new(&Vec::from_iter(read.map(|(receiver, _)| receiver)))
    };
    let watches = (0..workers).map(watch).collect::<io::Result<Vec<_>>>()?;
    let mut shares = Vec::from_iter((0..workers).map(|_| Share::default()));
    trunks.iter().zip(sockets).try_for_each(|(trunk, sockets)| trunk.share_out(sockets, &mut shares))?;
    let ports = shares.into_iter().zip(watches).zip(pools).map(|((share, watch), pool)| Port {
        inlet: Inlet::Rings(Receivers::new(share.receivers, Waker::Watch(watch)).with_spares_in(pool).into()),
        outlet: Outlet::Rings(Senders::new(share.senders, wire.mtu)),
    });
    let taps = [Taps::new(sessions, programs)?, Taps::new(discovery, Vec::new())?].map(LinkSocket::Xdp);
    Ok((
        ports.collect(),
        NeighbourSockets::new(wire, Box::new(KernelQueues::new(wire, workers, taps, None)?))?,
    ))
}

impl Trunk<'_> {
    fn tap(&self, vlan: Option<u16>, filter: &[Instruction]) -> io::Result<Tap> {
        let tap = Tap::open(&self.interface, &self.stations, &Tap::in_vlan(vlan, filter))?;
        if self.has_tags {
            tap.make_promiscuous(&self.interface)?;
        }
        Ok(tap)
    }

    /// `sockets` are by device, and then by queue.
    fn share_out(&self, sockets: Vec<Vec<(Receiver, Sender)>>, shares: &mut [Share]) -> Result<()> {
        let (is_bond, first_number) = (self.devices[0].0 != self.name, shares[0].senders.len());
        let members = Vec::from_iter(self.devices.iter().map(|(name, device)| Member {
            name: name.clone(),
            index: device.index,
            role: Arc::default(),
        }));
        let mut senders = Vec::from_iter(shares.iter().map(|_| Vec::new()));
        for (queues, Member { role, .. }) in sockets.into_iter().zip(&members) {
            for (queue, (receiver, sender)) in queues.into_iter().enumerate() {
                let mut receiver: Box<dyn RxQueue> = Box::new(receiver);
                if is_bond {
                    receiver = Box::new(MemberRx(receiver, role.clone()));
                }
                let of_vlans = (first_number..).zip(vlans::split_receiver(receiver, &self.vlans));
                shares[queue % shares.len()].receivers.extend(of_vlans);
                if let Some(of_worker) = senders.get_mut(queue) {
                    of_worker.push((Box::new(sender) as Box<dyn TxQueue>, role.clone()));
                }
            }
        }
        for (share, mut senders) in shares.iter_mut().zip(senders) {
            let sender = if is_bond { Box::new(BondTx::new(senders)) } else { senders.remove(0).0 };
            share.senders.extend(vlans::split_sender(sender, &self.vlans, 0));
        }
        if is_bond {
            KernelBond { name: self.name.to_owned(), members, stations: self.stations.clone() }.follow()?;
        }
        Ok(())
    }
}

fn pool(sockets: usize, spare: usize) -> Result<&'static Pool> {
    let buffers = sockets * (xdp::BUFFERS + 2 * MOST_VLANS * (Cache::CAPACITY + READ)) + spare;
    Pool::of_pages(buffers).context("cannot make the buffers for AF_XDP")
}

/// Returns a device's program, and a socket for each of its queues. There is a pool for each worker.
fn open(
    wire: &Wire,
    name: &str,
    device: &Interface,
    stations: &[Station],
    pools: &[&'static Pool],
) -> Result<(Program, Vec<(Receiver, Sender)>)> {
    let explain = |error| explain(name, error);
    let mut program = Program::load(device, stations, wire.sessions().count()).map_err(explain)?;
    Interface::keep_tags(name).with_context(|| {
        format!(
            "cannot turn `rxvlan` off on {name}, so AF_XDP would take the frames of every VLAN for untagged ones; run \
             `ethtool -K {name} rxvlan off rx-vlan-stag-hw-parse off`, now and at each boot"
        )
    })?;
    let mode = attach(name, &mut program).map_err(explain)?;
    // virtio's driver has just added queues for XDP, and its card spreads frames over those too.
    let device = &Interface::find(name).map_err(explain)?;
    let (may_skip_copy, mut sockets) = (mode == Mode::Native && wire.zero_copy, Vec::new());
    for queue in 0..device.receive_queues {
        // The kernel's cost for a socket grows with its pool, so the queues that no worker sends on have one each.
        let pool = pools.get(queue).map_or_else(|| pool(1, 0), |&pool| Ok(pool))?;
        let (receiver, sender) =
            patiently(|| xdp::open(device, queue as u32, may_skip_copy, pool)).map_err(explain)?;
        program.direct(queue as u32, &receiver).map_err(explain)?;
        sockets.push((receiver, sender));
    }
    info!(
        "{name} has {} queues on {} XDP, {}",
        device.receive_queues,
        if mode == Mode::Native { "native" } else { "generic" },
        match (sockets.iter().all(|(_, sender)| sender.is_zero_copy()), may_skip_copy) {
            (true, _) => "with zero copy",
            (false, true) => "in copy mode, since its driver has no other",
            (false, false) => "in copy mode, without trying zero copy",
        }
    );
    Ok((program, sockets))
}

/// A tap's filter chooses how many of a frame's bytes to keep.
fn discovery_filter(wire: &Wire) -> Vec<Instruction> {
    let rules = Classifier::new(wire, ethernet::HEADER_LEN).discovery(LINK_FRAME_BYTES as u32);
    [rules, vec![Instruction::Choose(0)]].concat()
}

pub(super) fn check(wire: &Wire, workers: usize) -> Result<()> {
    trunks(wire, workers).map(drop)
}

/// It only reads. With VXLAN there are none.
fn trunks(wire: &Wire, workers: usize) -> Result<Vec<Trunk<'_>>> {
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
            let devices = stacking::devices(section, name, &links, Interface::merges_segments)?.into_iter();
            let devices = devices
                .map(|name| find(&name, wire.mtu, workers).map(|it| (name, it)))
                .collect::<Result<_>>()?;
            trunks.push(Trunk {
                name,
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

fn find(name: &str, wire_mtu: usize, workers: usize) -> Result<Interface> {
    let interface = Interface::find(name).with_context(|| format!("{name} has gone"))?;
    let queues = interface.receive_queues.min(interface.send_queues);
    let card = Card { mtu: interface.mtu, queues, must_strip_tags: Interface::must_strip_tags(name)? };
    check_card(name, card, wire_mtu, workers).map(|()| interface)
}

/// What decides whether a device can be used.
struct Card {
    mtu: usize,
    queues: usize,
    must_strip_tags: bool,
}

fn check_card(name: &str, card: Card, wire_mtu: usize, workers: usize) -> Result<()> {
    let Card { mtu, queues, must_strip_tags } = card;
    ensure!(
        mtu <= MAX_MTU,
        "{name} has an MTU of {mtu}, and the most on AF_XDP is {MAX_MTU}; run `ip link set {name} mtu {wire_mtu}`"
    );
    ensure!(wire_mtu <= mtu, "`wire.mtu` is {wire_mtu}, but {name} has an MTU of {mtu}; make them agree");
    ensure!(
        workers <= queues,
        "`node.workers` is {workers}, but {name} has {queues} queues and each worker needs its own; lower it, or add \
         queues with `ethtool -L {name}`"
    );
    ensure!(
        !must_strip_tags,
        "{name} has `rxvlan` fixed on, so AF_XDP would take the frames of every VLAN for untagged ones; use another card or wire"
    );
    Ok(())
}

fn attach(name: &str, program: &mut Program) -> io::Result<Mode> {
    let mut attach = |mode| patiently(|| program.attach(mode)).map(|()| mode);
    attach(Mode::Native).or_else(|error| {
        if is_busy(&error) || error.kind() == ErrorKind::PermissionDenied {
            return Err(error);
        }
        warn!("the driver of {name} refuses XDP ({error}), so the kernel runs it, which is slower");
        attach(Mode::Generic)
    })
}

fn is_busy(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::ResourceBusy | ErrorKind::AlreadyExists | ErrorKind::AddrInUse)
}

fn patiently<T>(mut attempt: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let start = Instant::now();
    loop {
        match attempt() {
            Err(error) if is_busy(&error) && start.elapsed() < BUSY_FOR => std::thread::sleep(TRY_AGAIN),
            result => return result,
        }
    }
}

fn explain(name: &str, error: io::Error) -> anyhow::Error {
    let remedy = if is_busy(&error) {
        "another program has XDP on it, as `ip link` shows; stop that one"
    } else {
        "it takes Linux 5.9 or later, and root or else CAP_NET_ADMIN, CAP_NET_RAW, CAP_BPF and CAP_IPC_LOCK, \
         which /usr/share/keel/af-xdp.conf gives the service"
    };
    anyhow!("cannot use AF_XDP on {name} ({error}); {remedy}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_card_that_must_strip_tags_is_refused() {
        let check =
            |must_strip_tags| check_card("eth1", Card { mtu: 1500, queues: 2, must_strip_tags }, 1500, 2);
        check(false).unwrap();
        assert!(check(true).unwrap_err().to_string().starts_with("eth1 has `rxvlan` fixed on"));
    }
}
