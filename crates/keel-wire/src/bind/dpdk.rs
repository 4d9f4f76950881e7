//! Opens devices through DPDK, or says what that would take.

use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, anyhow, ensure};
use keel_dpdk::{
    Bonding, Device, Devices, Environment, Findings, Host, Match, Mempool, Needs, Port, Rules, Setup,
};
use keel_io::xdp::Interface;
use tracing::warn;

use super::group::{self, Group};
use super::{card, dpdk_links};
use crate::rings::{Queues, dpdk};
use crate::settings::{Dpdk, Settings, Steering};

/// It only reads. Returns what would be slow, or may be wrong.
pub(super) fn check(settings: &Settings, dpdk: &Dpdk, cpus: &[usize]) -> Result<Vec<String>> {
    let mempools: Vec<_> =
        Group::all(settings).map(|group| (devices(&group).cloned().collect(), bytes(&group))).collect();
    let mut rules = Vec::new();
    for interface in
        Group::all(settings).flat_map(|it| it.interfaces).filter(|_| dpdk.steering == Steering::Rules)
    {
        let kind = if has_ipv6(&interface) { Rules::BothFamilies } else { Rules::Ipv4 };
        rules.extend(interface.dpdk.iter().flat_map(|devices| devices.iter()).map(|it| (it.clone(), kind)));
    }
    let (huge_pages, queues) = (dpdk.huge_pages, settings.workers + 1);
    let needs = Needs { mempools, huge_pages, queues, cpus: cpus.to_vec(), rules };
    let Findings { mut faults, warnings } = Host::at("/").check(&needs);
    faults.extend(keel_dpdk::find_shim().err().map(|error| error.to_string()));
    for group in Group::all(settings) {
        faults.extend(
            devices(&group).filter_map(|device| check_offloads(device).err()).map(|it| format!("{it:#}")),
        );
        ensure!(
            bytes(&group) <= u32::MAX as usize,
            "DPDK would need {} buffers for an MTU of {}, which is over 4 GiB; lower `wire.dpdk.ring_slots`, `{}` or \
             `node.workers`",
            group.buffers,
            group.mtu,
            group.mtu_setting
        );
    }
    ensure!(faults.is_empty(), faults.join("\n"));
    Ok(warnings)
}

/// A card's own offloads are the node's to set. Those of an interface that the kernel keeps are not.
fn check_offloads(device: &Device) -> Result<()> {
    let Some(beneath) = device.argument("iface").filter(|_| device.is_of("net_af_packet")) else {
        return Ok(());
    };
    let name = device.name();
    ensure!(
        !Interface::merges_segments(beneath)
            .with_context(|| format!("{name} lies on {beneath:?}; name an interface that `ip link` lists"))?,
        "{name} lies on {beneath}, which merges TCP segments into frames too long to forward; run \
         `ethtool -K {beneath} gro off lro off`"
    );
    Ok(())
}

/// Returns each interface's queues.
pub(super) fn open(settings: &Settings, dpdk: &Dpdk, group: &Group) -> Result<Vec<Queues>> {
    let (mut ports, workers, mtu) = (claim(settings, dpdk, group)?, settings.workers, group.mtu);
    let mempool = ports[0].make_mempool(group.buffers, mtu).with_context(|| {
        format!(
            "cannot have {} MiB of DPDK for frames; `keel check-config` says how to add huge pages",
            bytes(group) >> 20
        )
    })?;
    let setup = Setup {
        queues: workers as u16 + 1,
        hashed_queues: if dpdk.steering == Steering::Rules { group.hashed_queues } else { workers } as u16,
        slots: dpdk.ring_slots as u16,
        mtu: mtu as u16,
        checksum_offload: dpdk.checksum_offload,
    };
    let mut all = Vec::new();
    for (port, interface) in ports.iter_mut().zip(&group.interfaces) {
        all.push(dpdk::queues(port.open(setup, mempool)?));
        if has_ipv6(interface)
            && let Err(error) = port.hash_softwires()
        {
            warn!("{error:#}; all of DS-Lite will come to one worker");
        }
        // It would go to the first worker, and be lost in a flood there.
        let lacp = (port.devices().len() > 1 && dpdk.bonding == Bonding::Lacp).then_some((
            None,
            Match::Lacp,
            workers,
        ));
        for &(vlan, frames, queue) in
            interface.steering.iter().chain(&lacp).filter(|_| dpdk.steering == Steering::Rules)
        {
            port.steer(vlan, frames, queue as u16).map_err(|error| {
                anyhow!(
                    "{error:#}; use a card that can, or set `wire.dpdk.steering = \"none\"`, with which BFD and heartbeats \
                     wait behind packets"
                )
            })?;
        }
    }
    let ports = Vec::from_iter(ports.into_iter().map(Arc::new));
    interfaces(group).zip(&ports).for_each(|(devices, port)| card::note_open(devices.clone(), port.clone()));
    dpdk_links::watch(ports)?;
    Ok(all)
}

/// The ports of a group's interfaces. DPDK can start only once, so the other group's wait here.
fn claim(settings: &Settings, dpdk: &Dpdk, group: &Group) -> Result<Vec<Port>> {
    static UNCLAIMED: Mutex<Vec<Port>> = Mutex::new(Vec::new());
    let mut unclaimed = UNCLAIMED.lock().expect("nothing panics under this lock");
    if unclaimed.is_empty() {
        *unclaimed = start(settings, dpdk)?;
    }
    let mut ports = unclaimed.extract_if(.., |port| is_in(group, port));
    interfaces(group)
        .map(|devices| Port::bond(ports.by_ref().take(devices.len()).collect(), dpdk.bonding))
        .collect()
}

/// Returns every group's ports, in order. None is configured until all are known to be able.
fn start(settings @ &Settings { workers, .. }: &Settings, dpdk: &Dpdk) -> Result<Vec<Port>> {
    check(settings, dpdk, &[])?;
    let groups = Vec::from_iter(Group::all(settings));
    let memory = Environment::OWN_BYTES + groups.iter().map(bytes).sum::<usize>();
    let environment = Environment {
        devices: groups
            .iter()
            .flat_map(devices)
            .map(|it| Host::at("/").prepare(it.clone().with_slots(dpdk.ring_slots)))
            .collect(),
        ordinary_memory: (!dpdk.huge_pages).then_some(memory),
        options: dpdk.eal_options.clone(),
    };
    let ports = environment.start()?;
    for group @ &Group { mtu, mtu_setting, .. } in &groups {
        for port in ports.iter().filter(|port| is_in(group, port)) {
            let (name, queues, largest) = (port.name(), port.most_queues(), port.largest_mtu());
            ensure!(
                workers < queues,
                "`node.workers` is {workers}, but {name} has {queues} queues, and needs one for each worker and one more; lower it"
            );
            ensure!(
                mtu <= largest,
                "`{mtu_setting}` is {mtu}, but the most on {name} is {largest}; lower it"
            );
        }
    }
    Ok(ports)
}

fn has_ipv6(interface: &group::Interface) -> bool {
    interface
        .steering
        .iter()
        .any(|(_, frames, _)| matches!(frames, Match::Host(address) if address.is_ipv6()))
}

fn is_in(group: &Group, port: &Port) -> bool {
    devices(group).any(|device| device.name() == port.name())
}

fn interfaces(group: &Group) -> impl Iterator<Item = &Devices> {
    group.interfaces.iter().filter_map(|interface| interface.dpdk.as_ref())
}

fn devices(group: &Group) -> impl Iterator<Item = &Device> {
    interfaces(group).flat_map(|devices| devices.iter())
}

/// A bond's driver makes small buffers of its own, for LACP.
fn bytes(group: &Group) -> usize {
    let bytes = Mempool::bytes(group.buffers, group.mtu);
    if interfaces(group).any(|devices| devices.len() > 1) { bytes + bytes / 8 } else { bytes }
}
