//! A switch to which each node has a bond of two cards, with the inside in one VLAN and the outside in another.
//!
//! The switch is a guest too, so that LACP is spoken with Linux's own. The routers are on its access ports.

use anyhow::Result;

use super::guest::{Card, Guest};
use super::room::Room;
use crate::deploy_guide::page::{NODES, commands_in};

const DPDK_PAGE: &str = include_str!("../../../../../docs/start/dpdk.md");
const WIRES_PAGE: &str = include_str!("../../../../../docs/start/io-drivers.md");
const VLANS: [(&str, u16); 2] = [("inside", 100), ("outside", 200)];
/// The numbers of a node's cards.
const MEMBERS: [usize; 2] = [2, 3];

#[derive(Clone, Copy)]
pub struct Trunks {
    pub speaks_lacp: bool,
    /// The other nodes are on AF_XDP, with virtio cards.
    pub on_dpdk: &'static [&'static str],
    pub card_for_dpdk: Card,
}

impl Trunks {
    /// Adds the switch, switches the room on, and moves the routers to it.
    pub fn power_on(self, room: &mut Room) -> Result<()> {
        room.add_guest("switch", "bookworm")?;
        let mut setup =
            "ip link add name switch up type bridge vlan_filtering 1 vlan_default_pvid 0\n".to_owned();
        let join = |port: &str, vlans: &[String]| {
            let vlans = String::from_iter(
                vlans.iter().map(|vlan| format!("bridge vlan add dev {port} vid {vlan}\n")),
            );
            format!("ip link set {port} up master switch\n{vlans}")
        };
        let tagged = VLANS.map(|(_, id)| id.to_string());
        for node in NODES {
            if self.speaks_lacp {
                setup += &format!(
                    "ip link add {node} type bond mode 802.3ad miimon 100 lacp_rate fast xmit_hash_policy encap3+4\n"
                );
                setup += &join(node, &tagged);
            }
            let card = if self.on_dpdk.contains(&node) { self.card_for_dpdk } else { Card::Virtio };
            for member in MEMBERS {
                let cable = format!("cable-{node}-{member}");
                assert_eq!(room.add_card(node, card, &cable)?, member);
                let port = format!("eth{}", room.add_card("switch", Card::Virtio, &cable)?);
                setup += &if self.speaks_lacp {
                    format!("ip link set {port} master {node}\n")
                } else {
                    join(&port, &tagged)
                };
            }
        }
        for (router, id) in VLANS {
            let port = room.add_card("switch", Card::Virtio, &format!("cable-{router}"))?;
            setup += &join(&format!("eth{port}"), &[format!("{id} pvid untagged")]);
        }
        room.power_on()?;
        room.run(&["switch"], &setup)?;
        VLANS.iter().try_for_each(|(side, id)| {
            room.plug(side, 1, &format!("cable-{side}"))?;
            room.configure(&NODES, &[&format!("wire.{side}.vlan={id}")])
        })
    }

    pub fn on_af_xdp(self) -> Vec<&'static str> {
        NODES.into_iter().filter(|node| !self.on_dpdk.contains(node)).collect()
    }

    /// With LACP a member joins some seconds after its link is up.
    pub fn wait_for_all_members(self, room: &mut Room) -> Result<()> {
        let count = if self.speaks_lacp { NODES.len() * MEMBERS.len() } else { 0 };
        let agreed = "ip -details -oneline link | grep -c 'distributing.*distributing'";
        room.run(&["switch"], &format!("until [ $({agreed}) = {count} ]; do sleep 0.2; done"))
    }

    /// Gives its nodes the kernel's bond of `docs/start/io-drivers.md`.
    pub fn use_af_xdp(self, room: &mut Room) -> Result<()> {
        let (nodes, steps) = (&self.on_af_xdp(), String::from_iter(commands_in(WIRES_PAGE)));
        room.run(
            nodes,
            &steps.replace("802.3ad", if self.speaks_lacp { "802.3ad" } else { "active-backup" }),
        )?;
        room.configure(nodes, &["wire.inside.interface=bond0", "wire.outside.interface=bond0"])
    }

    /// Follows `docs/start/dpdk.md` on its nodes.
    pub fn use_dpdk(self, room: &mut Room) -> Result<()> {
        let (nodes, cards) = (self.on_dpdk, MEMBERS.map(Guest::pci_address));
        let steps = commands_in(DPDK_PAGE).next().unwrap_or_default();
        room.run(nodes, &steps.replace("0000:3b:00.0", &cards[0]).replace("0000:3b:00.1", &cards[1]))?;
        room.run(nodes, "sed -i '/^interface =/d' cluster/*.toml")?;
        let [inside, outside] = VLANS.map(|(side, _)| format!("wire.{side}.dpdk={cards:?}"));
        let bonding =
            format!("wire.dpdk.bonding={}", if self.speaks_lacp { "lacp" } else { "active-backup" });
        // Neither kind of card has flow rules.
        room.configure(nodes, &[&inside, &outside, &bonding, "wire.dpdk.steering=none"])
    }
}

/// Pulls the cable of a node's first or second member, or puts it back.
pub fn set_member(room: &mut Room, node: usize, member: usize, is_up: bool) -> Result<()> {
    room.guest(NODES[node]).set_link(MEMBERS[member], is_up)?;
    room.guest("switch").set_link(node * MEMBERS.len() + member, is_up)
}
