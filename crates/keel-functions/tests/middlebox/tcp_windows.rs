//! The bounds on an established connection's numbers.

use crate::rig::{Connection, OUT_OF_WINDOW, PASS};
use crate::wire::Tcp;

/// The client has acknowledged 5,000,001 with a window field of 8,192.
fn with_offers(client: Option<u8>, server: Option<u8>) -> Connection {
    let offer = |syn, shift: Option<u8>| shift.into_iter().fold(syn, Tcp::scale);
    let mut tcp = Connection::new("");
    assert_eq!(tcp.client(offer(Tcp::syn(1_000_000).window(100), client)), PASS);
    assert_eq!(tcp.server(offer(Tcp::syn(5_000_000).ack(1_000_001), server)), PASS);
    assert_eq!(tcp.client(Tcp::at(1_000_001).ack(5_000_001).window(8192)), PASS);
    tcp
}

fn assert_server_limit(tcp: &mut Connection, window: u32) {
    let data = |offset| Tcp::at(5_000_001 + offset).ack(1_000_001).data(1);
    assert_eq!(tcp.server(data(window + 1)), OUT_OF_WINDOW);
    assert_eq!(tcp.server(data(window)), PASS);
}

#[test]
fn windows_are_scaled_only_if_both_ends_offer() {
    assert_server_limit(&mut with_offers(Some(7), Some(0)), 1 << 20);
    assert_server_limit(&mut with_offers(Some(200), Some(0)), 8192 << 14);
    assert_server_limit(&mut with_offers(Some(7), None), 8192);
    assert_server_limit(&mut with_offers(None, Some(7)), 8192);
}

#[test]
fn a_repeated_syn_may_be_the_first_to_offer_scaling() {
    let mut tcp = Connection::new("");
    assert_eq!([Tcp::syn(1_000_000), Tcp::syn(1_000_000).scale(7)].map(|syn| tcp.client(syn)), [PASS; 2]);
    assert_eq!(tcp.server(Tcp::syn(5_000_000).ack(1_000_001).scale(0)), PASS);
    assert_eq!(tcp.client(Tcp::at(1_000_001).ack(5_000_001).window(8192)), PASS);
    assert_server_limit(&mut tcp, 1 << 20);
}

#[test]
fn of_two_answers_the_client_may_take_the_one_that_scales() {
    let scaling = || Tcp::syn(5_000_000).ack(1_000_001).scale(0);
    for first in [5_000_000, 900_000_000] {
        let other = || Tcp::syn(first).ack(1_000_001);
        for answers in [[scaling(), other()], [other(), scaling()]] {
            let mut tcp = Connection::new("");
            assert_eq!(tcp.client(Tcp::syn(1_000_000).scale(7)), PASS);
            assert_eq!(answers.map(|answer| tcp.server(answer)), [PASS; 2]);
            assert_eq!(tcp.client(Tcp::at(1_000_001).ack(5_000_001).window(8192)), PASS);
            assert_server_limit(&mut tcp, 1 << 20);
        }
    }
}

#[test]
fn an_offer_that_the_client_cannot_have_taken_scales_nothing() {
    let mut tcp = Connection::new("");
    let answer = || Tcp::syn(5_000_000).ack(1_000_001);
    assert_eq!(tcp.client(Tcp::syn(1_000_000).window(100).scale(7)), PASS);
    assert_eq!([Tcp::syn(900_000_000).scale(14), answer()].map(|syn| tcp.server(syn)), [PASS; 2]);
    let third = || Tcp::at(1_000_001).ack(5_000_001).window(8192);
    assert_eq!([tcp.client(third()), tcp.server(answer().scale(14)), tcp.client(third())], [PASS; 3]);
    assert_server_limit(&mut tcp, 8192);
}

#[test]
fn a_blind_syn_does_not_raise_the_scale_of_the_real_answer() {
    let mut tcp = Connection::new("");
    assert_eq!(tcp.client(Tcp::syn(1_000_000).scale(0)), PASS);
    let syns = [Tcp::syn(900_000_000).scale(14), Tcp::syn(5_000_000).ack(1_000_001).scale(0)];
    assert_eq!(syns.map(|syn| tcp.server(syn)), [PASS; 2]);
    assert_eq!(tcp.client(Tcp::at(1_000_001).ack(5_000_001)), PASS);
    assert_eq!(tcp.server(Tcp::at(5_000_001).ack(1_000_001)), PASS);
    assert_eq!(tcp.client(Tcp::at(1_010_002).ack(5_000_001).data(1)), OUT_OF_WINDOW);
}

#[test]
fn a_connection_that_begins_with_a_number_of_the_old_one_scales_its_windows() {
    let mut tcp = Connection::new("");
    assert_eq!(tcp.client(Tcp::syn(1_000_000)), PASS);
    assert_eq!(tcp.server(Tcp::syn(900_000_000).ack(1_000_001)), PASS);
    assert_eq!([Tcp::rst(1_000_001), Tcp::syn(1_000_000).scale(7)].map(|it| tcp.client(it)), [PASS; 2]);
    assert_eq!(tcp.server(Tcp::syn(5_000_000).ack(1_000_001).scale(0)), PASS);
    assert_eq!(tcp.client(Tcp::at(1_000_001).ack(5_000_001).window(8192)), PASS);
    assert_server_limit(&mut tcp, 1 << 20);
}

#[test]
fn the_window_in_a_syn_is_not_scaled() {
    let mut tcp = with_offers(Some(7), Some(7));
    assert_eq!(tcp.client(Tcp::at(1_010_002).ack(5_000_001).data(1)), OUT_OF_WINDOW);
    assert_eq!(tcp.client(Tcp::at(1_010_001).ack(5_000_001).data(1)), PASS);
}

#[test]
fn data_on_repeated_syn_acks_does_not_open_the_window() {
    let mut tcp = with_offers(None, None);
    for (repeat, verdict) in (0..).zip([PASS, PASS, OUT_OF_WINDOW]) {
        assert_eq!(tcp.server(Tcp::syn(5_000_000 + repeat * 60_000).ack(1_000_001).data(60_000)), verdict);
    }
    assert_eq!(tcp.server(Tcp::at(1 << 31).ack(1_000_001).data(1)), OUT_OF_WINDOW);
}

#[test]
fn data_on_repeated_syns_does_not_open_the_window() {
    let mut tcp = Connection::new("");
    assert_eq!(tcp.client(Tcp::syn(1_000_000)), PASS);
    assert_eq!(tcp.server(Tcp::syn(5_000_000).ack(1_000_001)), PASS);
    for repeat in 0..5 {
        assert_eq!(tcp.client(Tcp::syn(1_000_000 + repeat * 60_000).data(60_000)), PASS);
    }
    assert_eq!(tcp.client(Tcp::at(1 << 31).ack(5_000_001).data(1)), OUT_OF_WINDOW);
}

#[test]
fn every_bound_is_the_same_after_each_takeover() {
    let mut tcp = with_offers(Some(7), Some(7));
    for _ in 0..3 {
        for segment in [
            Tcp::rst(5_000_001 + (1 << 30)),
            Tcp::rst(5_000_002 + (1 << 20)),
            Tcp::rst(3_000_000),
            Tcp::at(3_000_000).ack(1_000_001).data(1),
            Tcp::at(5_000_001).ack(1_000_002),
            Tcp::at(5_000_001).ack(800_000).window(0),
        ] {
            assert_eq!(tcp.server(segment), OUT_OF_WINDOW);
        }
        tcp.rig.pair.take_over();
    }
    assert_server_limit(&mut tcp, 1 << 20);
}

#[test]
fn keep_alives_and_probes_of_a_zero_window_pass() {
    let mut tcp = Connection::established("");
    assert_eq!(tcp.server(Tcp::at(5_000_001).ack(1_000_001).data(10_000)), PASS);
    assert_eq!(tcp.client(Tcp::at(1_000_001).ack(5_010_001).window(0)), PASS);
    for (sequence, len) in [(5_010_000, 0), (5_010_000, 1), (5_010_001, 1), (5_010_001, 1), (5_010_002, 0)] {
        assert_eq!(tcp.server(Tcp::at(sequence).ack(1_000_001).data(len)), PASS);
    }
    assert_eq!(tcp.server(Tcp::at(5_010_002).ack(1_000_001).data(1)), OUT_OF_WINDOW);
}

#[test]
fn a_forged_segment_at_the_edge_of_the_window_does_not_shut_the_real_sender_out() {
    let mut tcp = with_offers(Some(7), Some(7));
    assert_eq!(tcp.server(Tcp::at(5_000_001 + (1 << 20)).ack(1_000_001).data(9000)), PASS);
    assert_eq!(tcp.server(Tcp::at(5_000_001).ack(1_000_001).data(1000)), PASS);
    assert_eq!(tcp.client(Tcp::at(1_000_001).ack(5_000_001)), PASS);
}

#[test]
fn the_nat_alone_forwards_and_counts_what_does_not_fit_but_does_not_believe_it() {
    let mut tcp = Connection::established("firewall.enabled = false");
    assert_eq!([Tcp::rst(1 << 30), Tcp::syn(1 << 30)].map(|segment| tcp.server(segment)), [PASS; 2]);
    assert_eq!((tcp.state(), tcp.flow().packets()), ("established", 5));
}
