//! What only `subscribers.realms` has: who is a subscriber, its class, its name, and the settings.

use std::net::IpAddr;

use keel_functions::{DropReason, Plan, Realm, SubscriberName, Wide};
use keel_packet::icmp_error::Complaint;
use keel_state::Side::{Inside, Outside};
use keel_state::{ShardId, Time};

use super::{OPEN, after_hops, from};
use crate::rig::{Rig, settings};
use crate::wire::{CLIENT, SERVER, subscriber, udp, with_port};

const BOTH: &str = "subscribers.realms = [
    { id = 300, prefixes = ['100.64.0.0/10'] }, { id = 301, prefixes = ['100.64.0.0/24', '10.0.0.0/8'] }
]";
const FIRST: Realm = Realm::Numbered(300);
const SECOND: Realm = Realm::Numbered(301);

/// It has no IPv6.
fn rig(changes: &str) -> Rig<Wide> {
    Rig::in_layout(1, &format!("{BOTH}\n{changes}"))
}

fn stand_in(name: &str) -> IpAddr {
    name.parse::<SubscriberName>().unwrap().network().addr()
}

#[test]
fn a_subscriber_is_an_address_in_its_own_realms_prefixes() {
    let (mut rig, other) = (rig(""), "10.0.0.1:1".parse().unwrap());
    assert!(rig.outbound(&from(SECOND, &udp(other, SERVER))).is_ok());
    for (realm, host) in [(Some(300), other), (None, other), (Some(302), CLIENT), (Some(0), CLIENT)] {
        assert_eq!(
            rig.outbound(&from(realm.map(Realm::Numbered), &udp(host, SERVER))),
            Err(DropReason::NotASubscriber)
        );
    }
    let external = rig.open(CLIENT).unwrap();
    assert_eq!(rig.outbound(&from(SECOND, &udp(CLIENT, other))), Err(DropReason::BetweenSubscribers));
    assert_eq!(rig.inbound(&udp(other, external)), Err(DropReason::SpoofedSource));
}

#[test]
fn each_has_its_own_quota_and_class_and_all_have_the_rules() {
    let mut rig = rig("subscribers.flow_limit = 1
         nat.pools = [{ name = 'other', addresses = ['198.18.9.9'] }]
         firewall.rules = [{ action = 'drop', source = '100.64.0.9' }]
         subscribers.classes = [{ name = 'some', realm = 301, prefixes = ['100.64.0.0/24'], pool = 'other', rules = [
             { action = 'drop', source = '100.64.0.8' }
         ] }]");
    for realm in [None, Some(FIRST), Some(SECOND)] {
        let mut open = |end| rig.outbound(&from(realm, &udp(end, SERVER))).map(|it| it.ip().octets()[3]);
        let due = if realm == Some(SECOND) { [Ok(9), Err(DropReason::Rule)] } else { [Ok(1); 2] };
        assert_eq!([open(CLIENT), open(subscriber(8, 1))], due);
        assert_eq!(
            [open(with_port(CLIENT, 1)), open(subscriber(9, 1))],
            [DropReason::Quota, DropReason::Rule].map(Err)
        );
    }
    assert_eq!(rig.pair.owner().function().plan().dead_rules(), [""; 0]);
}

#[test]
fn an_access_routers_error_finds_its_subscribers_shard() {
    let mut rig = Rig::<Wide>::in_layout(8, &format!("{BOTH}\n nat.pool = ['198.18.0.0/29']"));
    for host in (1..20).map(|number| subscriber(number, 1)) {
        rig.outbound(&from(FIRST, &udp(host, SERVER))).unwrap();
        let error = Complaint::TimeExceeded.about(&udp(SERVER, host), IpAddr::from([172, 16, 0, 1]));
        assert!(rig.send(Inside, &from(FIRST, &error)).is_ok());
    }
}

#[test]
fn no_ipv6_packet_passes_for_a_realms_subscriber() {
    let mut rig = super::rig("");
    let IpAddr::V6(address) = stand_in("100.64.0.7%16777215") else { panic!("it is IPv4") };
    let native = crate::ipv6::packets::udp(
        std::net::SocketAddrV6::new(address, 1, 0, 0),
        crate::ipv6::packets::SERVER,
    );
    for packet in [native, from(Realm::Softwire(address), &udp(CLIENT, SERVER))] {
        assert_eq!(rig.send(Inside, &packet), Err(DropReason::NotASubscriber));
    }
}

#[test]
fn a_capture_and_recent_drops_are_of_one_realm() {
    let (mut rig, address) =
        (rig("subscribers.flow_limit = 1\n path.icmp_errors = false"), stand_in("100.64.0.7%300"));
    rig.pair.transact(ShardId(0), |it, _| {
        it.remember_drops();
        it.tap(1, address, Time::NEVER).unwrap();
    });
    let (first, second) = (udp(CLIENT, SERVER), udp(with_port(CLIENT, 1), SERVER));
    let [_, external, _] = [None, Some(FIRST), Some(SECOND)].map(|realm| {
        let external = rig.outbound(&from(realm, &first)).unwrap();
        rig.send(Outside, &udp(SERVER, external)).unwrap();
        rig.outbound(&from(realm, &second)).unwrap_err();
        external
    });
    let [left, came] = [udp(external, SERVER), udp(SERVER, CLIENT)].map(|it| after_hops(1, &it));
    let due = [first, left, udp(SERVER, external), came, second];
    rig.pair.transact(ShardId(0), |it, state| {
        let caught = it.tap(1, address, Time::NEVER).unwrap().packets;
        assert_eq!(Vec::from_iter(caught.into_iter().map(|it| it.bytes)), due);
        let (room, drops) = it.account_of(state, address).unwrap();
        assert_eq!((&*room.subscriber, room.flows, room.pool.is_some()), ("100.64.0.7%300", 1, true));
        assert_eq!(Vec::from_iter(drops.iter().map(|it| (it.count, it.remote))), [(1, SERVER.into())]);
    });
}

#[test]
fn realms_come_and_go_in_a_running_cluster() {
    let only_first = format!("{OPEN}\n subscribers.realms = [{{ id = 300, prefixes = ['100.64.0.0/10'] }}]");
    let mut rig = Rig::<Wide>::in_layout(1, &only_first);
    let kept = rig.outbound(&from(FIRST, &udp(CLIENT, SERVER))).unwrap();
    let both = rig.apply(&format!("{OPEN}\n{BOTH}"));
    let ended = rig.outbound(&from(SECOND, &udp(CLIENT, SERVER))).unwrap();
    assert_eq!(rig.rejudge(), 0);
    assert!(!rig.apply(&only_first).has_subscribers_of(&both));
    assert_eq!(rig.rejudge(), 1);
    assert_eq!([kept, ended].map(|it| rig.send(Outside, &udp(SERVER, it)).is_ok()), [true, false]);
}

#[test]
fn a_name_is_read_as_it_is_written() {
    for name in ["100.64.0.7%1", "10.0.0.0%16777215"] {
        assert_eq!(name.parse::<SubscriberName>().unwrap().to_string(), name);
    }
    for wrong in ["100.64.0.7%0", "100.64.0.7%16777216", "100.64.0.7%", "100.64.0.0/24%1", "2001:db8::/56%1"]
    {
        assert!(wrong.parse::<SubscriberName>().is_err(), "{wrong}");
    }
}

#[test]
fn settings_that_cannot_work_are_refused() {
    let one = |id, prefix| format!("{{ id = {id}, prefixes = ['{prefix}'] }}");
    let realms = |entries: &[String]| format!("subscribers.realms = [{}]", entries.join(","));
    let class = |keys| {
        format!("{BOTH}\n subscribers.classes = [{{ name = 'a', prefixes = ['10.0.0.0/8'], {keys} }}]")
    };
    for (changes, words) in [
        (realms(&[one(0, "10.0.0.0/8")]), "`subscribers.realms[0].id` is 0"),
        (realms(&[one(1 << 24, "10.0.0.0/8")]), "lower it to 16777215"),
        (
            realms(&[one(7, "10.0.0.0/8"), one(7, "172.16.0.0/12")]),
            "[1].id` is 7, which an earlier entry has",
        ),
        (realms(&[one(7, "198.18.0.0/24")]), "which overlaps a pool"),
        (realms(&[one(7, "10.0.0.1/8")]), "write 10.0.0.0/8"),
        (format!("{BOTH}\n nat.enabled = false"), "but `subscribers.realms` needs it"),
        (class("realm = 7"), ".realm` is 7, and no realm has that `id`"),
        (class("realm = 300"), "has 10.0.0.0/8, which is not in `subscribers.realms`"),
        (class("realm = 301, translate = false"), "a realm's addresses mean nothing outside"),
    ] {
        let error = Plan::new(settings(&changes), 1).unwrap_err().to_string();
        assert!(error.contains(words), "{error}");
    }
    assert!(Plan::new(settings(&format!("{BOTH}\n subscribers.prefixes = []")), 1).is_ok());
}

#[test]
fn a_new_realm_cuts_no_flow_and_bars_only_the_realms_from_its_addresses() {
    let mut rig = rig(OPEN);
    let senders = [None, Some(FIRST)];
    let externals = senders.map(|realm| rig.outbound(&from(realm, &udp(CLIENT, SERVER))).unwrap());
    rig.apply(
        &(BOTH.replace("{ id = 300", "{ id = 7, prefixes = ['192.0.2.0/24'] }, { id = 300") + "\n" + OPEN),
    );
    for (realm, external) in senders.into_iter().zip(externals) {
        assert_eq!(rig.outbound(&from(realm, &udp(CLIENT, SERVER))), Ok(external));
        let due = super::to(realm, &after_hops(1, &udp(SERVER, CLIENT)));
        assert_eq!(rig.send(Outside, &udp(SERVER, external)), Ok(due));
        assert_eq!(rig.send(Outside, &udp(with_port(SERVER, 9), external)), Err(DropReason::SpoofedSource));
    }
    let refusals = senders.map(|realm| rig.outbound(&from(realm, &udp(with_port(CLIENT, 9), SERVER))).err());
    assert_eq!(refusals, [None, Some(DropReason::BetweenSubscribers)]);
    assert_eq!((rig.rejudge(), rig.inbound(&udp(SERVER, externals[0]))), (1, Ok(CLIENT)));
}
