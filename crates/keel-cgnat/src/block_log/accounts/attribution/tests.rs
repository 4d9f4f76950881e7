use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::block_log::Status::{self, Interim, Reset, Start, Stop};

fn report(account: &str, event: Status, second: i64) -> Report {
    Report {
        time: Timestamp::from_second(second).unwrap(),
        event,
        subscriber: "100.64.0.7".parse().ok(),
        account: account.to_owned(),
        session: "1".to_owned(),
        nas: "bng".to_owned(),
        nas_time: None,
        session_s: None,
    }
}

/// The account, or else the possible ones, each with a question mark.
fn at(reports: &[Report], second: i64) -> String {
    let Attribution { account, sessions, .. } = Attribution::of(reports, 1000 * second..=1000 * second, true);
    account.unwrap_or_else(|| sessions.iter().map(|it| format!("{}?", it.account)).collect())
}

#[test]
fn an_account_is_proved_only_between_two_of_its_messages() {
    let whole =
        [report("a", Start, 10), report("a", Stop, 20), report("b", Start, 30), report("b", Interim, 40)];
    assert_eq!([5, 15, 25, 35, 45].map(|second| at(&whole, second)), ["", "a", "", "b", "b?"]);
    assert_eq!([19, 20].map(|second| at(&whole, second)), ["a", "a?"], "a delay is rounded down");
    let both_lost = [report("a", Start, 10), report("b", Interim, 40)];
    assert_eq!([15, 35, 45].map(|second| at(&both_lost, second)), ["a?b?", "a?b?", "b?"]);
    let reset = [report("a", Start, 10), report("", Reset, 20)];
    assert_eq!([15, 25].map(|second| at(&reset, second)), ["a?", ""]);
}

#[test]
fn a_repeated_stop_changes_nothing_and_a_late_one_proves_nothing_against_another() {
    let mut reports =
        vec![report("a", Start, 10), report("b", Start, 30), report("a", Stop, 50), report("b", Stop, 60)];
    assert_eq!(
        [15, 35].map(|second| at(&reports, second)),
        ["a?", "a?b?"],
        "b is reported between the messages of a"
    );
    reports.push(report("a", Stop, 20));
    assert_eq!([15, 25, 35].map(|second| at(&reports, second)), ["a", "", "b"]);
}

/// Ten customers in turn, each for 100 s. Of the two clocks of a message, one may be late.
#[test]
fn whatever_is_lost_late_or_repeated_no_wrong_account_is_named() {
    let mut proved = 0;
    for seed in 0..500 {
        let (mut random, mut reports) = (StdRng::seed_from_u64(seed), Vec::new());
        for customer in 0..10 {
            for (event, age) in [(Start, 0), (Interim, 30), (Interim, 60), (Stop, 98)] {
                for _ in 0..random.random_range(0..3) {
                    let made = report(&customer.to_string(), event, 100 * customer + age);
                    let late = made.time + jiff::SignedDuration::from_secs(random.random_range(0..300));
                    reports.push(match random.random_range(0..3) {
                        0 => Report { time: late, nas_time: Some(made.time), ..made },
                        1 => Report { nas_time: Some(late), ..made },
                        _ => Report { session_s: Some(age as u32), ..made },
                    });
                }
            }
        }
        for second in (5..1000).step_by(10) {
            let named = Attribution::of(&reports, 1000 * second..=1000 * second, true).account;
            assert!(
                named.iter().all(|it| *it == (second / 100).to_string()),
                "seed {seed} at {second}: {named:?}"
            );
            proved += usize::from(named.is_some());
        }
    }
    assert!(proved > 5000, "only {proved} of 50,000 were proved");
}

/// With all three times.
fn dated(account: &str, event: Status, second: i64, age: u32) -> Report {
    let report = report(account, event, second);
    Report { nas_time: Some(report.time), session_s: Some(age), ..report }
}

#[test]
fn a_session_that_outlasts_its_line_proves_nothing_once_the_next_is_open() {
    for stop in [50, 70] {
        let reports = [dated("a", Start, 10, 0), dated("a", Interim, 20, 10), dated("b", Interim, 60, 30)];
        let reports = [&reports[..], &[dated("a", Stop, stop, stop as u32 - 10)]].concat();
        assert_eq!([15, 25, 40].map(|second| at(&reports, second)), ["a", "a?", "a?b?"]);
    }
}

#[test]
fn an_address_may_come_back_to_a_session_once_the_other_has_stopped() {
    let mut reports = vec![dated("a", Start, 10, 0), dated("b", Start, 20, 0)];
    reports.extend([dated("a", Interim, 40, 30), dated("a", Stop, 50, 40)]);
    assert_eq!(at(&reports, 45), "a?b?");
    reports.push(dated("b", Stop, 30, 10));
    assert_eq!([25, 35, 45].map(|second| at(&reports, second)), ["a?b?", "a?", "a"]);
}

#[test]
fn an_id_that_is_used_again_is_another_session() {
    let [first, second] =
        [10, 50].map(|began| [dated("a", Start, began, 0), dated("a", Stop, began + 10, 10)]);
    assert_eq!([15, 35, 55].map(|it| at(&[first.clone(), second.clone()].concat(), it)), ["a", "", "a"]);
    assert_eq!(at(&[first[0].clone(), second[1].clone()], 15), "a?");
    // Without stamps, two late repeats would look the same.
    let unstamped = [first, second].concat().into_iter().map(|it| Report { nas_time: None, ..it });
    let mut unstamped = Vec::from_iter(unstamped);
    assert_eq!([15, 35, 55].map(|it| at(&unstamped, it)), ["a", "", "a?"]);
    unstamped.push(report("", Reset, 40));
    assert_eq!([15, 35, 55].map(|it| at(&unstamped, it)), ["a", "", "a"]);
}

/// One customer's time with the address, and what its BNG sends.
struct Tenant {
    account: String,
    had: std::ops::Range<i64>,
    reports: Vec<Report>,
}

/// A BNG's sessions may outlast their lines, name the address only in an update, begin before they get it, and use an id again.
fn simulated_tenants(random: &mut StdRng) -> Vec<Tenant> {
    let (mut tenants, mut now, is_stamped) = (Vec::new(), 1000, random.random_bool(0.7));
    let mut last_stop = 0;
    for number in 0..8 {
        let had = now..now + random.random_range(20..200);
        let mut sometimes =
            |most: i64| if random.random_bool(0.2) { random.random_range(1..most) } else { 0 };
        let (began, stopped) = (had.start - sometimes(300), had.end + sometimes(150));
        now = had.end + 3 + sometimes(30);
        let account = random.random_range(0..4).to_string();
        let id = if is_stamped && last_stop + 2 < began { 0 } else { number };
        last_stop = last_stop.max(stopped);
        let start = (began == had.start && random.random_bool(0.7)).then_some((Start, began));
        let updates = (had.start + random.random_range(1..40)..stopped).step_by(40).map(|it| (Interim, it));
        let mut reports = Vec::new();
        for (event, second) in start.into_iter().chain(updates).chain([(Stop, stopped)]) {
            for _ in 0..random.random_range(0..3) {
                let made = dated(&account, event, second, (second - began) as u32);
                // With a stamp it need not say its delay.
                let late_ms = random.random_range(0..if is_stamped { 100_000 } else { 1000 });
                reports.push(Report {
                    time: made.time + jiff::SignedDuration::from_millis(late_ms * random.random_range(0..2)),
                    nas_time: made.nas_time.filter(|_| is_stamped),
                    session: id.to_string(),
                    ..made
                });
            }
        }
        tenants.push(Tenant { account, had, reports });
    }
    tenants
}

#[test]
fn whoever_had_the_address_and_was_heard_of_is_named_and_nobody_else_is_proved() {
    let (mut asked, mut proved) = (0, 0);
    for seed in 0..1500 {
        let tenants = simulated_tenants(&mut StdRng::seed_from_u64(seed));
        let reports = Vec::from_iter(tenants.iter().flat_map(|it| it.reports.clone()));
        // A lone Stop with an id that has stopped before cannot be told from a repeat.
        for Tenant { account, had, .. } in
            tenants.iter().filter(|it| it.reports.iter().any(|it| it.event != Stop))
        {
            for second in had.clone().step_by(17) {
                let found = Attribution::of(&reports, 1000 * second..=1000 * second, true);
                assert!(found.account.iter().all(|it| it == account), "seed {seed} at {second}: {found:?}");
                let is_named = found.sessions.iter().any(|it| it.account == *account);
                assert!(is_named, "seed {seed} at {second}: {found:?} lacks {account}");
                (asked, proved) = (asked + 1, proved + usize::from(found.account.is_some()));
            }
        }
    }
    assert!(proved * 5 > asked, "only {proved} of {asked} were proved");
}
