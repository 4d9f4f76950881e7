//! NAT64's settings, classes and rules, changes to them, and its explanations.

use keel_functions::DropReason::{NoFlow, Rule, Untranslatable};
use keel_functions::{Outcome, Plan, Wide};
use keel_state::Side::{Inside, Outside};

use super::v6::{self, CLIENT, at, forwarded, home};
use super::{OPEN, SERVER, rig, with_flow, with_nat64};
use crate::explain::explain;
use crate::ipv6::{HOMES, with_prefixes};
use crate::rig::{Rig, settings};
use crate::wire::{self, Tcp};

#[test]
fn it_is_turned_on_and_its_prefix_is_replaced_with_no_flow_lost() {
    let mut rig = Rig::<Wide>::in_layout(1, &with_prefixes(HOMES, OPEN));
    rig.apply(&with_nat64(OPEN));
    let [moves, stays] =
        [CLIENT, home(8, 0, 1)].map(|client| rig.outbound(&v6::udp(client, SERVER)).unwrap());
    rig.apply(&with_nat64(&format!(
        "ipv6.nat64.prefixes = ['2001:db8:64::/96', '2001:db8:65::/48']\n{OPEN}"
    )));
    let renumbered = |port| at("2001:db8:65:c000:2:100::", port);
    assert_eq!(rig.outbound(&v6::udp(CLIENT, renumbered(443))), Ok(moves));
    rig.take_over();
    let from = |port, external| wire::udp(wire::with_port(wire::SERVER, port), external);
    assert_eq!(rig.send(Outside, &from(443, stays)), Ok(forwarded(&v6::udp(SERVER, home(8, 0, 1)))));
    assert_eq!(rig.outbound(&v6::udp(CLIENT, renumbered(8))), Ok(moves));

    rig.apply(&with_nat64(&format!("ipv6.nat64.prefixes = ['2001:db8:65::/48']\n{OPEN}")));
    assert_eq!((rig.rejudge(), rig.send(Outside, &from(443, stays))), (1, Err(NoFlow)));
    for port in [443, 9] {
        assert_eq!(rig.send(Outside, &from(port, moves)), Ok(forwarded(&v6::udp(renumbered(port), CLIENT))));
    }
}

#[test]
fn new_flows_from_outside_come_by_the_prefix_that_was_last_used_unless_that_is_gone() {
    let offering = |prefixes: &str| with_nat64(&format!("ipv6.nat64.prefixes = [{prefixes}]\n{OPEN}"));
    let renumbered = |port| at("2001:db8:65::c000:201", port);
    for has_moved in [true, false] {
        let (mut rig, external) = with_flow(OPEN);
        rig.apply(&offering("'2001:db8:64::/96', '2001:db8:65::/96'"));
        match has_moved {
            true => assert_eq!(rig.outbound(&v6::udp(CLIENT, renumbered(443))), Ok(external)),
            false => _ = rig.apply(&offering("'2001:db8:65::/96'")),
        }
        rig.take_over();
        let came = rig.send(Outside, &wire::udp(wire::with_port(wire::SERVER, 9), external));
        assert_eq!(came, Ok(forwarded(&v6::udp(renumbered(9), CLIENT))));
    }
}

#[test]
fn a_caller_on_the_ports_of_a_closed_connection_comes_by_a_prefix_that_is_listed() {
    let mut rig = rig(OPEN);
    let external = rig.outbound(&v6::tcp(&Tcp::syn(0), CLIENT, SERVER)).unwrap();
    rig.send(Outside, &Tcp::syn(0).ack(1).between(wire::SERVER, external)).unwrap();
    rig.outbound(&v6::tcp(&Tcp::fin(1).ack(1), CLIENT, SERVER)).unwrap();
    rig.send(Outside, &Tcp::fin(1).ack(2).between(wire::SERVER, external)).unwrap();
    rig.outbound(&v6::tcp(&Tcp::at(2).ack(2), CLIENT, SERVER)).unwrap();
    rig.apply(&with_nat64(&format!("ipv6.nat64.prefixes = ['2001:db8:65::/96']\n{OPEN}")));
    let syn = Tcp::syn(5_000_000);
    let came = rig.send(Outside, &syn.between(wire::SERVER, external));
    assert_eq!(came, Ok(forwarded(&v6::tcp(&syn, at("2001:db8:65::c000:201", 443), CLIENT))));
}

#[test]
fn to_keep_none_of_its_prefixes_ends_flows() {
    let plan = |text: &str| Plan::new(settings(text), 1).unwrap();
    let offering = |prefixes: &str| plan(&with_nat64(&format!("ipv6.nat64.prefixes = [{prefixes}]")));
    let [old, both, new] =
        ["'64:ff9b::/96'", "'64:ff9b::/96', '64:ff9b:1::/96'", "'64:ff9b:1::/96'"].map(offering);
    let none = plan(&with_prefixes(HOMES, ""));
    assert!(old.has_subscribers_of(&none) && both.has_subscribers_of(&old) && new.has_subscribers_of(&both));
    assert!(!none.has_subscribers_of(&old) && !new.has_subscribers_of(&old));
}

#[test]
fn the_outside_opens_no_flow_that_a_rejudge_would_end() {
    let class =
        "subscribers.classes = [{ name = 'modern', prefixes = ['2001:db8:100::/48'], translate = false }]";
    for policy in [with_nat64(&format!("{class}\n{OPEN}")), with_prefixes(HOMES, OPEN)] {
        let (mut rig, external) = with_flow(OPEN);
        rig.apply(&policy);
        assert_eq!(
            rig.send(Outside, &wire::udp(wire::with_port(wire::SERVER, 9), external)),
            Err(Untranslatable)
        );
        assert_eq!(rig.rejudge(), 1);
    }
}

#[test]
fn a_class_has_its_pool_its_rules_or_no_nat64_at_all() {
    let mut rig = rig("subscribers.prefixes = []
        nat.pools = [{ name = 'firms', addresses = ['198.18.1.1'] }]
        firewall.rules = [{ action = 'drop', source = '2001:db8:100:300::/56', destination = '192.0.2.0/24' }]
        subscribers.classes = [
            { name = 'firm', prefixes = ['2001:db8:100:100::/56'], pool = 'firms' },
            { name = 'modern', prefixes = ['2001:db8:100:200::/56'], translate = false },
        ]");
    let addresses =
        [0, 1, 2, 3].map(|n| rig.outbound(&v6::udp(home(n, 0, 1), SERVER)).map(|it| it.ip().octets()));
    assert_eq!(addresses, [Ok([198, 18, 0, 1]), Ok([198, 18, 1, 1]), Err(Untranslatable), Err(Rule)]);
    assert!([2, 3].iter().all(|&n| rig.send(Inside, &v6::udp(home(n, 0, 1), v6::SERVER)).is_ok()));
}

#[test]
fn an_explanation_has_the_ends_in_both_families() {
    let (mut rig, external) = with_flow("");
    for (side, packet, due) in [
        (Inside, v6::udp(CLIENT, SERVER), [external.into(), wire::SERVER.into()]),
        (Outside, wire::udp(wire::SERVER, external), [SERVER.into(), CLIENT.into()]),
    ] {
        let explanation = explain(&mut rig, side, &packet);
        let Outcome::Forwarded { source, destination, .. } = explanation.outcome else {
            panic!("{explanation:?}")
        };
        let room = explanation.room.unwrap();
        assert_eq!(
            ([source, destination], &room.subscriber[..], room.blocks),
            (due, "2001:db8:100:700::/56", 1)
        );
        assert_eq!(room.pool.as_deref(), Some("default"));
    }
}

#[test]
fn bad_settings_are_refused_with_a_remedy() {
    let prefixes = |list: &str| format!("ipv6.nat64.prefixes = [{list}]");
    let small_pool = "nat.pools = [{ name = 'few', addresses = ['198.18.1.1'] }]
        subscribers.classes = [{ name = 'firm', prefixes = ['2001:db8:100::/48'], pool = 'few' }]";
    for (changes, words) in [
        (&prefixes("")[..], "has 0 prefixes; list from 1 to 8"),
        (&prefixes("'64:ff9b::/95'"), "has 64:ff9b::/95; use a /96"),
        (&prefixes("'64:ff9b::'"), "has 64:ff9b::/128; use a /96"),
        (&prefixes("'64:ff9b::1/96'"), "64:ff9b::/96"),
        (&prefixes("'::ffff:0:0/96'"), "or a unicast prefix of your own"),
        (&prefixes("'2001:db8:64:0:100::/96'"), "bits 64 to 71"),
        (&prefixes("'2001:db8:100::/96'"), "overlaps 2001:db8:100::/40 in `ipv6.prefixes`"),
        (&prefixes("'64:ff9b::/96', '64:ff9b::/64'"), "overlaps 64:ff9b::/96 in `ipv6.nat64.prefixes`"),
        ("ipv6.nat64.lowest_ipv6_mtu = 1279", "is 1279; choose from 1280"),
        ("nat.enabled = false", "`[ipv6.nat64]` needs it"),
        (
            "firewall.rules = [{ action = 'drop', destination = '2001:db8:64::a00:0/104' }]",
            "rules see the IPv4 addresses",
        ),
        (small_pool, "the NAT64 subscribers of 2001:db8:100::/48 may be in any"),
    ] {
        let refusal =
            Plan::new(settings(&with_nat64(&format!("nat.pool = ['198.18.0.0/30']\n{changes}"))), 2)
                .unwrap_err()
                .to_string();
        assert!(refusal.contains(words), "{refusal}");
    }
}
