//! `make test-vm`: the real packages on emulated Debian servers, with their own kernel, systemd, disks and PCI cards.
//!
//! A scenario makes a [`Room`], adds any guests and cards, and switches it on. It then changes what it wants of the nodes'
//! files and the guests, has the rest of `docs/start/deploy.md` typed, and runs its traffic through its faults.

mod guest;
mod room;
mod trunks;

use anyhow::Result;
use keel_lab::system::wait;
use keel_lab::traffic::{Breaches, Traffic};

use self::guest::Card;
use self::room::Room;
use self::trunks::Trunks;
use crate::deploy_guide::page::NODES;
use crate::support::promises;

#[test]
#[ignore = "`make test-vm` runs it"]
fn vlans_on_bonds_with_lacp() -> Result<()> {
    on_trunks(Trunks { speaks_lacp: true, on_dpdk: &["n1"], card_for_dpdk: Card::Virtio })
}

#[test]
#[ignore = "`make test-vm` runs it"]
fn vlans_on_bonds_with_a_backup() -> Result<()> {
    on_trunks(Trunks { speaks_lacp: false, on_dpdk: &["n0", "n2"], card_for_dpdk: Card::E1000e })
}

fn on_trunks(trunks: Trunks) -> Result<()> {
    let mut room = Room::new("AF_XDP")?;
    trunks.power_on(&mut room)?;
    trunks.use_dpdk(&mut room)?;
    trunks.use_af_xdp(&mut room)?;
    room.finish_guide()?;
    let traffic = room.start_traffic()?;
    lose_each_member(&mut room, trunks, &traffic)?;
    add_a_member(&mut room, trunks.on_af_xdp()[0])?;
    cut_power_and_reboot(&mut room, &traffic)?;
    expect_promises_kept(&mut room, traffic)
}

/// Every node loses one at once, so no failover can make up for a bond that does not work.
fn lose_each_member(room: &mut Room, trunks: Trunks, traffic: &Traffic) -> Result<()> {
    for (member, is_up) in [(0, false), (0, true), (1, false), (1, true)] {
        if !is_up {
            trunks.wait_for_all_members(room)?;
        }
        (0..NODES.len()).try_for_each(|node| trunks::set_member(room, node, member, is_up))?;
        // If a bond has stopped, BFD has found that out by then.
        room.run(&["n0"], "sleep 0.6")?;
        let warnings = if is_up { 0 } else { NODES.len() };
        room.run(
            &["n0"],
            &format!("until keel status >status && [ $(grep -c 'check its cable' status) = {warnings} ]; do sleep 1; done"),
        )?;
        expect_recovery(
            room,
            traffic,
            &format!("member {member} {}", if is_up { "is back" } else { "is lost" }),
        )?;
    }
    Ok(())
}

/// A node on AF_XDP cannot use it, and must say so.
fn add_a_member(room: &mut Room, node: &str) -> Result<()> {
    room.run(
        &[node],
        "ip link add name spare master bond0 type dummy
         until keel status | grep 'spare has joined a bond'; do sleep 1; done
         until ip link show spare | grep xdp; do sleep 1; done
         ip link delete spare
         while keel status | grep 'has joined a bond'; do sleep 1; done",
    )
}

/// Each node must come back by itself.
fn cut_power_and_reboot(room: &mut Room, traffic: &Traffic) -> Result<()> {
    room.guest("n1").cut_power()?;
    expect_service(traffic)?;
    room.power_on_again("n1")?;
    expect_recovery(room, traffic, "n1 is back from a power cut")?;

    room.guest("n2").shut_down()?;
    expect_service(traffic)?;
    room.power_on_again("n2")?;
    room.run(&["n2"], "journalctl --boot -1 --unit keel | grep 'drained; stopping'")?;
    expect_recovery(room, traffic, "n2 is back from a reboot")
}

/// The lab's patience is only a few seconds by the guests' clocks.
fn expect_service(traffic: &Traffic) -> Result<()> {
    wait::until_within(3 * wait::PATIENCE, "service", || promises::expect_service(traffic))
}

fn expect_recovery(room: &mut Room, traffic: &Traffic, news: &str) -> Result<()> {
    expect_service(traffic)?;
    room.settle()?;
    expect_service(traffic)?;
    room.say(&format!("{news}; {:?}", traffic.take_stalls()));
    Ok(())
}

/// Besides the promises: the sandbox has kept nothing from the services that they need.
fn expect_promises_kept(room: &mut Room, traffic: Traffic) -> Result<()> {
    let outcome = traffic.finish()?;
    assert_eq!(outcome.breaches, Breaches::default(), "among {} flows", outcome.flows.len());
    let external = outcome.flows[0].external.expect("it has had an echo");
    room.run(&["n0"], &format!("keel verify\nuntil keel who {external}; do sleep 1; done"))?;
    room.run(
        &NODES,
        "systemctl is-active keel
         systemctl is-active keel-etcd
         test $(sysctl --values net.core.rmem_max) = 16777216
         test $(journalctl --unit 'keel*' | grep -c -e 'ordinary priority' -e 'not permitted' -e 'Read-only file' -e panicked) = 0",
    )
}
