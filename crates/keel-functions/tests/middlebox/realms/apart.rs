//! What holds for every kind of realm.

use std::collections::BTreeSet;
use std::net::SocketAddrV4;

use keel_functions::{DropReason, Outcome, Realm, Wide};
use keel_packet::icmp_error::Complaint;
use keel_state::Side::{Inside, Outside};
use keel_state::{BurstFunction, NetworkFunction, ShardId};

use super::{OPEN, REALMS, after_hops, from, rig, to, with_realms};
use crate::fragments::pieces;
use crate::rig::Rig;
use crate::wire::{CLIENT, SERVER, Tcp, edit_ip, ends, ping, pong, subscriber, udp, udp_with, with_port};

fn all() -> impl Iterator<Item = Option<Realm>> + Clone {
    REALMS.map(Some).into_iter().chain([None])
}

/// Opens the same flow from each realm, and from none.
fn open_all(rig: &mut Rig<Wide>) -> Vec<(Option<Realm>, SocketAddrV4)> {
    all().map(|realm| (realm, rig.outbound(&from(realm, &udp(CLIENT, SERVER))).unwrap())).collect()
}

#[test]
fn the_same_ends_get_other_ports_and_only_their_own_answers_through_a_takeover() {
    type Maker = fn(SocketAddrV4, SocketAddrV4) -> Vec<u8>;
    let tcp: [Maker; 2] = [|a, b| Tcp::syn(1).between(a, b), |a, b| Tcp::syn(9).ack(2).between(a, b)];
    for (settings, [question, answer]) in
        ["", OPEN].into_iter().flat_map(|it| [(it, tcp), (it, [udp; 2]), (it, [ping, pong])])
    {
        let mut rig =
            Rig::<Wide>::in_layout(2, &with_realms(&format!("{settings}\n nat.pool = ['198.18.0.0/31']")));
        let ports =
            Vec::from_iter(all().map(|realm| rig.outbound(&from(realm, &question(CLIENT, SERVER))).unwrap()));
        assert_eq!(BTreeSet::from_iter(&ports).len(), ports.len());
        rig.pair.take_over();
        for (realm, external) in all().zip(ports) {
            let due = to(realm, &after_hops(1, &answer(SERVER, CLIENT)));
            assert_eq!(rig.send(Outside, &answer(SERVER, external)), Ok(due));
            assert_eq!(rig.outbound(&from(realm, &question(CLIENT, SERVER))), Ok(external));
        }
    }
}

#[test]
fn realms_reach_each_other_only_by_a_hairpin() {
    let mut rig = rig(OPEN);
    let flows = open_all(&mut rig);
    for &(caller, own) in &flows {
        let direct = from(caller, &udp(CLIENT, subscriber(9, 5000)));
        assert_eq!(rig.outcome(Inside, &direct), (vec![], Some(DropReason::BetweenSubscribers)));
        for &(called, external) in &flows {
            let due = to(called, &after_hops(2, &udp(own, CLIENT)));
            assert_eq!(
                rig.outcome(Inside, &from(caller, &udp(CLIENT, external))),
                (vec![(Inside, due)], None)
            );
        }
    }
}

#[test]
fn a_segment_that_takes_the_slow_path_is_checked_as_ipv4() {
    let mut rig = rig(OPEN);
    let [caller, .., called] = REALMS;
    let external = rig.outbound(&from(called, &Tcp::syn(1).between(CLIENT, SERVER))).unwrap();
    let mut syn = from(caller, &Tcp::syn(1).between(CLIENT, external));
    assert_eq!(rig.outcome(Inside, &syn).0.len(), 1);
    *syn.last_mut().unwrap() ^= 1;
    assert_eq!(rig.outcome(Inside, &syn), (vec![], Some(DropReason::MalformedTcpChecksum)));
}

#[test]
fn fragments_that_look_alike_are_joined_only_within_their_realm() {
    let mut rig = rig("");
    let flows = open_all(&mut rig);
    let halves = |source, destination, fill| pieces(&udp_with(source, destination, &[fill; 900]), 504);
    for ((realm, _), fill) in flows.iter().zip(0..) {
        assert_eq!(rig.outcome(Inside, &from(*realm, &halves(CLIENT, SERVER, fill)[0])), (vec![], None));
    }
    for (&(realm, external), fill) in flows.iter().zip(0..) {
        let (left, _) = rig.outcome(Inside, &from(realm, &halves(CLIENT, SERVER, fill)[1]));
        let payload = Vec::from_iter(left.iter().flat_map(|(_, piece)| piece[20..].to_vec()));
        assert_eq!(payload, udp_with(external, SERVER, &[fill; 900])[20..]);

        let came =
            Vec::from_iter(halves(SERVER, external, fill).iter().flat_map(|it| rig.outcome(Outside, it).0));
        let due = halves(SERVER, CLIENT, fill).into_iter().map(|it| (Inside, to(realm, &after_hops(1, &it))));
        assert_eq!(came, Vec::from_iter(due));
    }
}

#[test]
fn an_icmp_error_finds_only_a_flow_of_its_own_realm() {
    let error = |packet: Vec<u8>| Complaint::HostUnreachable.about(&packet, *ends(&packet).1.ip());
    for owner in all() {
        let mut rig = rig("");
        let external = rig.outbound(&from(owner, &udp(CLIENT, SERVER))).unwrap();
        for sender in all() {
            let due = (sender == owner).then(|| after_hops(1, &error(udp(SERVER, external))));
            assert_eq!(
                rig.send(Inside, &from(sender, &error(udp(SERVER, CLIENT)))),
                due.ok_or(DropReason::NoFlow)
            );
        }
        let due = to(owner, &after_hops(1, &error(udp(CLIENT, SERVER))));
        assert_eq!(rig.send(Outside, &error(udp(external, SERVER))), Ok(due));
    }
}

#[test]
fn an_address_of_a_realm_never_leaves_untranslated() {
    let mut rig = rig("nat.bypass = [{ destination = '192.0.2.0/24' }]\n firewall.pass_protocols = [132]");
    let sctp = edit_ip(&udp(CLIENT, SERVER), |ip| ip.protocol = 132.into());
    assert_eq!((rig.open(CLIENT), rig.send(Inside, &sctp).is_ok()), (Ok(CLIENT), true));
    for realm in REALMS {
        assert_eq!(rig.outbound(&from(realm, &udp(CLIENT, SERVER))).unwrap().ip().octets(), [198, 18, 0, 1]);
        for protocol in [132, 4] {
            let other = edit_ip(&sctp, |ip| ip.protocol = protocol.into());
            assert_eq!(rig.send(Inside, &from(realm, &other)), Err(DropReason::UnsupportedProtocol));
        }
    }
}

#[test]
fn gre_is_translated_and_a_forward_is_for_no_realm() {
    let gre = |source, destination| {
        edit_ip(&[&udp(source, destination)[..20], &[0; 8]].concat(), |ip| ip.protocol = 47.into())
    };
    let forward =
        "nat.forwards = [{ protocol = 'udp', external = '198.18.0.1:80', inside = '100.64.0.7:5000' }]";
    let forwarded = "198.18.0.1:80".parse().unwrap();
    for realm in REALMS {
        let mut bypassing =
            rig("nat.bypass = [{ destination = '192.0.2.0/24' }]\n firewall.pass_protocols = [47]");
        assert_eq!(
            bypassing.send(Inside, &from(realm, &gre(CLIENT, SERVER))),
            Ok(after_hops(1, &gre(forwarded, SERVER)))
        );
        assert_eq!(
            bypassing.send(Outside, &gre(SERVER, forwarded)),
            Ok(to(realm, &after_hops(1, &gre(SERVER, CLIENT))))
        );

        let mut rig = rig(forward);
        assert_ne!(rig.outbound(&from(realm, &udp(CLIENT, SERVER))).unwrap(), forwarded);
        assert_eq!(rig.send(Outside, &udp(SERVER, forwarded)), Ok(after_hops(1, &udp(SERVER, CLIENT))));
    }
}

#[test]
fn an_envelope_from_outside_is_not_opened() {
    let mut rig = rig(OPEN);
    let (flows, records) = (open_all(&mut rig), rig.records());
    for realm in REALMS {
        for packet in [udp(CLIENT, SERVER), udp(SERVER, CLIENT), udp(SERVER, flows[0].1)] {
            assert!(rig.send(Outside, &from(realm, &packet)).is_err());
            assert!(rig.send(Outside, &to(realm, &packet)).is_err());
        }
    }
    assert_eq!(rig.records(), records);
}

#[test]
fn a_flow_has_one_hash_and_is_parked_with_its_envelope() {
    let rig = rig("");
    let function = rig.pair.owner().function();
    for realm in REALMS {
        let [short, long] = [0, 1000].map(|len| from(realm, &udp_with(CLIENT, SERVER, &vec![0; len])));
        assert_eq!(function.flow_hash(&short), function.flow_hash(&long));
        assert_eq!(function.headers_len(Inside, &long), Some(short.len()));
        assert!(function.opens_flow(Inside, &from(realm, &Tcp::syn(0).between(CLIENT, SERVER))));
    }
}

#[test]
fn an_explanation_names_the_realm() {
    let mut rig = rig(OPEN);
    for (realm, external) in open_all(&mut rig) {
        let stranger = with_port(SERVER, 9);
        for (side, packet, due) in [
            (Inside, from(realm, &udp(CLIENT, SERVER)), [external, SERVER]),
            (Outside, udp(SERVER, external), [SERVER, CLIENT]),
            (Outside, udp(stranger, external), [stranger, CLIENT]),
        ] {
            rig.pair.transact(ShardId(0), |it, state| {
                let told = it.explain(state, side, false, &packet, [0; 32]);
                let Outcome::Forwarded { source, destination, .. } = told.outcome else { panic!("{told:?}") };
                assert_eq!((told.realm, [source, destination]), (realm, due.map(Into::into)));
            });
        }
    }
}

/// A block has only 32 bits for its holder, in which `100.64.0.6%1` and `100.64.0.7` are alike.
#[test]
fn a_forward_waits_for_the_block_of_any_subscriber_in_a_realm() {
    let mut rig = rig("");
    let (left, _) = rig.outcome(Inside, &from(Realm::Numbered(1), &udp(subscriber(6, 9), SERVER)));
    let (taken, _) = ends(&left[0].1);
    let beside = with_port(taken, taken.port() ^ 1);
    let forward = format!("{{ protocol = 'udp', external = '{beside}', inside = '{CLIENT}' }}");
    rig.apply(&with_realms(&format!("nat.forwards = [{forward}]")));
    assert_eq!(rig.inbound(&udp(SERVER, beside)), Err(DropReason::NoFlow));
    [301.0, 121.0].into_iter().for_each(|seconds| rig.wait(seconds));
    assert_eq!(rig.inbound(&udp(SERVER, beside)), Ok(CLIENT));
}

#[test]
fn in_an_overload_pings_and_tunnels_go_on_but_open_no_flow() {
    let gre = |to| edit_ip(&udp(CLIENT, to), |ip| ip.protocol = 47.into());
    let elsewhere = "192.0.2.2:0".parse().unwrap();
    for realm in REALMS {
        for [old, new] in [[SERVER, elsewhere].map(|to| ping(CLIENT, to)), [SERVER, elsewhere].map(gre)] {
            let mut rig = rig("");
            rig.send(Inside, &from(realm, &old)).unwrap();
            rig.pair.owner_mut().set_load(keel_state::Load::Behind);
            assert_eq!([old, new].map(|it| rig.pair.send(Inside, &from(realm, &it)).len()), [1, 0]);
        }
    }
}
