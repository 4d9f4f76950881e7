//! The same conversations through NAT44 and NAT64, so that the tests of the one speak for the other.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddrV4};

use keel_functions::{BlockEvent, Layout, Sinks, SubscriberName};
use keel_state::ShardId;
use keel_state::Side::{Inside, Outside};

use super::v6::{self, forwarded, home};
use super::{OPEN, SERVER, as_sent, rig};
use crate::ipv6::same_as_ipv4::{Step, states, steps};
use crate::rig::Rig;
use crate::wire::{edit_ip, ends};

fn in_ipv6(step: &Step, inside: SocketAddrV4) -> Vec<u8> {
    let client = home(inside.ip().octets()[3], inside.port() as u8, inside.port());
    let (from, to) = if step.side == Inside { (client, SERVER) } else { (SERVER, client) };
    step.segment.as_ref().map_or_else(|| v6::udp_with(from, to, &[0; 600]), |it| v6::tcp(it, from, to))
}

/// Confirms what has been logged, and returns it.
pub fn logged(rig: &mut Rig<impl Layout>) -> Vec<BlockEvent> {
    let reports = rig.pair.take_reports();
    let events = Vec::from_iter(reports.iter().map(|(_, report)| BlockEvent::from_report(report).unwrap().0));
    events
        .iter()
        .for_each(|event| rig.pair.transact(ShardId(0), |it, state| it.confirm(state, event, Sinks::DISK)));
    events
}

#[test]
fn verdicts_ports_timeouts_and_the_log_are_the_same_through_takeovers() {
    let (shared, mut seen) = ("nat.mapping = 'endpoint-independent'", BTreeSet::new());
    for (seed, kind) in
        (0..).zip(["", "", shared, &format!("{shared}\n nat.filtering = 'address-dependent'"), OPEN, OPEN])
    {
        let settings = format!(
            "{kind}\n log.directory = 'unused'\n nat.port_block = 1\n nat.port_rest_s = 50\n subscribers.flow_limit = 3
             timeouts = {{ udp_s = 80, tcp_s = 180, tcp_transitory_s = 40 }}"
        );
        let (mut nat44, mut nat64) = (Rig::new(&settings), rig(&settings));
        nat64.pair.parks = seed % 2 == 1;
        for (number, step) in steps(seed).enumerate() {
            nat44.wait(step.wait_s);
            nat64.wait(step.wait_s);
            let sent = step.in_ipv4(&nat44);
            let due = nat44.send_as_it_is(step.side, &sent);
            if step.side == Inside {
                let left = nat64.send_as_it_is(Inside, &in_ipv6(&step, ends(&sent).0));
                let unaged = |due: Vec<u8>| edit_ip(&due, |ip| ip.time_to_live += 1);
                assert_eq!(due.clone().map(|due| as_sent(&unaged(due), left.as_ref().unwrap())), left);
            } else {
                assert_eq!(
                    nat64.send_as_it_is(Outside, &sent),
                    due.clone().map(|due| forwarded(&in_ipv6(&step, ends(&due).1)))
                );
            }
            let renamed = |event: BlockEvent| {
                let number = event.subscriber.id().ipv4().as_ref().map_or(0, |it: &Ipv4Addr| it.octets()[3]);
                BlockEvent { subscriber: SubscriberName::of_prefix(*home(number, 0, 0).ip(), 56), ..event }
            };
            let events = logged(&mut nat64);
            assert_eq!(events, Vec::from_iter(logged(&mut nat44).into_iter().map(renamed)));
            assert_eq!(states(&nat64), states(&nat44));
            if number % 200 == 199 {
                nat44.take_over();
                nat64.take_over();
            }
            seen.extend(
                events
                    .iter()
                    .map(|it| format!("{:?}", it.happening))
                    .chain(due.err().map(|it| format!("{it:?}"))),
            );
            seen.extend(
                nat64.records().iter().map(|it| format!("{} from {:?}", it.state_name(), it.opener())),
            );
        }
    }
    let wanted = [
        "Assigned",
        "Released",
        "Quota",
        "OutOfWindow",
        "established from Inside",
        "resting from Inside",
        "opening from Outside",
    ];
    assert!(wanted.iter().all(|&it| seen.contains(it)), "{seen:?}");
}
