//! RADIUS reports that are late, or replayed, while flows are busy.

use std::net::SocketAddrV4;

use keel_functions::SessionEvent::{Interim, Start, Stop};
use keel_functions::SessionReport;
use keel_state::{Formats, NetworkFunction};

use crate::sessions::{Line, ROOM};
use crate::wire::{self, CLIENT, Tcp};

/// Its port is not one for queries, so its packets prolong a flow.
const SERVER: SocketAddrV4 = SocketAddrV4::new(*wire::SERVER.ip(), 5004);

/// A flow whose server goes on sending, from the inside port with a customer's number.
struct Stream {
    is_tcp: bool,
    inside: SocketAddrV4,
    external: SocketAddrV4,
    /// The next numbers of the subscriber and of the server.
    numbers: [u32; 2],
}

impl Stream {
    fn open(line: &mut Line, customer: u16, is_tcp: bool) -> Self {
        let (inside, first) =
            (wire::with_port(CLIENT, customer), 1_000_000 + 100_000 * (line.now_ms() / 1000 % 1000) as u32);
        let opening =
            if is_tcp { Tcp::syn(first).between(inside, SERVER) } else { wire::udp(inside, SERVER) };
        let external = line.rig.outbound(&opening).unwrap();
        if is_tcp {
            line.rig.inbound(&Tcp::syn(first).ack(first + 1).between(SERVER, external)).unwrap();
            line.rig.outbound(&Tcp::at(first + 1).ack(first + 1).between(inside, SERVER)).unwrap();
        }
        Self { is_tcp, inside, external, numbers: [first + 1; 2] }
    }

    fn flows(&self, line: &mut Line) -> bool {
        let segment = Tcp::at(self.numbers[1]).ack(self.numbers[0]).data(10).between(SERVER, self.external);
        line.rig.inbound(&if self.is_tcp { segment } else { wire::udp(SERVER, self.external) }).is_ok()
    }

    fn close(&self, line: &mut Line) {
        let [ours, theirs] = self.numbers;
        line.rig.outbound(&Tcp::fin(ours).ack(theirs).between(self.inside, SERVER)).unwrap();
        line.rig.inbound(&Tcp::fin(theirs).ack(ours + 1).between(SERVER, self.external)).unwrap();
        line.rig.outbound(&Tcp::at(ours + 1).ack(theirs + 1).between(self.inside, SERVER)).unwrap();
    }
}

/// The first customer leaves with a stream, and the second opens one. Returns which of the two outlast the report.
fn outlasting(
    is_tcp: bool,
    report: impl Fn(&Line) -> SessionReport,
    meanwhile: [fn(&mut Line); 2],
    has_waited: bool,
) -> [bool; 2] {
    let mut line = Line::new(ROOM);
    line.tell(1, Start, 0);
    let first = Stream::open(&mut line, 1, is_tcp);
    meanwhile[0](&mut line);
    line.wait(2);
    let report = report(&line);
    line.wait(3);
    let streams = [first, Stream::open(&mut line, 2, is_tcp)];
    meanwhile[1](&mut line);
    line.wait(3);
    assert!(streams.iter().all(|it| it.flows(&mut line)));
    if has_waited {
        line.rig.account(line.subscriber, report).unwrap()
    } else {
        line.take(report)
    }
    streams.map(|it| it.flows(&mut line))
}

#[test]
fn no_far_end_keeps_a_flow_beyond_a_report_that_is_late_or_has_waited() {
    let [stay, fail]: [fn(&mut Line); 2] = [|_| {}, |it| it.rig.take_over()];
    for (is_tcp, has_waited) in [(false, false), (false, true), (true, false), (true, true)] {
        // Nothing else is known of a connection's age on a copy that was made after the change.
        let last = if is_tcp { [fail, fail] } else { [stay, Line::move_away] };
        for (at, meanwhile) in
            [[stay, stay], [stay, fail], [Line::move_away, stay], last].into_iter().enumerate()
        {
            for (customer, event, age_s) in [(1, Stop, 5), (2, Start, 0)] {
                let left = outlasting(is_tcp, |it| it.dated(customer, event, age_s), meanwhile, has_waited);
                assert_eq!(left, [false, true], "{is_tcp}, {has_waited}, {at}, {event:?}");
            }
        }
    }
}

#[test]
#[should_panic = "it outlasts the change"]
fn open_bug_a_connection_outlasts_a_late_stop_on_a_newer_copy() {
    let left = outlasting(true, |it| it.dated(1, Stop, 5), [|_| {}, Line::move_away], false);
    assert!(!left[0], "it outlasts the change");
}

#[test]
fn the_next_customer_keeps_a_flow_between_the_ends_that_the_last_one_had() {
    for (is_tcp, fails_over) in [(false, false), (true, false), (true, true)] {
        let mut line = Line::new(ROOM);
        line.tell(1, Start, 0);
        let first = Stream::open(&mut line, 1, is_tcp);
        is_tcp.then(|| first.close(&mut line));
        let stop = line.dated(1, Stop, 3);
        line.wait(2);
        let second = Stream::open(&mut line, 1, is_tcp);
        fails_over.then(|| line.rig.take_over());
        line.wait(2);
        line.take(stop);
        assert!(second.flows(&mut line), "{is_tcp}, {fails_over}");
    }
}

#[test]
fn a_dead_line_ends_none_of_the_present_customers_streams() {
    for (is_tcp, events) in
        [false, true].into_iter().flat_map(|it| [(it, &[Stop][..]), (it, &[Interim, Stop])])
    {
        let mut line = Line::new(ROOM);
        line.tell(2, Start, 0);
        let stream = Stream::open(&mut line, 2, is_tcp);
        line.wait(3);
        line.tell(2, Interim, 6);
        for (at, &event) in (0..).zip(events) {
            let report = line.dated(1, event, 3600 + 6 * at);
            line.wait(3);
            assert!(stream.flows(&mut line), "{is_tcp}, {events:?}, {at}");
            line.take(report);
            line.wait(3);
        }
        assert!(stream.flows(&mut line), "{is_tcp}, {events:?}");
    }
}

#[test]
fn a_report_that_states_a_short_delay_leaves_the_next_customers_first_flows() {
    for (customer, event, age_s) in [(1, Stop, 3), (2, Start, 0)] {
        let mut line = Line::new(ROOM);
        line.tell(1, Start, 0);
        line.open(1);
        let report = SessionReport { stamp_s: None, ..line.dated(customer, event, age_s) };
        line.wait(1);
        line.open(2);
        line.wait(1);
        line.take(report);
        assert_eq!(line.live(), [2], "{event:?}");
    }
}

#[test]
fn the_start_after_a_retried_stop_ends_what_that_has_left_and_none_of_its_own_flows() {
    for (pause_s, is_dated) in [(2, false), (2, true), (60, false), (60, true)] {
        let mut line = Line::new(ROOM);
        line.tell(1, Start, 0);
        // Its delay is rounded up.
        let stop = SessionReport { stamp_s: None, ..line.dated(1, Stop, 3) };
        line.wait(1);
        line.open(1);
        line.take(stop);
        line.wait(pause_s);
        line.open(2);
        line.take(SessionReport { is_dated, ..line.bare(2, Start) });
        assert_eq!(line.live(), [2], "{pause_s}, {is_dated}");
    }
}

#[test]
fn a_stop_is_late_by_its_stamp_in_format_16() {
    let mut line = Line::new(ROOM);
    line.rig.pair.functions_mut().for_each(|it| it.use_format(Formats::RUNTIME.oldest));
    line.tell(1, Start, 0);
    line.open(1);
    line.wait(1);
    let stop = line.dated(1, Stop, 4);
    line.wait(3);
    line.open(2);
    line.take(SessionReport { time_ms: line.now_ms() - 2000, ..stop });
    assert_eq!(line.live(), [2]);
}

#[test]
#[should_panic = "it has ended"]
fn open_bug_a_stop_that_does_not_show_that_it_is_late_ends_the_next_customers_flows() {
    let mut line = Line::new(ROOM);
    line.tell(1, Start, 0);
    let stop = line.dated(1, Stop, 3);
    line.wait(1);
    line.open(2);
    line.take(stop);
    assert!(line.live() == [2], "it has ended");
}

/// More customers follow than a record has room for, and then it expires.
fn replay_all(has_stamps: bool) {
    let (mut line, mut seen) =
        (Line::new("subscribers.max_sessions = 10\ntimeouts.udp_s = 90000"), Vec::new());
    for customer in 1..=9 {
        for (event, age_s) in [(Start, 0), (Interim, 10), (Stop, 20)] {
            let report = line.dated(customer, event, age_s);
            seen.push(SessionReport { stamp_s: report.stamp_s.filter(|_| has_stamps), ..report });
            line.take(seen[seen.len() - 1]);
            line.wait(10);
        }
    }
    for (customer, wait_s) in [(10, 60), (11, 200_000)] {
        line.wait(wait_s);
        (customer == 10).then(|| line.tell(customer, Start, 0));
        line.open(customer);
        line.wait(60);
        for &report in seen.iter().chain(seen.iter().rev()) {
            line.take(SessionReport {
                time_ms: if has_stamps { report.time_ms } else { line.now_ms() },
                ..report
            });
            assert!(line.live() == [customer], "a replay has ended it");
        }
        (customer == 10).then(|| line.tell(customer, Stop, 63));
    }
}

#[test]
fn no_replay_of_a_stamped_report_ends_a_later_customers_flows() {
    replay_all(true);
}

#[test]
#[should_panic = "a replay has ended it"]
fn open_bug_a_replay_without_a_stamp_ends_a_later_customers_flows() {
    replay_all(false);
}

#[test]
fn a_dead_lines_update_takes_no_address_for_good_before_an_upgrade_is_finished() {
    let mut line = Line::new(ROOM);
    line.rig.pair.functions_mut().for_each(|it| it.use_format(Formats::RUNTIME.oldest));
    let tell = |line: &mut Line, customer, event, age_s| {
        line.take(SessionReport { stamp_s: None, ..line.dated(customer, event, age_s) });
        line.wait(4);
    };
    tell(&mut line, 2, Start, 0);
    tell(&mut line, 1, Interim, 3604);
    tell(&mut line, 2, Interim, 8);
    line.open(2);
    tell(&mut line, 1, Stop, 3612);
    assert_eq!(line.live(), [2]);
    tell(&mut line, 2, Stop, 16);
    assert_eq!(line.live(), [0; 0]);
}

fn give_to_an_older_session_in_format_16(has_stamps: bool) {
    let mut line = Line::new(ROOM);
    line.rig.pair.functions_mut().for_each(|it| it.use_format(Formats::RUNTIME.oldest));
    for (customer, event, age_s) in [(1, Start, 0), (1, Interim, 10), (2, Interim, 3600)] {
        let report = line.dated(customer, event, age_s);
        line.take(SessionReport { stamp_s: report.stamp_s.filter(|_| has_stamps), ..report });
        line.wait(5);
        (event == Start).then(|| line.open(1));
        line.wait(5);
    }
    assert!(line.live().is_empty(), "it stays");
}

#[test]
fn an_older_session_with_stamps_ends_the_last_customers_flows_in_format_16() {
    give_to_an_older_session_in_format_16(true);
}

#[test]
#[should_panic = "it stays"]
fn open_bug_an_older_session_without_stamps_ends_nothing_in_format_16() {
    give_to_an_older_session_in_format_16(false);
}
