//! Nothing is forwarded to the addresses of the nodes, their routers or etcd.

use std::net::{Ipv4Addr, SocketAddrV4};

use etherparse::IpNumber;
use keel_functions::DropReason::{Infrastructure, NoFlow};
use keel_state::ShardId;
use keel_state::Side::{Inside, Outside};

use crate::explain::explain;
use crate::fragments::pieces;
use crate::icmp_errors::error;
use crate::rig::Rig;
use crate::wire::{CLIENT, SERVER, TTL, Tcp, edit_ip, ping, udp, udp_with};

const NODE: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(198, 51, 100, 10), 4789);
/// A router whose address lies in the subscribers' prefix.
const ROUTER: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(100, 64, 0, 1), 4789);
const TIME_EXCEEDED: [u8; 2] = [11, 0];

/// Each lets through as much as it can.
const POLICIES: [&str; 4] = [
    "",
    "firewall.enabled = false",
    "nat.bypass = [{ destination = '0.0.0.0/0' }]\nfirewall = { rules = [{ action = 'accept' }], pass_protocols = [47] }",
    "nat = { enabled = false, pool = [] }\nfirewall = { rules = [{ action = 'accept' }], pass_protocols = [47] }",
];

fn rig(policy: &str) -> Rig {
    let mut rig = Rig::new(policy);
    let addresses = [*NODE.ip(), *ROUTER.ip()].into_iter().collect();
    rig.pair.transact(ShardId(0), |function, _| function.set_infrastructure(addresses));
    rig
}

#[test]
fn no_kind_of_packet_opens_a_flow_under_any_policy() {
    for policy in POLICIES {
        let mut rig = rig(policy);
        let mut ends = vec![(Inside, CLIENT, NODE), (Inside, ROUTER, SERVER)];
        if policy.contains("accept") {
            ends.extend([(Outside, SERVER, ROUTER), (Outside, NODE, CLIENT)]);
        }
        for (side, from, to) in ends {
            let whole = udp_with(from, to, &[0; 92]);
            let mut packets = vec![whole.clone(), ping(from, to), Tcp::syn(1).between(from, to)];
            // It is not answered, as an old packet to anywhere else would be.
            packets.push(edit_ip(&whole, |ip| ip.time_to_live = 1));
            if policy.contains("pass_protocols") {
                packets.push(edit_ip(&whole, |ip| ip.protocol = IpNumber::GRE));
            }
            let [first, last] = pieces(&whole, 56).try_into().unwrap();
            assert_eq!(rig.outcome(side, &first), (vec![], None));
            for packet in packets.iter().chain([&last]) {
                assert_eq!(
                    rig.outcome(side, packet),
                    (vec![], Some(Infrastructure)),
                    "{policy}: {from} to {to}"
                );
            }
            let explanation = explain(&mut rig, side, &whole);
            assert_eq!(explanation.outcome, Infrastructure.into());
            assert!(explanation.firewall.is_none(), "the firewall was not asked");
        }
        let to_node = error(*CLIENT.ip(), TIME_EXCEEDED, 0, &udp(NODE, CLIENT), TTL);
        assert_eq!(rig.outcome(Inside, &to_node), (vec![], Some(NoFlow)));
        assert!(rig.records().is_empty());
        assert!(rig.open(CLIENT).is_ok());
    }
}

#[test]
fn open_filtering_lets_in_no_node_and_leads_to_no_router() {
    let mut rig = rig("nat = { mapping = 'endpoint-independent', filtering = 'endpoint-independent' }");
    let external = rig.open(CLIENT).unwrap();
    assert_eq!(rig.inbound(&udp(NODE, external)), Err(Infrastructure));
    // A hairpin needs a mapping at its far end, which the router cannot get.
    assert_eq!(rig.outbound(&udp(ROUTER, external)), Err(Infrastructure));
    assert_eq!(rig.live_flows(), 1);
}

/// `traceroute` and path MTU discovery rely on them.
#[test]
fn a_routers_own_errors_pass() {
    let mut rig = rig("");
    let left = rig.send(Inside, &udp(CLIENT, SERVER)).unwrap();
    assert!(rig.send(Outside, &error(*NODE.ip(), TIME_EXCEEDED, 0, &left, TTL)).is_ok());
    assert!(rig.send(Inside, &error(*ROUTER.ip(), TIME_EXCEEDED, 0, &udp(SERVER, CLIENT), TTL)).is_ok());
}

#[test]
fn neither_a_forward_nor_an_open_port_leads_to_a_router() {
    let mut rig = Rig::new(&format!(
        "nat.mapping = 'endpoint-independent'\n nat.filtering = 'endpoint-independent'
         nat.forwards = [{{ protocol = 'udp', external = '198.18.0.1:80', inside = '{ROUTER}' }}]"
    ));
    let open = rig.open(SocketAddrV4::new(*ROUTER.ip(), 9)).unwrap();
    rig.pair.owner_mut().function_mut().set_infrastructure([*ROUTER.ip()].into_iter().collect());
    for external in ["198.18.0.1:80".parse().unwrap(), open] {
        assert_eq!(rig.inbound(&udp(SocketAddrV4::new(*SERVER.ip(), 9), external)), Err(Infrastructure));
    }
}
