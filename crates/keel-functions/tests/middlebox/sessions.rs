//! RADIUS reports end a former customer's flows, and never the present one's.

use std::net::SocketAddrV4;

use keel_functions::FormerFlows::{All, SilentSince};
use keel_functions::SessionEvent::{Interim, Start, Stop};
use keel_functions::{DropReason, Flow, Handover, Obstacle, SessionEvent, SessionReport, SubscriberName};
use keel_state::ShardId;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::outages::go_without_routers;
use crate::pcp;
use crate::rig::{CALENDAR_MS, Rig};
use crate::wire::{self, CLIENT};

pub const ROOM: &str = "subscribers.max_sessions = 10\ntimeouts.udp_s = 7000";

/// One inside address, with a calendar that runs.
pub struct Line {
    pub rig: Rig,
    now_s: i64,
    pub subscriber: SubscriberName,
}

impl Line {
    pub fn new(changes: &str) -> Self {
        Self { rig: Rig::new(changes), now_s: 0, subscriber: (*CLIENT.ip()).into() }
    }

    pub fn wait(&mut self, seconds: i64) {
        self.rig.pair.advance(std::time::Duration::from_secs(seconds as u64));
        self.now_s += seconds;
        let now_ms = self.now_ms() as u64;
        self.rig.pair.functions_mut().for_each(|it| it.set_calendar(now_ms));
    }

    pub fn now_ms(&self) -> i64 {
        CALENDAR_MS as i64 + 1000 * self.now_s
    }

    /// One with none of the three times.
    pub fn bare(&self, customer: u32, event: SessionEvent) -> SessionReport {
        let (now, age_s) = (self.now_ms(), (event == Start).then_some(0));
        SessionReport {
            event,
            session: customer,
            account: customer,
            time_ms: now,
            came_ms: now,
            is_dated: false,
            stamp_s: None,
            age_s,
        }
    }

    pub fn aged(&self, customer: u32, event: SessionEvent, age_s: u32) -> SessionReport {
        SessionReport { age_s: Some(age_s), ..self.bare(customer, event) }
    }

    /// One with all three.
    pub fn dated(&self, customer: u32, event: SessionEvent, age_s: u32) -> SessionReport {
        let stamp_s = Some((self.now_ms() / 1000) as u32);
        SessionReport { is_dated: true, stamp_s, ..self.aged(customer, event, age_s) }
    }

    /// Takes one, and lets three seconds pass.
    pub fn tell(&mut self, customer: u32, event: SessionEvent, age_s: u32) {
        self.take(self.dated(customer, event, age_s));
        self.wait(3);
    }

    fn offer(&mut self, report: SessionReport) -> Result<(), Obstacle> {
        let came_ms = self.now_ms();
        self.rig.pair.functions_mut().for_each(|it| it.set_calendar(came_ms as u64));
        self.rig.account(self.subscriber, SessionReport { came_ms, ..report })
    }

    pub fn take(&mut self, report: SessionReport) {
        self.offer(report).unwrap();
    }

    pub fn hear(&mut self, customer: u32, event: SessionEvent) {
        self.take(self.bare(customer, event));
    }

    /// Each customer has a port of its own.
    pub fn open(&mut self, customer: u32) {
        self.rig.open(SocketAddrV4::new(*CLIENT.ip(), customer as u16)).unwrap();
    }

    /// The customers whose flows live.
    pub fn live(&self) -> Vec<u32> {
        let flows = self.rig.records().into_iter().filter(|it| it.is_flow() && !it.is_resting());
        let mut ports = Vec::from_iter(flows.map(|it| u32::from(it.inside().port())));
        ports.sort_unstable();
        ports
    }

    /// The shard goes to a node that has only what a new copy is sent.
    pub fn move_away(&mut self) {
        self.rig.pair.refill_backup();
        self.rig.take_over();
    }
}

#[test]
fn no_repeat_ends_the_next_customers_flows_wherever_the_shard_goes() {
    let mut line = Line::new(ROOM);
    for customer in 1..=5 {
        line.hear(customer, Start);
        line.open(customer);
        line.wait(5);
        line.move_away();
        for event in [Stop, Start, Interim, Stop] {
            (1..customer).for_each(|earlier| line.hear(earlier, event));
        }
        assert_eq!(line.live(), [customer]);
        // Every other Stop is missing.
        if customer % 2 == 1 {
            line.hear(customer, Stop);
            assert_eq!(line.live(), [0; 0]);
        }
    }
    line.open(6);
    line.hear(5, Stop);
    assert_eq!(line.live(), [6]);
}

#[test]
fn the_stop_of_an_unknown_session_is_placed_by_its_times() {
    for (age_s, delay_s, is_ended) in
        [(Some(9), 0, true), (Some(11), 0, false), (Some(0), 11, false), (None, 0, false)]
    {
        let mut line = Line::new(ROOM);
        line.hear(1, Start);
        line.open(1);
        line.wait(10);
        line.take(SessionReport { age_s, time_ms: line.now_ms() - 1000 * delay_s, ..line.bare(2, Stop) });
        assert_eq!(line.live().is_empty(), is_ended, "{age_s:?}, {delay_s}");
        line.hear(3, Start);
        assert_eq!(line.live(), [0; 0]);
    }
}

#[test]
fn a_session_may_get_its_address_long_after_it_began() {
    let mut line = Line::new(ROOM);
    let stamped =
        |report: SessionReport| SessionReport { stamp_s: Some((report.time_ms / 1000) as u32), ..report };
    line.take(stamped(line.bare(1, Start)));
    line.wait(10);
    line.take(stamped(line.aged(2, Interim, 5000)));
    line.open(2);
    line.take(stamped(line.aged(2, Stop, 5000)));
    assert_eq!(line.live(), [0; 0]);
}

#[test]
fn an_account_keeps_its_flows_in_a_new_session_and_an_id_may_be_used_again() {
    let mut line = Line::new(ROOM);
    line.hear(1, Start);
    line.open(1);
    line.take(SessionReport { account: 1, ..line.bare(2, Start) });
    line.hear(1, Stop);
    assert_eq!(line.live(), [1]);
    for _ in 0..2 {
        line.hear(2, Stop);
        assert_eq!(line.live(), [0; 0]);
        line.wait(5);
        line.hear(2, Start);
        line.open(2);
    }
}

#[test]
fn an_id_that_comes_back_after_another_customer_is_a_new_session() {
    for (first, age_s) in [(Start, 0), (Interim, 1)] {
        let mut line = Line::new(ROOM);
        let earlier = line.dated(1, Start, 0);
        line.tell(1, Start, 0);
        line.tell(1, Stop, 3);
        line.tell(2, Start, 0);
        line.open(2);
        line.wait(3);
        line.take(earlier);
        assert_eq!(line.live(), [2]);
        line.tell(1, first, age_s);
        assert_eq!(line.live(), [0; 0]);
        line.open(1);
        line.tell(1, Stop, age_s + 3);
        assert_eq!(line.live(), [0; 0]);
    }
}

#[test]
fn an_address_may_come_back_to_an_open_session() {
    let mut line = Line::new(ROOM);
    for (customer, event, age_s) in [(1, Start, 0), (2, Start, 0), (2, Stop, 3), (1, Interim, 9)] {
        line.tell(customer, event, age_s);
    }
    line.open(1);
    line.tell(1, Stop, 12);
    assert_eq!(line.live(), [0; 0]);
}

#[test]
fn an_older_session_that_outlasts_its_line_leaves_the_present_customer_alone() {
    for events in [&[Stop][..], &[Interim], &[Interim, Interim], &[Interim, Stop]] {
        let mut line = Line::new(ROOM);
        line.tell(2, Start, 0);
        line.open(2);
        line.wait(3);
        (0..).zip(events).for_each(|(at, &event)| line.tell(1, event, 3600 + 3 * at));
        assert_eq!(line.live(), [2], "{events:?}");
        line.tell(2, Stop, 6 + 3 * events.len() as u32);
        assert_eq!(line.live(), [0; 0], "{events:?}");
    }
}

#[test]
fn the_present_customer_takes_the_address_back_from_a_dead_line_without_stamps_too() {
    let mut line = Line::new(ROOM);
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

#[test]
fn a_new_account_ends_what_was_silent_at_the_last_ones_last_report_however_old_its_session_is() {
    for (age_s, has_stamps) in
        [None, Some(3600), Some(14)].into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let mut line = Line::new(ROOM);
        let tell = |line: &mut Line, customer, event, age_s: Option<u32>| {
            let report = line.dated(customer, event, 0);
            line.take(SessionReport { age_s, stamp_s: report.stamp_s.filter(|_| has_stamps), ..report });
            line.wait(5);
        };
        tell(&mut line, 1, Start, Some(0));
        line.open(1);
        line.wait(5);
        tell(&mut line, 1, Interim, Some(10));
        line.move_away();
        tell(&mut line, 2, Interim, age_s);
        assert_eq!(line.live(), [0; 0], "{age_s:?}, {has_stamps}");
    }
}

#[test]
fn a_late_stop_leaves_the_flows_in_use_until_the_next_start() {
    let mut line = Line::new(ROOM);
    line.hear(1, Start);
    line.open(1);
    let stop = line.bare(1, Stop);
    line.wait(5);
    line.open(2);
    line.take(stop);
    assert_eq!(line.live(), [2]);
    line.hear(3, Start);
    assert_eq!(line.live(), [0; 0]);
}

/// The address changes hands before the faults, in the first, or between them.
#[test]
fn the_time_that_faults_give_a_flow_is_not_taken_for_a_packet() {
    for (event, outages_s) in
        [Stop, Start].into_iter().flat_map(|it| [[5, 0], [60, 60], [600, 2]].map(|s| (it, s)))
    {
        for (faults_before, into_fault_s) in [(0, 0), (0, 4), (1, 0)] {
            let mut line = Line::new(ROOM);
            let suffer = |line: &mut Line, seconds: i64| {
                go_without_routers(&mut line.rig, seconds as f64);
                line.now_s += seconds;
                line.move_away();
            };
            line.hear(1, Start);
            line.open(1);
            outages_s[..faults_before].iter().for_each(|&it| suffer(&mut line, it));
            line.wait(10);
            let report = line.bare(if event == Stop { 1 } else { 2 }, event);
            let report = SessionReport { time_ms: report.time_ms + 1000 * into_fault_s, ..report };
            if into_fault_s == 0 {
                line.wait(3);
                line.open(2);
            }
            outages_s[faults_before..].iter().for_each(|&it| suffer(&mut line, it));
            line.wait(3);
            line.open(3);
            line.take(report);
            let expected = if into_fault_s == 0 { vec![2, 3] } else { vec![3] };
            assert_eq!(line.live(), expected, "{event:?}, {outages_s:?}, {faults_before}, {into_fault_s}");
        }
    }
}

#[test]
fn a_packet_ends_the_silence_that_a_fault_has_added_to() {
    let mut line = Line::new(ROOM);
    line.hear(1, Start);
    line.open(2);
    go_without_routers(&mut line.rig, 100.0);
    line.now_s += 100;
    let stop = line.bare(1, Stop);
    line.wait(3);
    line.open(2);
    go_without_routers(&mut line.rig, 5.0);
    line.now_s += 5;
    line.take(stop);
    let flows = line.rig.records().into_iter().filter(|it| it.is_flow() && !it.is_resting());
    assert_eq!(Vec::from_iter(flows.map(|it| it.packets())), [2]);
}

#[test]
fn a_longer_timeout_is_not_taken_for_silence() {
    let mut line = Line::new("subscribers.max_sessions = 10");
    let interim = |line: &Line| SessionReport { is_dated: true, ..line.aged(1, Interim, 20) };
    line.wait(10);
    line.open(1);
    line.rig.apply(ROOM);
    line.wait(10);
    line.take(interim(&line));
    assert_eq!(line.live(), [1]);

    // Any other change leaves no doubt.
    let stop = line.bare(1, Stop);
    line.wait(10);
    line.open(2);
    line.rig.apply(&format!("{ROOM}\nsubscribers.flow_limit = 77"));
    line.take(stop);
    assert_eq!(line.live(), [2]);
}

#[test]
fn a_late_stop_tells_the_customers_apart_across_any_change_and_a_restart() {
    let class = "subscribers.classes = [{ name = 'a', prefixes = ['100.64.0.0/24'], timeouts.udp_s = 900 }]";
    let changes = ["timeouts.udp_s = 600", "timeouts.udp_s = 100", class, "subscribers.flow_limit = 77"];
    for (first, second) in changes.into_iter().flat_map(|it| changes.map(|next| (it, next))) {
        let mut line = Line::new("subscribers.max_sessions = 10");
        line.hear(1, Start);
        line.open(1);
        line.wait(4);
        let stop = line.bare(1, Stop);
        for (port, change) in [(2, first), (3, second)] {
            line.wait(4);
            line.open(port);
            line.rig.apply(&format!("subscribers.max_sessions = 10\n{change}"));
        }
        line.open(4);
        line.wait(4);
        // As a node that starts is told.
        let now_ms = line.now_ms() as u64;
        line.rig.pair.functions_mut().for_each(|it| it.set_timeouts_since(now_ms));
        line.take(stop);
        assert_eq!(line.live(), [2, 3, 4], "{first}, then {second}");
    }
}

#[test]
fn no_flow_counts_as_silent_from_before_the_policy_had_room_for_sessions() {
    // Its tables are made once, and must be fit for sessions later.
    let mut line = Line::new("subscribers.max_sessions = 10");
    line.rig.apply("");
    line.wait(10);
    line.open(1);
    let running = line.rig.apply("timeouts.udp_s = 7000");
    let mut next = line.rig.apply(ROOM).policy().clone();
    next.note_first_sessions(running.policy(), line.now_ms() as u64);
    let plan = std::sync::Arc::new(running.with_policy(&next).unwrap());
    line.rig.pair.functions_mut().for_each(|it| it.set_plan(plan.clone()));
    line.wait(10);

    line.move_away();
    for (ago_ms, live) in [(15_000, vec![1]), (5000, vec![])] {
        let mut handover = Handover::new(line.subscriber.id(), SilentSince(line.now_ms() - ago_ms));
        line.rig.hand_over(ShardId(0), &mut handover, usize::MAX);
        assert_eq!(line.live(), live);
    }
}

#[test]
fn flows_from_before_a_session_end_though_their_customer_was_never_heard_of() {
    for (has_record, is_dated) in [(true, true), (false, true), (true, false)] {
        let mut line = Line::new(ROOM);
        [Start, Stop].into_iter().filter(|_| has_record).for_each(|event| line.hear(1, event));
        line.wait(2);
        line.open(2);
        line.wait(8);
        let stop = line.aged(2, Stop, 8);
        line.open(3);
        line.take(SessionReport { is_dated, ..line.bare(3, Start) });
        // One that has no date may be a late one, of the customer whose flows these are.
        assert_eq!(line.live(), if is_dated { vec![3] } else { vec![2, 3] });
        line.take(stop);
        assert_eq!(line.live(), [3]);
    }
}

#[test]
fn a_stamp_from_the_future_holds_up_no_later_session() {
    let mut line = Line::new(ROOM);
    for (customer, ahead_s) in [(1, 3600), (2, 0), (3, 0)] {
        let stamp_s = Some((line.now_ms() / 1000 + ahead_s) as u32);
        line.take(SessionReport { stamp_s, ..line.bare(customer, Start) });
        line.open(customer);
        assert_eq!(line.live(), [customer]);
        line.wait(5);
    }
}

#[test]
fn a_report_is_not_stored_while_it_ends_more_flows_than_have_ended() {
    let mut line = Line::new(ROOM);
    line.hear(1, Start);
    let (stop, subscriber) = (line.bare(1, Stop), line.subscriber);
    for (ended, is_stored) in [(None, false), (Some(SilentSince(i64::MAX)), false), (Some(All), true)] {
        line.rig.pair.transact(ShardId(0), |function, state| {
            assert_eq!(function.note_session(state, subscriber, &[stop], ended).is_ok(), is_stored);
        });
    }
}

impl Line {
    /// One of three shards, each with one address.
    fn movable() -> Self {
        Self { rig: Rig::sharded(3, &Self::settings(None)), ..Self::new(ROOM) }
    }

    fn settings(fixed_address: Option<u8>) -> String {
        let entry =
            fixed_address.map(|it| format!("{{ external = '198.18.0.{it}', inside = '{}' }}", CLIENT.ip()));
        let pool = "nat.pool = ['198.18.0.0-198.18.0.5']\nnat.bypass = [{ destination = '203.0.113.0/24' }]";
        format!("{ROOM}\n{}{pool}\nnat.one_to_one = [{}]", pcp::ON, entry.unwrap_or_default())
    }

    /// Gives it an address so many shards after its usual one, or none. Returns the shard that it has left.
    fn move_by(&mut self, shards: u8) -> ShardId {
        let running = self.rig.pair.owner().function().plan().clone();
        let usual = running.shard_of_session(self.subscriber).0 as u8;
        let plan = self.rig.apply(&Self::settings((shards > 0).then_some((usual + shards) % 3 * 2)));
        self.rig.pair.functions_mut().for_each(|it| it.set_plan(plan.clone()));
        assert_eq!(running.moved_subscriber(&plan), Some(*CLIENT.ip()));
        self.rig.rejudge();
        running.shard_of_subscriber(*CLIENT.ip())
    }
}

#[test]
fn a_session_holds_wherever_fixed_addresses_take_its_subscriber() {
    let mut line = Line::movable();
    line.hear(1, Start);
    for (customer, shards) in (2..).zip([1, 2, 0, 2, 1, 0]) {
        line.move_by(shards);
        line.open(customer - 1);
        line.move_away();
        (1..customer - 1).rev().take(4).for_each(|earlier| line.hear(earlier, Stop));
        assert_eq!(line.live(), [customer - 1]);
        line.hear(customer, Start);
        assert_eq!(line.live(), [0; 0]);
        line.wait(5);
    }
}

#[test]
fn a_subscriber_leaves_nothing_in_its_old_shard_for_the_next_customer() {
    let mut line = Line::movable();
    let (bypassed, subscriber) = ("203.0.113.1:70".parse().unwrap(), line.subscriber.id());
    assert_eq!(line.rig.outbound(&wire::udp(CLIENT, bypassed)), Ok(CLIENT));
    let (mapped, _) = pcp::granted(&mut line.rig, &pcp::map(CLIENT, 0, 7000)).unwrap();
    let left = line.move_by(1);
    // A node whose policy is older may still send a report there.
    line.rig
        .pair
        .transact(left, |function, state| assert_eq!(function.has_flows_of(state, subscriber), None));
    line.hear(1, Stop);
    line.move_by(0);
    let packets = [wire::udp(bypassed, CLIENT), wire::udp(wire::SERVER, mapped)];
    assert_eq!(packets.map(|it| line.rig.inbound(&it)), [Err(DropReason::Rule), Err(DropReason::NoFlow)]);
}

#[test]
fn an_open_session_is_kept_while_its_flows_are_in_another_shard() {
    let mut line = Line::movable();
    line.move_by(1);
    line.hear(1, Start);
    (0..15).for_each(|_| line.wait(86_400));
    line.open(1);
    line.hear(2, Start);
    assert_eq!(line.live(), [0; 0]);
    line.hear(2, Stop);
    line.wait(86_500);
    assert!(!line.rig.records().iter().any(Flow::is_session));
}

/// A BNG that dates its messages, behind a network that loses, repeats and delays them at will.
#[test]
fn in_any_order_the_present_customer_loses_nothing_and_the_others_keep_nothing() {
    for seed in 0..200 {
        let (mut random, mut line, mut sent) = (StdRng::seed_from_u64(seed), Line::new(ROOM), Vec::new());
        for customer in 1..=12 {
            for (event, age_s) in [(Start, 0), (Interim, 4), (Stop, 8)] {
                let report = line.aged(customer, event, age_s);
                let stamp_s = (seed % 2 == 0).then_some((report.time_ms / 1000) as u32);
                sent.push(SessionReport { stamp_s, is_dated: true, ..report });
                if random.random_bool(0.5) {
                    line.take(sent[sent.len() - 1]);
                    let is_clean = line.live().iter().all(|&it| it >= customer + u32::from(event == Stop));
                    assert!(is_clean, "seed {seed}: {:?}", line.live());
                }
                if event == Start {
                    line.open(customer);
                }
                line.wait(4);
                for _ in 0..random.random_range(0..3) {
                    line.take(sent[random.random_range(0..sent.len())]);
                }
                assert!(event == Stop || line.live().contains(&customer), "seed {seed}");
            }
        }
    }
}

#[test]
fn sessions_and_flows_each_have_their_own_room() {
    let fill = |rig: &mut Rig| (1..).find(|&n| rig.open(wire::subscriber(n, 5000)).is_err());
    let without = fill(&mut Rig::new("flows.max = 100"));
    for is_full_first in [true, false] {
        let mut line = Line::new(&format!("{ROOM}\nflows.max = 100"));
        if is_full_first {
            assert_eq!(fill(&mut line.rig), without);
        }
        for n in 1..=11 {
            line.subscriber = (*wire::subscriber(n, 0).ip()).into();
            assert_eq!(line.offer(line.bare(n, Start)).is_ok(), n <= 10);
        }
        assert_eq!(fill(&mut line.rig), without);
    }
}

#[test]
fn a_session_is_kept_while_it_has_flows_and_for_a_day_after_its_stop() {
    let mut line = Line::new("subscribers.max_sessions = 10\ntimeouts.udp_s = 90000");
    let sessions = |line: &Line| line.rig.records().into_iter().filter(Flow::is_session).count();
    line.hear(1, Start);
    for _ in 0..15 {
        line.open(1);
        line.wait(86_400);
    }
    assert_eq!((sessions(&line), line.live()), (1, vec![1]));
    line.hear(1, Stop);
    line.wait(86_300);
    assert_eq!(sessions(&line), 1);
    line.wait(200);
    assert_eq!(sessions(&line), 0);
}

#[test]
fn a_late_report_ends_only_the_former_customers_mappings() {
    let mut line = Line::new(&format!("{ROOM}\n{}", pcp::ON));
    line.hear(1, Start);
    for customer in [1, 2] {
        pcp::granted(&mut line.rig, &pcp::map(wire::with_port(CLIENT, customer), 0, 7000)).unwrap();
        line.wait(300);
    }
    line.take(line.aged(2, Interim, 400));
    let leases = line.rig.records().into_iter().filter(Flow::is_lease);
    assert_eq!(Vec::from_iter(leases.map(|it| it.inside().port())), [2]);
}

const FULL_CONE: &str = "nat.mapping = 'endpoint-independent'\nnat.filtering = 'endpoint-independent'";

#[test]
fn the_next_customer_gets_no_port_that_the_last_one_had() {
    // The flow may have begun to rest before the Stop.
    for (kind, idle_s) in ["", FULL_CONE].into_iter().flat_map(|it| [(it, 1), (it, 40)]) {
        let mut line = Line::new(&format!("subscribers.max_sessions = 10\ntimeouts.udp_s = 30\n{kind}"));
        line.tell(1, Start, 0);
        let old = line.rig.open(CLIENT).unwrap();
        line.wait(idle_s);
        line.tell(1, Stop, 3 + idle_s as u32);
        line.move_away();
        assert_ne!(line.rig.open(CLIENT).unwrap(), old, "{kind}, {idle_s}");
        assert_eq!(line.rig.inbound(&wire::udp(wire::SERVER, old)), Err(DropReason::NoFlow));
    }
}

#[test]
fn nor_can_it_ask_for_the_port_of_the_last_ones_mapping() {
    let mut line = Line::new(&format!("{ROOM}\n{}", pcp::ON));
    line.tell(1, Start, 0);
    let (old, _) = pcp::granted(&mut line.rig, &pcp::map(CLIENT, 0, 7000)).unwrap();
    line.rig.inbound(&wire::udp(wire::SERVER, old)).unwrap();
    line.tell(1, Stop, 3);
    let mut ask = |wait_s| {
        line.wait(wait_s);
        let (new, _) = pcp::granted(&mut line.rig, &pcp::map(CLIENT, old.port(), 7000)).unwrap();
        pcp::granted(&mut line.rig, &pcp::map(CLIENT, 0, 0)).unwrap();
        new == old
    };
    assert_eq!([0, 10, 300].map(&mut ask), [false, false, true]);
}

#[test]
fn callers_that_come_during_a_handover_keep_no_port_open() {
    for late_s in [0, 5] {
        let mut line = Line::new(&format!("{ROOM}\n{FULL_CONE}"));
        let (port, mut callers) = (line.rig.open(CLIENT).unwrap(), 1000..);
        let mut call = |line: &mut Line| {
            line.rig.inbound(&wire::udp(wire::with_port(wire::SERVER, callers.next().unwrap()), port)).is_ok()
        };
        let former = keel_functions::FormerFlows::Opened { from_ms: None, until_ms: line.now_ms() };
        line.wait(late_s);
        assert!((0..300).all(|_| call(&mut line)));
        let (mut handover, mut steps) = (Handover::new(line.subscriber.id(), former), 0);
        while !handover.is_done() {
            line.rig.hand_over(ShardId(0), &mut handover, 100);
            (0..20).for_each(|_| _ = call(&mut line));
            steps += 1;
        }
        assert!(steps > 2 && !call(&mut line) && line.live().is_empty(), "{late_s}");
    }
}

#[test]
fn a_prompt_message_that_waits_ends_only_what_was_open_when_it_came() {
    for (event, waits_s, moves) in
        [Stop, Start].into_iter().flat_map(|it| [(it, 0, false), (it, 5, false), (it, 5, true)])
    {
        let mut line = Line::new(ROOM);
        line.tell(1, Start, 0);
        line.open(1);
        let report = if event == Stop { line.dated(1, Stop, 3) } else { line.dated(2, Start, 0) };
        line.wait(3);
        line.open(2);
        match moves {
            true => line.move_away(),
            // The last customer's server goes on sending.
            false => {
                _ = line.rig.inbound(&wire::udp(wire::SERVER, line.rig.records()[1].external())).unwrap()
            }
        }
        line.wait(waits_s);
        line.rig.account(line.subscriber, report).unwrap();
        assert_eq!(line.live(), [2], "{event:?}, {waits_s}, {moves}");
    }
}

#[test]
fn a_handover_reads_only_about_as_many_records_as_its_subscriber_has() {
    let mut line = Line::new(&format!("{ROOM}\nflows.max = 20000"));
    for n in 0..5000 {
        line.rig.open(wire::subscriber(10 + n % 500, 1000 + (n / 500) as u16)).unwrap();
    }
    (1..=10).for_each(|port| line.open(port));
    line.move_away();
    let mut handover = Handover::new(line.subscriber.id(), All);
    let read = line.rig.hand_over(ShardId(0), &mut handover, usize::MAX);
    assert!(handover.is_done() && read <= 60, "{read}");
    assert_eq!(line.rig.live_flows(), 5000);
}

#[test]
fn a_backup_that_takes_over_knows_whose_busy_flows_a_message_that_waited_ends() {
    for event in [Stop, Start] {
        let mut line = Line::new(ROOM);
        line.tell(1, Start, 0);
        line.open(1);
        let report = if event == Stop { line.dated(1, Stop, 3) } else { line.dated(2, Start, 0) };
        line.wait(3);
        line.open(2);
        line.rig.take_over();
        line.wait(3);
        [1, 2].into_iter().for_each(|customer| line.open(customer));
        line.rig.account(line.subscriber, report).unwrap();
        assert_eq!(line.live(), [2], "{event:?}");
    }
}

#[test]
fn the_next_start_ends_what_a_stop_that_waited_could_not_place() {
    for is_in_doubt in [true, false] {
        let mut line = Line::new(ROOM);
        line.tell(1, Start, 0);
        line.open(1);
        let stop = line.dated(1, Stop, 3);
        line.wait(6);
        line.move_away();
        if is_in_doubt {
            line.open(1);
        }
        line.rig.account(line.subscriber, stop).unwrap();
        line.wait(3);
        // Otherwise the next customer keeps a flow that has overtaken its Start.
        line.open(if is_in_doubt { 1 } else { 2 });
        line.tell(2, Start, 0);
        assert_eq!(line.live(), if is_in_doubt { vec![] } else { vec![2] });
    }
}

#[test]
fn the_stop_of_a_session_whose_address_came_late_ends_its_flows_under_any_owner() {
    for is_new_copy in [false, true] {
        let mut line = Line::new(ROOM);
        line.tell(1, Start, 0);
        line.open(1);
        line.wait(3);
        line.tell(2, Interim, 3606);
        line.open(2);
        line.wait(3);
        match is_new_copy {
            true => line.move_away(),
            false => {
                // The line may be the dead one, and this customer still there.
                line.open(1);
                line.rig.take_over();
            }
        }
        line.tell(2, Stop, 3612);
        assert_eq!(line.live(), [1], "{is_new_copy}");
    }
}

#[test]
fn the_last_customers_ports_do_not_use_up_the_next_ones_block_limit() {
    for kind in ["", FULL_CONE] {
        let mut line = Line::new(&format!("{ROOM}\nnat.port_block = 4\nnat.block_limit = 1\n{kind}"));
        let fill = |line: &mut Line| {
            Vec::from_iter((1..20).map_while(|port| line.rig.open(wire::with_port(CLIENT, port)).ok()))
        };
        line.tell(1, Start, 0);
        let old = fill(&mut line);
        line.tell(1, Stop, 3);
        line.move_away();
        let new = fill(&mut line);
        assert_eq!((old.len(), new.len()), (4, 4), "{kind}");
        assert!(new.iter().all(|it| !old.contains(it)));
    }
}

#[test]
fn nor_does_the_block_that_a_customer_has_had_in_their_place_use_up_that_of_the_next() {
    use crate::reclaim::{nearly_close, open};

    for kind in ["", FULL_CONE] {
        let mut line = Line::new(&format!("{ROOM}\nnat.port_block = 4\nnat.block_limit = 1\n{kind}"));
        let mut ports = 1..;
        let mut visit = |line: &mut Line, count| {
            let opened = ports.by_ref().take(count).filter(|&port| {
                let (from, to) = (wire::with_port(CLIENT, port), wire::with_port(wire::SERVER, port));
                open(&mut line.rig, from, to).is_ok() && {
                    let last = nearly_close(&mut line.rig, from, to);
                    line.rig.outbound(&last).is_ok()
                }
            });
            opened.count()
        };
        line.tell(1, Start, 0);
        visit(&mut line, 3);
        line.tell(1, Stop, 3);
        for customer in 2..=5 {
            line.tell(customer, Start, 0);
            assert_eq!(visit(&mut line, 3), 3, "customer {customer} {kind}");
            (0..13).for_each(|_| line.wait(10));
            assert_eq!(visit(&mut line, 12), 12, "customer {customer} {kind}");
            assert_eq!(line.rig.records().iter().filter(|it| it.holds_port()).count(), 4);
            line.tell(customer, Stop, 133);
        }
    }
}
