//! Which lost routes keep a realm's flows (rule 9).

use keel_functions::Realm;
use keel_state::Side;

use super::{REALMS, from, rig};
use crate::partial_outages::routes;
use crate::wire::{CLIENT, SERVER, udp};

#[test]
fn a_softwire_lies_behind_the_route_to_its_tunnel_and_a_numbered_realm_behind_that_to_its_host() {
    for (realm, lost) in REALMS.into_iter().flat_map(|it| [(it, "2001:db8::/32"), (it, "100.64.0.0/10")]) {
        let mut rig = rig("");
        rig.send(Side::Inside, &from(realm, &udp(CLIENT, SERVER))).unwrap();
        rig.pair.set_cuts(&[routes(Side::Inside, lost)]);
        rig.wait(1000.0);
        let is_behind = matches!(realm, Realm::Softwire(_)) == lost.contains(':');
        assert_eq!(rig.sleepers(), usize::from(is_behind), "{realm}, {lost}");
    }
}

#[test]
fn a_server_lies_behind_its_outside_router_though_a_realm_has_its_address() {
    let mut rig = rig("subscribers.prefixes = ['10.0.0.0/8']");
    rig.send(Side::Inside, &udp("10.0.0.1:2000".parse().unwrap(), CLIENT)).unwrap();
    rig.pair.set_cuts(&[routes(Side::Outside, "100.64.0.0/10")]);
    rig.wait(1000.0);
    assert_eq!(rig.sleepers(), 1);
}
