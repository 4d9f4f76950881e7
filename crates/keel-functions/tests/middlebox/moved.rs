//! A subscriber that the policy has put in another shard, while its flows wait in the old one for `--rejudge`.

use std::net::{Ipv4Addr, SocketAddrV4};

use keel_functions::DropReason::{NoFlow, OutOfWindow};
use keel_functions::{Forward, ForwardedPort, Outcome, Protocol};
use keel_state::ShardId;
use keel_state::Side::Outside;

use crate::pcp::{ON, granted, map};
use crate::rig::{Rig, explain};
use crate::wire::{CLIENT, SERVER, Tcp, udp, with_port};

const POOL: &str = "nat.pool = ['198.18.0.0/30']\n";
const SPARE: &str = "nat.pools = [{ name = 'spare', addresses = ['198.18.1.0/31'] }]\n";

/// A cluster of two shards, the settings that put the client in its other shard, and the address that it has there.
///
/// That is one of the founding pool or a later one, by 1:1 NAT or by a layout.
fn moves(settings: &str) -> impl Iterator<Item = (Rig, String, Ipv4Addr)> {
    [(0, false), (1, false), (1, true)].into_iter().map(move |(pool, is_layout)| {
        let settings = format!("{POOL}{SPARE}{settings}\n");
        let rig = Rig::sharded(2, &settings);
        let plan = rig.pair.owner().function().plan();
        let is_elsewhere = |&it: &Ipv4Addr| plan.shard_of_external(it).is_some_and(|it| it != home(&rig));
        let address = (0..4).map(|host| Ipv4Addr::new(198, 18, pool, host)).find(is_elsewhere).unwrap();
        let change = match is_layout {
            true => format!(
                "subscribers.classes = [{{ name = 'fixed', prefixes = ['100.64.0.7'], pool = 'spare',
                    deterministic = [{{ inside = '100.64.0.7', external = '{address}' }}] }}]"
            ),
            false => format!("nat.one_to_one = [{{ external = '{address}', inside = '100.64.0.7' }}]"),
        };
        (rig, settings + &change, address)
    })
}

fn home(rig: &Rig) -> ShardId {
    rig.pair.owner().function().plan().shard_of_subscriber(*CLIENT.ip())
}

#[test]
fn a_syn_to_its_lease_replaces_no_connection() {
    for (mut rig, moved, _) in moves(ON) {
        let mut request = map(CLIENT, 0, 3600);
        request[36] = Protocol::Tcp as u8;
        let (external, _) = granted(&mut rig, &request).unwrap();
        rig.inbound(&Tcp::syn(1).between(SERVER, external)).unwrap();
        rig.outbound(&Tcp::rst(0).ack(2).between(CLIENT, SERVER)).unwrap();
        rig.apply(&moved);
        let records = rig.records();
        assert_eq!(rig.inbound(&Tcp::syn(900_000_000).between(SERVER, external)), Err(OutOfWindow));
        assert_eq!(rig.records(), records);
    }
}

#[test]
fn a_late_answer_opens_no_connection() {
    for (mut rig, moved, _) in moves("") {
        let external = rig.outbound(&Tcp::syn(1000).between(CLIENT, SERVER)).unwrap();
        rig.inbound(&Tcp::syn(5000).ack(1001).between(SERVER, external)).unwrap();
        for segment in [Tcp::syn(1000), Tcp::rst(1001)] {
            rig.outbound(&segment.between(CLIENT, SERVER)).unwrap();
        }
        rig.apply(&moved);
        let (records, answer) = (rig.records(), Tcp::syn(900_000_000).ack(1001).between(SERVER, external));
        assert_eq!(rig.inbound(&answer), Err(NoFlow));
        assert_eq!(rig.records(), records);
    }
}

#[test]
fn its_old_shard_says_nothing_of_its_room() {
    for (mut rig, moved, _) in moves("") {
        let (external, old) = (rig.open(CLIENT).unwrap(), home(&rig));
        rig.apply(&moved);
        let explained = explain(&mut rig, Outside, &udp(SERVER, external));
        assert!(explained.flow.is_some() && explained.room.is_none(), "{explained:?}");
        for (shard, is_known) in [(old, false), (home(&rig), true)] {
            rig.pair.transact(shard, |function, state| {
                assert_eq!(function.account_of(state, (*CLIENT.ip()).into()).is_some(), is_known);
            });
        }
    }
}

#[test]
fn its_old_port_lets_no_caller_in() {
    for filtering in ["endpoint-independent", "address-dependent"] {
        let sharing = format!("nat.mapping = 'endpoint-independent'\n nat.filtering = '{filtering}'");
        for (mut rig, moved, _) in moves(&sharing) {
            let (external, peer) = (rig.open(CLIENT).unwrap(), with_port(SERVER, 1));
            rig.inbound(&udp(peer, external)).unwrap();
            rig.apply(&moved);
            // The pass has come to one flow, and the other still keeps the mapping.
            rig.end_flows(|it| it.remote() == peer);
            let explained = explain(&mut rig, Outside, &udp(peer, external));
            assert!(matches!(explained.outcome, Outcome::Dropped { .. }), "{explained:?}");
            assert_eq!(rig.inbound(&udp(peer, external)), Err(NoFlow));
            assert_eq!((rig.rejudge(), rig.live_flows()), (1, 0));
        }
    }
}

#[test]
fn no_port_of_another_shards_address_is_free() {
    for (rig, _, address) in moves("") {
        let (owner, external) = (rig.pair.owner(), SocketAddrV4::new(address, 5000));
        let (plan, forward) = (owner.function().plan(), Forward::new(Protocol::Udp, external, CLIENT));
        let port_in = |shard| owner.store(shard).unwrap().derived().port_of(plan, &forward);
        let its_own = plan.shard_of_external(address).unwrap();
        assert_eq!([home(&rig), its_own].map(port_in), [ForwardedPort::Taken, ForwardedPort::Free]);
    }
}
