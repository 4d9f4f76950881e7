//! How a connection ends, and how its addresses and ports come to be used again.

use crate::rig::{Connection, OUT_OF_WINDOW, PASS};
use crate::wire::Tcp;

fn assert_opens_again(tcp: &mut Connection) {
    let external = tcp.flow().external();
    assert_eq!(tcp.client(Tcp::syn(300_000_000)), PASS);
    assert_eq!(tcp.server(Tcp::syn(700_000_000).ack(300_000_001)), PASS);
    assert_eq!(tcp.client(Tcp::at(300_000_001).ack(700_000_001)), PASS);
    assert_eq!((tcp.state(), tcp.flow().packets(), tcp.flow().external()), ("established", 3, external));
    assert_eq!(tcp.server(Tcp::at(5_000_001).ack(1_000_001)), OUT_OF_WINDOW);
}

#[test]
fn a_half_closed_connection_carries_data_and_a_closed_one_opens_only_from_inside() {
    let mut tcp = Connection::established("");
    assert_eq!(tcp.client(Tcp::fin(1_000_001).ack(5_000_001)), PASS);
    assert_eq!(tcp.server(Tcp::at(5_000_001).ack(1_000_002).data(99)), PASS);
    assert_eq!(tcp.state(), "closing");
    for _ in 0..2 {
        assert_eq!(tcp.server(Tcp::fin(5_000_100).ack(1_000_002)), PASS);
        assert_eq!(tcp.client(Tcp::at(1_000_002).ack(5_000_101)), PASS);
    }
    assert_eq!(tcp.server(Tcp::syn(700_000_000)), OUT_OF_WINDOW);
    assert_eq!(tcp.state(), "closed");
    assert_opens_again(&mut tcp);
}

#[test]
fn an_rst_that_answers_a_syn_must_acknowledge_it() {
    let mut tcp = Connection::new("");
    assert_eq!(tcp.client(Tcp::syn(100)), PASS);
    assert_eq!([Tcp::rst(0), Tcp::rst(0).ack(102)].map(|rst| tcp.server(rst)), [OUT_OF_WINDOW; 2]);
    assert_eq!(tcp.server(Tcp::rst(0).ack(101)), PASS);
    assert_eq!(tcp.state(), "reset");
    assert_opens_again(&mut tcp);
}

#[test]
fn a_connection_outlives_an_rst_that_its_end_ignores() {
    let mut tcp = Connection::established("");
    assert_eq!(tcp.server(Tcp::rst(5_000_900)), PASS);
    assert_eq!(tcp.client(Tcp::at(1_000_001).ack(5_000_001)), PASS);
    assert_eq!(tcp.state(), "reset", "one end's packets may just have been on their way");
    assert_eq!(tcp.server(Tcp::at(5_000_001).ack(1_000_001).data(10)), PASS);
    assert_eq!(tcp.state(), "established");
}

#[test]
fn a_syn_from_outside_does_nothing_to_a_live_connection() {
    let mut tcp = Connection::established("");
    let before = tcp.flow();
    for syn in [Tcp::syn(5_000_000), Tcp::syn(5_000_001), Tcp::syn(77), Tcp::syn(77).ack(1_000_001)] {
        assert_eq!(tcp.server(syn.scale(14)), OUT_OF_WINDOW);
    }
    assert_eq!(tcp.flow(), before);
}

#[test]
fn a_client_that_has_restarted_can_reset_its_old_connection() {
    let mut tcp = Connection::established("");
    assert_eq!(tcp.client(Tcp::syn(300_000_000)), PASS);
    assert_eq!(tcp.server(Tcp::at(5_000_001).ack(1_000_001)), PASS);
    assert_eq!(tcp.client(Tcp::rst(1_000_001)), PASS);
    assert_opens_again(&mut tcp);
}

#[test]
fn if_both_ends_have_forgotten_the_second_syn_opens() {
    let mut tcp = Connection::established("");
    assert_eq!(tcp.client(Tcp::syn(300_000_000)), PASS);
    assert_opens_again(&mut tcp);
}
