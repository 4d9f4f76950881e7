//! Every RST that a host obeys gives its flow the closing timeout, if it is exact or the subscriber's. One that a host challenges or
//! ignores does not.

use keel_functions::DropReason;

use crate::rig::{Connection, OUT_OF_WINDOW, PASS};
use crate::wire::{CLIENT, SERVER, Tcp, udp, with_port};

/// An established connection, seen from the end that sends the RST. Numbers count from each end's first byte.
struct Story {
    tcp: Connection,
    is_server: bool,
}

impl Story {
    /// One for each end.
    fn both(settings: &str) -> [Self; 2] {
        let settings = format!("flows.max = 8\nsubscribers.max = 1\n{settings}");
        [false, true].map(|is_server| Self { tcp: Connection::established(&settings), is_server })
    }

    fn verdict(&mut self, from_server: bool, mut segment: Tcp) -> Result<(), DropReason> {
        let [own, other] = if from_server { [5_000_001, 1_000_001] } else { [1_000_001, 5_000_001] };
        let header = &mut segment.header;
        header.sequence_number = header.sequence_number.wrapping_add(own);
        header.acknowledgment_number = header.acknowledgment_number.wrapping_add(other);
        let verdict = if from_server { self.tcp.server(segment) } else { self.tcp.client(segment) };
        self.tcp.rig.take_over();
        verdict
    }

    fn sends(&mut self, segments: &[Tcp]) -> &mut Self {
        segments.iter().for_each(|it| assert_eq!(self.verdict(self.is_server, it.clone()), PASS, "{it:?}"));
        self
    }

    fn hears(&mut self, segment: Tcp) -> &mut Self {
        assert_eq!(self.verdict(!self.is_server, segment), PASS);
        self
    }

    /// Whether the flow is still there after the closing timeout.
    fn lives(&mut self) -> bool {
        self.tcp.rig.wait(242.0);
        self.tcp.rig.live_flows() == 1
    }
}

fn data(offset: u32, len: usize) -> Tcp {
    Tcp::at(offset).ack(0).data(len)
}

fn acknowledgement(offset: u32) -> Tcp {
    Tcp::at(0).ack(offset)
}

/// A program has closed its socket, and its host refuses the data that was still on its way.
#[test]
fn an_rst_with_the_number_of_its_senders_fin_ends_the_connection() {
    for acknowledged_at in 0..3 {
        for mut story in Story::both("") {
            story.hears(data(0, 333)).sends(&[Tcp::fin(0).ack(0)]);
            _ = (acknowledged_at == 1).then(|| story.hears(Tcp::at(333).ack(1)));
            story.sends(&[Tcp::rst(0)]);
            _ = (acknowledged_at == 2).then(|| story.hears(Tcp::at(333).ack(1)));
            assert!(!story.lives(), "acknowledged at {acknowledged_at}");
        }
    }
}

#[test]
fn connections_that_end_so_leave_the_subscribers_quota_at_once() {
    for ending in [vec![Tcp::fin(1).ack(1), Tcp::rst(1)], vec![Tcp::rst(1001)]] {
        let mut rig = Connection::new("subscribers.flow_limit = 4").rig;
        for client in (1..=8).map(|port| with_port(CLIENT, port)) {
            let external = rig.outbound(&Tcp::syn(0).between(client, SERVER)).unwrap();
            rig.inbound(&Tcp::syn(0).ack(1).between(SERVER, external)).unwrap();
            for segment in [&Tcp::at(1).ack(1)].into_iter().chain(&ending) {
                rig.outbound(&segment.between(client, SERVER)).unwrap();
            }
        }
    }
}

/// The subscriber sees to it that no RST reaches the server.
#[test]
fn connections_whose_rsts_are_taken_back_stay_within_the_quota() {
    let (mut rig, mut reset) = (Connection::new("subscribers.flow_limit = 4").rig, Vec::new());
    for client in (1..=8).map(|port| with_port(CLIENT, port)) {
        let external = rig.outbound(&Tcp::syn(0).between(client, SERVER)).unwrap();
        rig.inbound(&Tcp::syn(0).ack(1).between(SERVER, external)).unwrap();
        rig.outbound(&Tcp::at(1).ack(1).between(client, SERVER)).unwrap();
        rig.outbound(&Tcp::rst(1).between(client, SERVER)).unwrap();
        reset.push((client, external));
    }
    assert_eq!(rig.open_and_close(with_port(CLIENT, 9)), PASS, "those that were reset do not count");
    reset.retain(|&(client, external)| {
        rig.outbound(&Tcp::at(1).ack(1).data(1).between(client, SERVER)).is_ok()
            && rig.inbound(&Tcp::at(1).ack(2).between(SERVER, external)).is_ok()
    });
    rig.wait(242.0);
    reset.retain(|&(_, external)| rig.inbound(&Tcp::at(1).ack(2).data(1).between(SERVER, external)).is_ok());
    assert_eq!(reset.len(), 4);
}

/// With room for one flow, which a query takes for ten seconds.
const ONE_PLACE: &str = "subscribers.flow_limit = 1";

fn query(story: &mut Story) -> Result<(), DropReason> {
    story.tcp.rig.outbound(&udp(CLIENT, with_port(SERVER, 53))).map(drop)
}

#[test]
fn a_connection_that_goes_on_after_its_end_waits_for_a_place() {
    for by_fins in [false, true] {
        for mut story in Story::both(ONE_PLACE) {
            let (from_server, reviving) = if by_fins {
                story.sends(&[Tcp::fin(0).ack(0)]).hears(Tcp::fin(0).ack(1));
                (story.is_server, Tcp::at(50).ack(1).data(1))
            } else {
                story.sends(&[Tcp::rst(0), data(0, 1)]);
                (!story.is_server, acknowledgement(1))
            };
            assert_eq!(query(&mut story), PASS);
            let before = story.tcp.rig.records();
            assert_eq!(story.verdict(from_server, reviving.clone()), Err(DropReason::Quota));
            assert_eq!(story.tcp.rig.records(), before);
            story.tcp.rig.wait(12.0);
            assert_eq!(
                (story.verdict(from_server, reviving), query(&mut story)),
                (PASS, Err(DropReason::Quota))
            );
        }
    }
}

#[test]
fn an_rst_from_outside_that_may_be_forged_does_not_cost_a_connection_its_place() {
    for is_forged in [false, true] {
        let [_, mut story] = Story::both(ONE_PLACE);
        assert_eq!(query(story.sends(&[Tcp::rst(500)])), Err(DropReason::Quota));
        match is_forged {
            true => assert!(story.hears(acknowledgement(0)).lives()),
            false => assert_eq!(query(story.sends(&[Tcp::rst(0)])), PASS),
        }
    }
}

/// The subscriber's challenge is lost, so this looks like a true RST that it has obeyed.
#[test]
fn a_quiet_connection_outlasts_a_forged_rst_whose_challenge_is_lost() {
    let [_, mut story] = Story::both("");
    assert!(story.sends(&[Tcp::rst(500)]).lives(), "the forgery ended it");
    story.tcp.rig.wait(7190.0);
    assert_eq!(story.sends(&[data(0, 1)]).tcp.state(), "established");
}

#[test]
fn an_inexact_rst_that_some_host_obeys_shortens_the_timeout_only_from_inside() {
    let fin = |offset| Tcp::fin(offset).ack(0);
    for (why, sent, acknowledged, rst) in [
        ("Linux: after the data that it holds beyond a hole", vec![data(0, 10), data(20, 10)], Some(10), 30),
        ("the data came out of order", vec![data(10, 10), data(0, 10)], None, 20),
        ("the FIN came out of order", vec![fin(10), data(0, 10)], None, 10),
        ("the rest of the data was lost", vec![data(0, 3000), data(3000, 3000)], Some(3000), 3000),
        ("all the data was lost, or BSD has not yet acknowledged it", vec![data(0, 10)], None, 0),
        ("BSD: the sender had begun to send again", vec![data(0, 5000), data(0, 1000)], None, 1000),
        ("OpenBSD: one beyond the next number", vec![], None, 1),
        ("RFC 793: anywhere in the window", vec![], None, 9000),
    ] {
        for mut story in Story::both("") {
            story.sends(&sent);
            acknowledged.inspect(|&offset| _ = story.hears(acknowledgement(offset)));
            assert_eq!(story.sends(&[Tcp::rst(rst)]).tcp.state(), "reset", "{why}");
            assert_eq!(story.lives(), story.is_server, "{why}");
            story.tcp.rig.wait(7200.0);
            assert_eq!(story.tcp.rig.live_flows(), 0, "{why}");
        }
    }
}

#[test]
fn an_rst_beyond_a_hole_is_taken_back_by_any_segment_and_made_good_by_the_answer_to_a_challenge() {
    for is_answered in [false, true] {
        for mut story in Story::both("") {
            story.sends(&[Tcp::rst(500)]).hears(acknowledgement(0));
            _ = is_answered.then(|| story.sends(&[Tcp::rst(0)]));
            assert_eq!(story.lives(), !is_answered);
        }
    }
    for mut story in Story::both("") {
        story.sends(&[Tcp::rst(500)]).tcp.rig.wait(200.0);
        assert!(story.sends(&[acknowledgement(0)]).lives());
    }
}

/// Seen with Linux, whose SYN-ACK offers a few bytes more than its later windows.
#[test]
fn only_the_rst_that_answers_a_challenge_ends_the_connection_whose_syn_had_the_largest_window() {
    let mut tcp = Connection::new("");
    assert_eq!(tcp.client(Tcp::syn(9000).scale(7)), PASS);
    assert_eq!(tcp.server(Tcp::syn(0).ack(9001).window(65_160).scale(7)), PASS);
    assert_eq!(tcp.client(Tcp::at(9101).ack(1).data(100)), PASS);
    assert_eq!((tcp.client(Tcp::rst(9301)), tcp.server(Tcp::at(1).ack(9001).window(509))), (PASS, PASS));
    for number in 0..=9001 {
        assert_eq!(tcp.client(Tcp::rst(number)), PASS);
        assert_eq!(tcp.state(), if number == 9001 { "reset" } else { "established" }, "{number}");
    }
}

/// Linux sends one challenge in half a second. A forger can use that up first.
#[test]
fn an_rst_that_follows_another_forgery_needs_no_challenge() {
    let reachable = "nat.enabled = false\nfirewall.rules = [{ action = 'accept' }]";
    for (settings, first) in [
        ("", Tcp::rst(400)),
        ("", Tcp::at(700).ack(0)),
        ("", Tcp::at(700).ack(9_u32.wrapping_neg()).data(1)),
        ("", Tcp::at(700_u32.wrapping_neg()).ack(9_u32.wrapping_neg())),
        (reachable, Tcp::syn(1 << 30)),
        ("firewall.enabled = false", Tcp::at(1 << 30).ack(0)),
    ] {
        for (challenges, rst) in (0..3).flat_map(|it| [(it, 701), (it, 900)]) {
            for mut story in Story::both(settings) {
                story.sends(std::slice::from_ref(&first));
                (0..challenges).for_each(|_| _ = story.hears(acknowledgement(0)));
                assert!(story.sends(&[Tcp::rst(rst)]).lives(), "{first:?}, {challenges} challenges, {rst}");
            }
        }
    }
}

#[test]
fn a_forgery_is_forgotten_once_the_true_end_has_sent_something() {
    for mut story in Story::both("") {
        story.sends(&[Tcp::rst(400)]).hears(acknowledgement(0));
        assert_eq!(story.sends(&[data(0, 10), Tcp::rst(500)]).tcp.state(), "reset");
        assert_eq!(story.lives(), story.is_server);
    }
}

#[test]
fn an_rst_beyond_a_hole_of_over_64_kib_needs_its_challenge() {
    for (hole, state) in [(65_535, "reset"), (65_536, "established")] {
        let mut tcp = Connection::new("");
        assert_eq!((tcp.client(Tcp::syn(0).scale(7)), tcp.server(Tcp::syn(0).ack(1).scale(7))), (PASS, PASS));
        assert_eq!((tcp.client(Tcp::at(1).ack(1)), tcp.server(Tcp::rst(1 + hole))), (PASS, PASS));
        assert_eq!(tcp.state(), state);
    }
}

#[test]
fn a_late_syn_does_not_end_a_connection_whose_forged_rst_awaits_its_challenge() {
    for mut story in Story::both("") {
        story.sends(&[Tcp::rst(500)]);
        assert_eq!([0; 2].map(|_| story.verdict(false, Tcp::syn(1 << 30))), [PASS; 2]);
        story.hears(acknowledgement(0)).sends(&[acknowledgement(0)]);
        assert!(story.lives());
    }
}

#[test]
fn an_rst_behind_all_that_has_been_acknowledged_is_dropped() {
    for (last, oldest) in [(data(0, 100), 100), (Tcp::fin(0).ack(0).data(99), 99)] {
        for mut story in Story::both("") {
            story.sends(std::slice::from_ref(&last)).hears(acknowledgement(100));
            for number in [oldest - 1, 0, 30_000_u32.wrapping_neg()] {
                assert_eq!(story.verdict(story.is_server, Tcp::rst(number)), OUT_OF_WINDOW);
            }
            assert!(story.lives());
            assert!(!story.sends(&[Tcp::rst(oldest)]).lives());
        }
    }
}
