//! Routers that go on forwarding without BFD.

use keel_cluster::{Forwarding, Routers};
use keel_state::{Cut, Side};

use crate::cluster::Cluster;

fn without_bfd(cluster: &mut Cluster, forwarding: &Forwarding) {
    for node in &mut cluster.nodes {
        node.set_routers(Routers::Lost);
        node.set_forwarding(forwarding.clone());
    }
    cluster.run(100);
}

#[test]
fn workers_are_told_of_what_has_stopped_and_not_of_bfd() {
    let mut cluster = Cluster::new(3, 2, 12);
    let ipv4 = Cut::Routes(Side::Outside, ["0.0.0.0/0".parse().unwrap()].into_iter().collect());
    let all = Forwarding { on_each_side: true, ..Forwarding::default() };
    for (forwarding, unrouted, cuts) in [
        (Forwarding { lost: vec![ipv4.clone()], ..all.clone() }, 0, vec![ipv4.clone()]),
        // Hairpins go on passing, so the shards have no outage.
        (
            Forwarding { on_the_inside: true, lost: vec![ipv4], ..Forwarding::default() },
            0,
            vec![Cut::of_side(Side::Outside)],
        ),
        (Forwarding { is_doubtful: true, ..all.clone() }, 0, vec![Cut::Suspected]),
        (Forwarding::default(), 3, vec![]),
        (all, 0, vec![]),
    ] {
        without_bfd(&mut cluster, &forwarding);
        assert_eq!((cluster.unrouted.len(), &cluster.cuts.last().unwrap().1), (unrouted, &cuts));
    }
}

#[test]
fn peers_hear_of_the_routers_that_send_to_one_node() {
    let mut cluster = Cluster::new(3, 2, 12).in_newest_format();
    without_bfd(&mut cluster, &Forwarding::default());
    cluster.nodes[0].set_forwarding(Forwarding { senders: vec![7], ..Forwarding::default() });
    cluster.run(20);
    let heard = cluster.nodes.iter().map(|it| Vec::from_iter(it.peers_senders().map(|(_, tag)| tag)));
    assert_eq!(Vec::from_iter(heard), [vec![], vec![7], vec![7]]);
}

#[test]
fn a_router_without_bgp_is_lost_while_every_node_in_the_routes_is_starved_by_it() {
    let mut cluster = Cluster::new(4, 2, 12).in_newest_format();
    let cut = Cut::of_side(Side::Outside);
    cluster.nodes[3].set_routers(Routers::Lost);
    cluster.run(1000);
    for (tags, is_lost) in [([1, 1, 2], false), ([1, 1, 1], true), ([2, 1, 1], false)] {
        for (node, tag) in cluster.nodes.iter_mut().zip(tags) {
            node.set_forwarding(Forwarding { starved: vec![(tag, cut.clone())], ..Forwarding::default() });
        }
        cluster.run(50);
        let has_cut =
            |node| cluster.cuts.iter().rfind(|it| it.0 == node).is_some_and(|it| it.1.contains(&cut));
        assert_eq!([0, 1, 2].map(has_cut), [is_lost; 3], "{tags:?}");
    }
}

#[test]
fn a_dead_node_is_replaced_while_no_node_has_bfd() {
    let mut cluster = Cluster::new(4, 2, 12);
    without_bfd(&mut cluster, &Forwarding { on_each_side: true, ..Forwarding::default() });
    cluster.dead = vec![3];
    cluster.run(300);
    assert!(cluster.map.iter().flatten().flat_map(|it| it.holders()).all(|it| it.node.index() != 3));
}
