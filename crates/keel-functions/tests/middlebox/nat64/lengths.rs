//! What is left of a prefix that is removed, and added again with another `subscriber_length`.

use std::net::{SocketAddrV4, SocketAddrV6};

use keel_functions::DropReason::NoFlow;
use keel_functions::Happening::Assigned;
use keel_functions::{Outcome, Sinks, Wide};
use keel_state::Side::Inside;

use super::v6::{self, home};
use super::{OPEN, PREFIX, SERVER};
use crate::block_log::deliver;
use crate::explain::explain;
use crate::ipv6::with_prefixes;
use crate::realms::{AFTR, in_tunnel};
use crate::rig::Rig;
use crate::wire;

fn with_length(length: u8, changes: &str) -> String {
    with_prefixes(
        &format!("{{ prefix = '2001:db8:100::/40', subscriber_length = {length} }}"),
        &format!("{PREFIX}\n ipv6.ds_lite.address = '{AFTR}'\n log.directory = 'unused'\n {changes}"),
    )
}

fn without_prefix(changes: &str) -> String {
    with_length(56, changes).replace("db8:100::", "db8:200::")
}

fn by_nat64(host: SocketAddrV6) -> Vec<u8> {
    v6::udp(host, SERVER)
}

fn by_ds_lite(host: SocketAddrV6) -> Vec<u8> {
    in_tunnel(
        [*host.ip(), AFTR],
        &wire::udp(SocketAddrV4::new([192, 168, 1, 2].into(), host.port()), wire::SERVER),
    )
}

#[test]
fn a_host_gets_a_block_that_is_logged_for_its_new_prefix() {
    for changes in ["", OPEN] {
        for packet_from in [by_nat64, by_ds_lite] {
            for (old, new) in [(56, 64), (64, 56)] {
                for (earlier, network, port) in [(0, 0, 1), (1, 1, 1), (0, 1, 1), (1, 0, 2)] {
                    let mut rig = Rig::<Wide>::in_layout(1, &with_length(old, changes));
                    rig.outbound(&packet_from(home(7, earlier, 1))).unwrap();
                    rig.apply(&without_prefix(changes));
                    assert_eq!(rig.rejudge(), 1);
                    let plan = rig.apply(&with_length(new, changes));
                    deliver(&mut rig, Sinks::DISK);
                    rig.take_over();

                    let host = home(7, network, port);
                    let outcome = explain(&mut rig, Inside, &packet_from(host)).outcome;
                    assert!(matches!(outcome, Outcome::Forwarded { port_is_drawn: true, .. }));
                    let block = plan.block_around(rig.outbound(&packet_from(host)).unwrap().port()).unwrap();
                    let [event] = deliver(&mut rig, Sinks::DISK)[..] else { panic!("no block was logged") };
                    assert_eq!(
                        (event.happening, event.subscriber.network(), event.block.port()),
                        (Assigned, plan.prefix_around((*host.ip()).into()), block[0])
                    );
                    let second = rig.outbound(&packet_from(home(7, network, 9))).unwrap();
                    assert_eq!(plan.block_around(second.port()), Some(block));
                    [301.0, 121.0].into_iter().for_each(|seconds| rig.wait(seconds));
                    deliver(&mut rig, Sinks::DISK);
                    assert_eq!(rig.records(), []);
                }
            }
        }
    }
}

#[test]
fn a_flow_that_an_interrupted_rejudge_has_left_is_forbidden_and_its_port_gets_no_other() {
    let (mut rig, host) = (Rig::<Wide>::in_layout(1, &with_length(56, OPEN)), home(7, 1, 1));
    let external = rig.outbound(&by_nat64(host)).unwrap();
    rig.apply(&without_prefix(OPEN));
    rig.apply(&with_length(64, OPEN));
    let other = wire::with_port(wire::SERVER, 9);
    assert_eq!(rig.outbound(&v6::udp(host, super::embedded(other))), Err(NoFlow));
    assert_eq!(rig.inbound(&wire::udp(other, external)), Err(NoFlow));
    assert_eq!(rig.rejudge(), 1);
    assert_ne!(rig.outbound(&by_nat64(host)).unwrap(), external);
}
