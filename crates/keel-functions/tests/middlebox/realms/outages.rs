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
        assert_eq!(rig.live_flows(), usize::from(is_behind), "{realm}, {lost}");
    }
}
