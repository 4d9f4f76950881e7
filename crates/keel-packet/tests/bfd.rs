//! A BFD session against another, through packets.

use std::net::Ipv4Addr;
use std::time::Duration;

use etherparse::PacketBuilder;
use keel_packet::bfd::{self, Control, Diagnostic, Intervals, Permit, Session, State};

const INTERVAL: Duration = Duration::from_millis(20);
const HERE: Ipv4Addr = Ipv4Addr::new(203, 0, 113, 10);
const THERE: Ipv4Addr = Ipv4Addr::new(203, 0, 113, 1);
const NODE: usize = 0;
const ROUTER: usize = 1;

/// Two ends, and a wire with no delay.
struct Link {
    ends: [Session; 2],
    now: Duration,
    is_cut: bool,
    sent_by_node: Vec<(Duration, Control)>,
}

impl Link {
    /// The node has no permit yet.
    fn new() -> Self {
        let mut ends = [1, 2].map(|discriminator| Session::new(discriminator, INTERVAL, 3));
        ends[ROUTER].permit(Permit::Up);
        Self { ends, now: Duration::ZERO, is_cut: false, sent_by_node: Vec::new() }
    }

    fn up() -> Self {
        let mut link = Self::new();
        link.ends[NODE].permit(Permit::Up);
        assert_eq!(link.run(0), [true; 2]);
        link.sent_by_node.clear();
        link
    }

    /// Goes from deadline to deadline, and returns which ends are then up.
    fn run(&mut self, millis: u64) -> [bool; 2] {
        let until = self.now + Duration::from_millis(millis);
        while let Some(from) = [NODE, ROUTER].into_iter().min_by_key(|&end| self.ends[end].deadline())
            && self.ends[from].deadline() <= until
        {
            self.now = self.now.max(self.ends[from].deadline());
            let Some(control) = self.ends[from].poll(self.now) else { continue };
            assert!(!(control.poll && control.is_final));
            assert_eq!(
                Control::parse_ip(&control.to_ip(HERE, THERE, 49152)),
                Some((HERE.into(), THERE.into(), control))
            );
            if from == NODE {
                self.sent_by_node.push((self.now, control));
            }
            if !self.is_cut {
                self.ends[1 - from].handle(self.now, &control);
            }
        }
        self.now = until;
        self.ends.each_ref().map(Session::is_up)
    }
}

#[test]
fn without_a_permit_it_says_down_about_once_a_second() {
    let mut link = Link::new();
    assert_eq!(link.run(10_000), [false; 2]);
    let periodic = link.sent_by_node.iter().filter(|(_, control)| !control.is_final).count();
    assert!((10..=14).contains(&periodic), "{periodic} packets");
    for (_, control) in &link.sent_by_node {
        assert_eq!((control.state, control.desired_min_tx), (State::Down, Duration::from_secs(1)));
    }
}

#[test]
fn once_up_it_sends_at_the_fast_rate_with_jitter() {
    let mut link = Link::up();
    assert_eq!(link.run(5_000), [true; 2]);
    let gaps = || link.sent_by_node.array_windows().map(|[(a, _), (b, _)]| *b - *a);
    assert_eq!((gaps().min(), gaps().max()), (Some(INTERVAL * 3 / 4), Some(INTERVAL)));
    assert!(link.sent_by_node.iter().all(|(_, control)| !control.poll), "the poll sequence never ended");
}

#[test]
fn silence_is_noticed_after_three_intervals_and_the_session_returns() {
    let mut link = Link::up();
    link.is_cut = true;
    assert_eq!(link.run(59), [true; 2]);
    assert_eq!(link.run(1), [false; 2]);
    let (_, last) = link.sent_by_node.last().unwrap();
    assert_eq!((last.diagnostic, last.your_discriminator), (Diagnostic::DETECTION_TIME_EXPIRED, 0));
    link.is_cut = false;
    assert_eq!(link.run(1_000), [true; 2]);
}

#[test]
fn a_node_that_dies_on_saying_init_is_missed_as_soon_as_any_other() {
    let mut link = Link::new();
    link.ends[NODE].permit(Permit::Up);
    for (from, to) in [(ROUTER, NODE), (NODE, ROUTER)] {
        let control = link.ends[from].poll(link.now).unwrap();
        link.ends[to].handle(link.now, &control);
    }
    link.is_cut = true;
    assert_eq!(link.run(59), [false, true]);
    assert_eq!(link.run(1), [false; 2]);
    let gaps = link.sent_by_node.array_windows().map(|[(a, _), (b, _)]| *b - *a);
    assert!(gaps.max().is_some_and(|gap| gap <= INTERVAL), "a node that lives must keep to what it offered");
}

/// FRR goes by the fast interval only from that packet on.
#[test]
fn the_poll_that_brings_a_router_up_is_followed_at_once_by_another_packet() {
    for (heard, said) in [(State::Down, State::Init), (State::Init, State::Up)] {
        for poll in [false, true] {
            let Link { ends: [mut node, mut router], now, .. } = Link::new();
            node.permit(Permit::Up);
            node.handle(now, &Control { state: heard, poll, ..router.poll(now).unwrap() });
            let sent = std::iter::from_fn(|| node.poll(now)).map(|it| (it.state, it.poll, it.is_final));
            assert_eq!(Vec::from_iter(sent), [(said, true, false), (said, !poll, poll)]);
        }
    }
}

/// The node dies before the router's answer reaches it, so FRR has only one packet to go by.
#[test]
#[should_panic = "FRR keeps the node for three seconds"]
fn open_bug_a_poll_is_followed_by_another_packet_though_the_first_were_lost() {
    let Link { ends: [mut node, mut router], now, .. } = Link::new();
    node.permit(Permit::Up);
    node.handle(now, &router.poll(now).unwrap());
    let _lost = std::iter::from_fn(|| node.poll(now)).count();
    let now = node.deadline();
    let heard = Vec::from_iter(std::iter::from_fn(|| node.poll(now)));
    router.handle(now, &heard[0]);
    assert!(router.is_up() && heard[0].poll);
    assert!(heard.len() > 1, "FRR keeps the node for three seconds");
}

#[test]
fn an_excuse_restarts_the_detection_timer() {
    let mut link = Link::up();
    link.is_cut = true;
    link.run(50);
    link.ends[NODE].excuse(link.now);
    assert_eq!(link.run(59), [true, false]);
    assert_eq!(link.run(1), [false; 2]);
}

#[test]
fn stalls_that_keep_coming_do_not_hide_a_dead_router() {
    let stall = Duration::from_millis(80);
    for (runs_for, is_cut, stalls_until_down) in [(40, true, Some(2)), (0, true, Some(9)), (40, false, None)]
    {
        let mut link = Link::up();
        link.is_cut = is_cut;
        let is_down_after_a_stall = |_: &u32| {
            link.now += stall;
            link.ends.iter_mut().for_each(|end| end.excuse_stall(link.now, stall));
            link.ends[NODE].poll(link.now);
            link.run(runs_for);
            !link.ends[NODE].is_up()
        };
        assert_eq!((1..100).find(is_down_after_a_stall), stalls_until_down, "running for {runs_for} ms");
    }
}

#[test]
fn the_intervals_change_without_ending_the_session_and_the_router_follows() {
    let mut link = Link::up();
    for (millis, detection_ms) in [(100, 300), (40, 120), (5, 60), (200, 600)] {
        let interval = Duration::from_millis(millis);
        link.ends[NODE].set_intervals(Intervals { transmit: interval, receive: interval });
        assert_eq!(link.run(2_000), [true; 2]);
        assert_eq!(link.ends[NODE].remote_detection_time(), Some(Duration::from_millis(detection_ms)));
    }
    assert!(link.sent_by_node.iter().all(|(_, control)| control.state == State::Up));
    link.is_cut = true;
    assert_eq!(link.run(399), [true; 2]);
    assert_eq!(link.run(201), [false; 2]);
}

/// The packet that announces each change is lost, so the router goes on as it was for a while.
#[test]
fn a_change_of_intervals_waits_for_the_router_to_confirm_it() {
    let mut link = Link::up();
    for interval in [10 * INTERVAL, INTERVAL] {
        link.is_cut = true;
        link.ends[NODE].set_intervals(Intervals { transmit: interval, receive: interval });
        link.run(0);
        link.is_cut = false;
        assert_eq!(link.run(2_150), [true; 2]);
    }
    assert!(link.sent_by_node.iter().all(|(_, control)| control.state == State::Up));
}

#[test]
fn a_permit_takes_effect_without_waiting_for_a_timer() {
    for (held_ms, is_cut) in [(0, false), (0, true), (500, false), (10_000, false), (10_000, true)] {
        let mut link = Link::up();
        link.is_cut = is_cut;
        link.ends[NODE].permit(Permit::Down);
        assert_eq!(link.run(0), [false, is_cut]);
        let (_, first) = link.sent_by_node[0];
        assert_eq!((first.state, first.diagnostic), (State::Down, Diagnostic::PATH_DOWN));
        assert!(!link.run(held_ms)[NODE]);
        link.is_cut = false;
        link.ends[NODE].permit(Permit::Up);
        assert_eq!(link.run(0), [true; 2]);
    }
}

#[test]
fn stay_only_keeps_a_session_but_does_not_bring_one_back() {
    let mut link = Link::up();
    link.ends[NODE].permit(Permit::StayOnly);
    assert_eq!(link.run(1_000), [true; 2]);
    link.is_cut = true;
    link.run(100);
    link.is_cut = false;
    assert_eq!(link.run(10_000), [false; 2]);
}

#[test]
fn a_packet_for_another_session_is_ignored() {
    let mut link = Link::up();
    let down = Session::new(2, INTERVAL, 3).poll(link.now).unwrap();
    link.ends[NODE].handle(link.now, &Control { your_discriminator: 9, ..down });
    assert!(link.ends[NODE].is_up());
}

#[test]
fn packets_are_laid_out_and_checked_as_the_rfcs_say() {
    let message = *b"\x20\x40\x03\x18\0\0\0\x07\0\0\0\0\0\x0f\x42\x40\0\0\x4e\x20\0\0\0\0";
    let packet = |ttl, message: &[u8]| {
        let mut packet = Vec::new();
        let builder = PacketBuilder::ipv4(HERE.octets(), THERE.octets(), ttl).udp(49152, bfd::PORT);
        builder.write(&mut packet, message).unwrap();
        packet
    };
    let control = Session::new(7, INTERVAL, 3).poll(Duration::ZERO).unwrap();
    assert_eq!(control.to_ip(HERE, THERE, 49152)[12..], packet(255, &message)[12..]);
    assert_eq!(Control::parse_ip(&packet(255, &message)), Some((HERE.into(), THERE.into(), control)));
    assert_eq!(Control::parse_ip(&packet(254, &message)), None);
    // The version; Up to a stranger; authentication; multipoint; the multiplier; two lengths; no discriminator.
    for (at, byte) in [(0, 0x40), (1, 0xc0), (1, 0x44), (1, 0x41), (2, 0), (3, 23), (3, 25), (7, 0)] {
        let mut message = message;
        message[at] = byte;
        assert_eq!(Control::parse_ip(&packet(255, &message)), None, "byte {at} is {byte}");
    }
}
