//! The ways in which a guard against SYN floods tests a client. Each must work from either side, for every kind of subscriber,
//! and whatever the ports were last used for.

use std::net::SocketAddr;

use keel_functions::Wide;
use keel_packet::tcp::{Kind, Segment};
use keel_packet::{Headers, Transport};
use keel_state::Side::{self, Inside, Outside};

use crate::rig::{Connection, PASS, Rig};
use crate::tcp_late::{FIRST, OTHER, answer, from_server};
use crate::ways::{self, WAYS, Way, with_all_ways};
use crate::wire::{self, Tcp};

/// The first numbers of the client, of the guard and of the server behind it.
const CLIENT: u32 = 40_000_000;
const GUARD: u32 = 424_242;
const SERVER: u32 = 900_000_000;

struct Call {
    rig: Rig<Wide>,
    way: Way,
    /// The client's side.
    side: Side,
    external: SocketAddr,
    /// For the message of a failure.
    story: String,
}

impl Call {
    /// In each way and direction, on ports that are new, were closed, or have a connection that both ends have forgotten.
    fn all() -> impl Iterator<Item = Self> {
        let scenes = WAYS.into_iter().flat_map(|way| [Inside, Outside].map(|side| (way, side)));
        scenes.flat_map(|(way, side)| ["new", "closed", "forgotten"].map(|past| Self::new(way, side, past)))
    }

    fn new(way: Way, side: Side, past: &str) -> Self {
        let mut rig = Rig::in_layout(1, &with_all_ways("flows.max = 64"));
        // The subscriber's port is mapped by a call to some other.
        let elsewhere = way.name_for(SocketAddr::new(way.server().ip(), 9));
        let left = rig.send(Inside, &way.wrap(&ways::tcp(&Tcp::syn(0), way.client(), elsewhere))).unwrap();
        let story = format!("{way:?} from {side:?} on {past} ports:");
        let mut call = Self { rig, way, side, external: ways::source_of(&left), story };
        if past != "new" {
            call.connects(7, 2_000_000_000);
        }
        if past == "closed" {
            call.client(Tcp::fin(18).ack(2_000_000_011)).server(Tcp::fin(2_000_000_011).ack(19));
            call.client(Tcp::at(19).ack(2_000_000_012));
        }
        call
    }

    /// What arrives of a segment. The shard then changes its owner.
    fn send(&mut self, side: Side, segment: &Tcp) -> Segment {
        let Self { rig, way, story, .. } = self;
        let Tcp { header, .. } = segment;
        *story += &format!("\n{side:?}: {} {}", header.sequence_number, header.acknowledgment_number);
        let packet = match side {
            Inside => way.wrap(&ways::tcp(segment, way.client(), way.name_for(way.server()))),
            Outside => ways::tcp(segment, way.server(), self.external),
        };
        let left = rig.send(side, &packet).unwrap_or_else(|reason| panic!("{story} is {reason:?}"));
        let left = if side == Outside { way.unwrap(&left) } else { &left };
        let headers = Headers::<SocketAddr>::read(left).unwrap();
        assert!(headers.tcp_checksum_is_valid(left) && (side == Outside || headers.source == self.external));
        let Transport::Tcp(arrived) = headers.transport else { panic!("{story} is no segment") };
        let numbers = (header.sequence_number, header.ack.then_some(header.acknowledgment_number));
        assert_eq!((arrived.sequence, arrived.acknowledgement), numbers);
        rig.take_over();
        rig.pair.parks ^= side == self.side;
        arrived
    }

    fn client(&mut self, segment: Tcp) -> &mut Self {
        self.send(self.side, &segment);
        self
    }

    fn server(&mut self, segment: Tcp) -> &mut Self {
        self.send(self.side.opposite(), &segment);
        self
    }

    fn connects(&mut self, client: u32, server: u32) {
        self.client(Tcp::syn(client)).is_answered(client, server);
    }

    /// The server's answer arrives as it was sent, and the connection then outlasts the closing timeout.
    fn is_answered(&mut self, client: u32, server: u32) {
        let arrived = self.send(self.side.opposite(), &Tcp::syn(server).ack(client + 1));
        assert!(matches!(arrived.kind, Kind::Syn { .. }), "{} lost its SYN", self.story);
        self.client(Tcp::at(client + 1).ack(server + 1).data(10)).rig.wait(300.0);
        self.server(Tcp::at(server + 1).ack(client + 11).data(10));
        self.client(Tcp::at(client + 11).ack(server + 11));
    }
}

#[test]
fn a_wrong_acknowledgement_draws_its_rst_and_the_client_then_connects() {
    for (n, cookie) in
        [CLIENT, CLIENT + 2, CLIENT - 9, CLIENT - 0x123_4567, 0, 3 << 30].into_iter().enumerate()
    {
        for challenge in [Tcp::syn(GUARD).scale(7), Tcp::at(GUARD)] {
            for mut call in Call::all() {
                for _ in 0..=n % 2 {
                    call.client(Tcp::syn(CLIENT))
                        .server(challenge.clone().ack(cookie))
                        .client(Tcp::rst(cookie));
                }
                // Some guards pass the first SYN on once they have had the RST.
                match n % 3 {
                    0 => call.is_answered(CLIENT, SERVER),
                    _ => call.connects(CLIENT, SERVER),
                }
            }
        }
    }
}

#[test]
fn challenges_to_two_copies_of_a_syn_may_cross_their_rsts() {
    for mut call in Call::all() {
        call.client(Tcp::syn(CLIENT).data(100)).rig.wait(1.0);
        call.client(Tcp::syn(CLIENT));
        for cookie in [1 << 30, 3 << 30] {
            call.server(Tcp::syn(GUARD).ack(cookie)).client(Tcp::rst(cookie).ack(GUARD + 1));
        }
        call.connects(CLIENT, SERVER);
    }
}

#[test]
fn a_guard_may_shake_hands_itself_and_then_have_the_client_begin_again_on_the_same_ports() {
    let next = GUARD + 1;
    for ending in [Some(Tcp::rst(next)), Some(Tcp::rst(next).ack(CLIENT + 1)), None] {
        for again in [CLIENT + 500, CLIENT + 30_000_000] {
            for mut call in Call::all() {
                call.client(Tcp::syn(CLIENT)).server(Tcp::syn(GUARD).ack(CLIENT + 1));
                call.client(Tcp::at(CLIENT + 1).ack(next)).client(Tcp::at(CLIENT + 1).ack(next).data(200));
                match ending.clone() {
                    Some(rst) => call.server(rst),
                    // It redirects the client to where it was going.
                    None => call
                        .server(Tcp::fin(next).ack(CLIENT + 201).data(99))
                        .client(Tcp::fin(CLIENT + 201).ack(next + 100)),
                };
                call.connects(again, SERVER);
            }
        }
    }
}

#[test]
fn a_guard_may_refuse_or_ignore_the_first_syn() {
    for (is_refused, again) in [(true, CLIENT), (true, CLIENT + 500), (false, CLIENT)] {
        for mut call in Call::all() {
            call.client(Tcp::syn(CLIENT));
            _ = is_refused.then(|| call.server(Tcp::rst(0).ack(CLIENT + 1)));
            call.rig.wait(1.0);
            call.connects(again, SERVER);
        }
    }
}

#[test]
fn a_proxy_may_keep_its_window_shut_until_it_has_reached_the_server() {
    for mut call in Call::all() {
        call.client(Tcp::syn(CLIENT)).server(Tcp::syn(GUARD).ack(CLIENT + 1).window(0));
        call.client(Tcp::at(CLIENT + 1).ack(GUARD + 1)).client(Tcp::at(CLIENT).ack(GUARD + 1));
        call.server(Tcp::at(GUARD + 1).ack(CLIENT + 1))
            .client(Tcp::at(CLIENT + 9001).ack(GUARD + 1).data(1000));
    }
}

/// Nothing passes that could not before, and the record learns nothing from it.
#[test]
fn a_blind_syn_ack_is_no_more_than_a_bare_acknowledgement() {
    for (mut forged, mut bare) in Call::all().zip(Call::all()) {
        let side = forged.side.opposite();
        let arrived = [(&mut forged, Tcp::syn(GUARD)), (&mut bare, Tcp::at(GUARD))]
            .map(|(call, segment)| call.client(Tcp::syn(CLIENT)).send(side, &segment.ack(1 << 30)));
        assert_eq!((arrived[0], forged.rig.records()), (arrived[1], bare.rig.records()));
        forged.is_answered(CLIENT, SERVER);
    }
}

#[test]
fn none_passes_with_data_or_unless_a_syn_has_just_asked_for_it() {
    let blind = Tcp::syn(GUARD).ack(1 << 30);
    let passes = |tcp: &mut Connection, segment: &Tcp| {
        tcp.rig.send(Outside, &segment.between(wire::SERVER, tcp.flow().external())).is_ok()
    };
    let mut tcp = Connection::new("");
    assert_eq!(tcp.client(Tcp::syn(CLIENT)), PASS);
    assert!(tcp.rig.send(Inside, &blind.between(wire::CLIENT, wire::SERVER)).is_err());
    assert!(!passes(&mut tcp, &blind.clone().data(1)) && passes(&mut tcp, &blind));
    assert_eq!(tcp.server(Tcp::syn(SERVER).ack(CLIENT + 1)), PASS);
    assert!(!passes(&mut tcp, &blind));

    let mut tcp = Connection::established("");
    assert!(!passes(&mut tcp, &blind));
    assert_eq!(tcp.client(Tcp::syn(CLIENT)), PASS);
    assert!(!passes(&mut tcp, &blind.clone().data(1)) && passes(&mut tcp, &blind));
    tcp.rig.wait(11.0);
    assert!(!passes(&mut tcp, &blind) && passes(&mut tcp, &from_server(FIRST).data(1)));
}

/// Had the client taken that answer, it would never send its SYN again, and all else that it sent would be dropped.
#[test]
fn an_answer_to_a_syn_that_a_late_one_has_displaced_opens_nothing_behind_keels_back() {
    for mut call in Call::all() {
        call.client(Tcp::syn(CLIENT)).client(Tcp::syn(OTHER[0]));
        assert_eq!(call.send(call.side.opposite(), &answer([CLIENT + 1, SERVER + 1])).kind, Kind::Plain);
        call.connects(CLIENT, SERVER);
    }
}
