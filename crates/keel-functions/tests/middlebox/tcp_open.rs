//! Every way that a connection can begin.

use keel_functions::DropReason::NoFlow;

use crate::rig::{Connection, OUT_OF_WINDOW, PASS};
use crate::wire::Tcp;

fn after_syn(syn: Tcp) -> Connection {
    let mut tcp = Connection::new("");
    assert_eq!(tcp.client(syn), PASS);
    tcp
}

#[test]
fn only_a_syn_opens() {
    let mut tcp = Connection::new("");
    for segment in [Tcp::at(1).ack(1).data(10), Tcp::syn(1).ack(1), Tcp::fin(1).ack(1), Tcp::rst(1)] {
        assert_eq!(tcp.client(segment), Err(NoFlow));
    }
}

#[test]
fn each_syn_must_be_acknowledged_exactly() {
    let mut tcp = after_syn(Tcp::syn(100));
    assert_eq!(tcp.server(Tcp::at(500).ack(101).data(1)), OUT_OF_WINDOW);
    assert_eq!(tcp.client(Tcp::at(101).ack(501)), OUT_OF_WINDOW);
    assert_eq!([100, 102].map(|number| tcp.server(Tcp::syn(500).ack(number))), [OUT_OF_WINDOW; 2]);
    assert_eq!(tcp.server(Tcp::syn(500).ack(101)), PASS);
    assert_eq!([500, 502].map(|number| tcp.client(Tcp::at(101).ack(number))), [OUT_OF_WINDOW; 2]);
    assert_eq!(tcp.state(), "opening");
    assert_eq!(tcp.client(Tcp::at(101).ack(501)), PASS);
    assert_eq!(tcp.state(), "established");
}

#[test]
fn any_of_the_handshake_may_be_lost_after_it_is_tracked() {
    let mut tcp = after_syn(Tcp::syn(100));
    for _ in 0..2 {
        assert_eq!(tcp.client(Tcp::syn(100)), PASS);
        assert_eq!(tcp.server(Tcp::syn(500).ack(101)), PASS);
    }
    assert_eq!(tcp.client(Tcp::at(101).ack(501).data(1000)), PASS);
    assert_eq!(tcp.server(Tcp::syn(500).ack(101)), PASS);
    assert_eq!([(); 2].map(|()| tcp.client(Tcp::syn(100))), [PASS; 2]);
    assert_eq!(tcp.server(Tcp::at(501).ack(1101)), PASS);
    assert_eq!((tcp.state(), tcp.flow().packets()), ("established", 10));
}

#[test]
fn the_server_may_speak_before_the_third_segment_is_seen() {
    let mut tcp = after_syn(Tcp::syn(100));
    assert_eq!(tcp.server(Tcp::syn(500).ack(101)), PASS);
    assert_eq!(tcp.server(Tcp::at(501).ack(101).data(1000)), PASS);
    assert_eq!(tcp.server(Tcp::syn(500).ack(101)), PASS);
    assert_eq!(tcp.client(Tcp::at(101).ack(501)), PASS);
    assert_eq!(tcp.state(), "established");
}

#[test]
fn what_the_server_says_early_may_be_lost_before_it_is_tracked() {
    for seen in [Tcp::at(1501).ack(101), Tcp::fin(501).ack(101)] {
        let mut tcp = after_syn(Tcp::syn(100));
        assert_eq!([Tcp::syn(500).ack(101), seen].map(|segment| tcp.server(segment)), [PASS; 2]);
        assert_eq!(tcp.client(Tcp::at(101).ack(501)), PASS);
    }
}

#[test]
fn of_two_different_answers_the_client_may_take_either() {
    for taken in [500, 900_000_000] {
        let mut tcp = after_syn(Tcp::syn(100));
        assert_eq!([500, 900_000_000].map(|first| tcp.server(Tcp::syn(first).ack(101))), [PASS; 2]);
        assert_eq!(tcp.client(Tcp::at(101).ack(taken + 1)), PASS);
        assert_eq!(tcp.server(Tcp::at(taken + 1).ack(101).data(1000)), PASS);
        assert_eq!(tcp.server(Tcp::rst(900_000_501 - taken)), OUT_OF_WINDOW);
    }
}

#[test]
fn data_on_a_syn_may_be_taken_or_not() {
    for next in [101, 301] {
        let mut tcp = after_syn(Tcp::syn(100).data(200));
        assert_eq!(tcp.server(Tcp::syn(500).ack(next)), PASS);
        assert_eq!(tcp.client(Tcp::at(next).ack(501).data(200)), PASS);
        assert_eq!(tcp.state(), "established");
    }
}

#[test]
fn a_simultaneous_open() {
    let mut tcp = after_syn(Tcp::syn(100));
    assert_eq!(tcp.server(Tcp::syn(500)), PASS);
    assert_eq!(tcp.client(Tcp::syn(100).ack(501)), PASS);
    assert_eq!(tcp.server(Tcp::syn(500).ack(101)), PASS);
    assert_eq!(tcp.state(), "established");
    assert_eq!(tcp.server(Tcp::at(501).ack(101).data(1000)), PASS);
}

#[test]
fn a_blind_syn_does_not_keep_the_real_answer_out() {
    let mut tcp = after_syn(Tcp::syn(100));
    assert_eq!(tcp.server(Tcp::syn(900_000_000).window(0)), PASS);
    assert_eq!(tcp.server(Tcp::syn(500).ack(101)), PASS);
    assert_eq!(tcp.client(Tcp::at(101).ack(501)), PASS);
    assert_eq!(tcp.client(Tcp::at(5101).ack(501).data(1000)), PASS);
}

#[test]
fn a_server_that_remembers_an_older_connection_can_be_reset() {
    let mut tcp = after_syn(Tcp::syn(100));
    assert_eq!(tcp.server(Tcp::at(700_000_000).ack(300_000_000)), PASS);
    assert_eq!(tcp.client(Tcp::rst(300_000_000)), PASS);
    assert_eq!(tcp.client(Tcp::syn(100)), PASS);
    assert_eq!(tcp.server(Tcp::syn(500).ack(101)), PASS);
}

#[test]
fn the_firewall_alone_tracks_a_connection_opened_from_outside() {
    let mut tcp = Connection::new("nat.enabled = false\nfirewall.rules = [{ action = 'accept' }]");
    assert_eq!(tcp.server(Tcp::syn(500)), PASS);
    assert_eq!(tcp.client(Tcp::syn(100).ack(501)), PASS);
    assert_eq!(tcp.server(Tcp::at(501).ack(77)), OUT_OF_WINDOW);
    assert_eq!(tcp.server(Tcp::at(501).ack(101)), PASS);

    // A SYN alone replaces nothing. It takes the inside's answer to show that the old connection is gone.
    assert_eq!([(); 2].map(|()| tcp.server(Tcp::syn(900_000_000))), [PASS; 2]);
    assert_eq!(tcp.server(Tcp::at(501).ack(101)), PASS);
    assert_eq!(tcp.client(Tcp::syn(300_000_000).ack(900_000_001)), OUT_OF_WINDOW);
    assert_eq!(tcp.server(Tcp::syn(900_000_000)), PASS);
    assert_eq!(tcp.client(Tcp::syn(300_000_000).ack(900_000_001)), PASS);
    assert_eq!(tcp.server(Tcp::at(900_000_001).ack(300_000_001)), PASS);
}

#[test]
fn the_server_may_send_its_whole_first_window_before_the_third_segment_is_seen() {
    let mut tcp = after_syn(Tcp::syn(100).window(u16::MAX));
    assert_eq!(tcp.server(Tcp::syn(500).ack(101)), PASS);
    assert_eq!([501, 60_501].map(|sequence| tcp.server(Tcp::at(sequence).ack(101).data(60_000))), [PASS; 2]);
    assert_eq!(tcp.client(Tcp::at(101).ack(501)), PASS);
}

#[test]
fn a_client_may_give_up_halfway_and_begin_again_with_a_number_just_below() {
    let mut tcp = after_syn(Tcp::syn(1000));
    assert_eq!(tcp.server(Tcp::syn(500).ack(1001)), PASS);
    assert_eq!([(); 2].map(|()| tcp.client(Tcp::syn(100))), [PASS; 2]);
    assert_eq!(tcp.server(Tcp::syn(900_000_000).ack(101)), PASS);
}
