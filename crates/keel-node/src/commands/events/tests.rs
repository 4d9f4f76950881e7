use jiff::Timestamp;

use super::*;
use crate::admin::Witness;

const NODES: usize = 48;

fn incident(node: usize, outcome: Outcome, witnesses: impl IntoIterator<Item = usize>) -> Incident {
    let (steps, shards) = (Steps { back_ms: Some(70.0), ..Steps::default() }, Shards::default());
    let witnesses = witnesses.into_iter().map(|n| Witness { node: format!("n{n}"), steps, shards }).collect();
    Incident {
        node: format!("n{node}"),
        outcome,
        is_failover: false,
        last_heard: Timestamp::UNIX_EPOCH,
        steps,
        shards,
        witnesses,
    }
}

fn all_but(node: usize) -> impl Iterator<Item = usize> {
    (0..NODES).filter(move |&n| n != node)
}

fn failover(node: usize) -> Incident {
    let shards = Shards { taken_over: 6, ..Shards::default() };
    Incident { shards, is_failover: true, ..incident(node, Outcome::Failed, all_but(node)) }
}

/// After two failovers, n7 stalls 30 times, n5 is cut off from all, and then every node is restarted in turn.
fn busy_day() -> Vec<Incident> {
    let mut all = vec![failover(11), failover(12)];
    all.extend((0..29).map(|_| incident(7, Outcome::Suspected, [1, 2])));
    // It was back before any shard had been taken from it.
    all.push(incident(7, Outcome::Failed, [1, 2]));
    all.extend(all_but(5).filter(|&n| n != 7).map(|n| incident(n, Outcome::Suspected, [5])));
    all.extend((0..NODES).map(|n| incident(n, Outcome::Stopped, all_but(n))));
    all
}

fn printed(events: &Events, incidents: &[Incident]) -> String {
    let mut out = Vec::new();
    events.print(&mut out, incidents, &[], &[]).unwrap();
    String::from_utf8(out).unwrap()
}

const PLAIN: Events = Events { json: false, last: None, all: false };

#[test]
fn failovers_come_first_and_the_rest_is_put_down_to_its_nodes() {
    let text = printed(&PLAIN, &busy_day());
    let (failovers, rest) = text.rsplit_once("\n\n").unwrap();
    let headings: Vec<_> =
        failovers.lines().filter_map(|line| line.split_once("Z  ")).map(|it| it.1).collect();
    assert_eq!(
        headings,
        ["n11 failed; noticed by n0, n1, n2 and 44 more", "n12 failed; noticed by n0, n1, n2 and 44 more"]
    );
    let expected = [
        "2 failovers.",
        "48 planned stops, of n0, n1, n2 and 45 more; the last at 1970-01-01T00:00:00Z.",
        "76 suspicions changed nothing; the last at 1970-01-01T00:00:00Z.",
        "  n5 alone suspected others 46 times, so it may itself have been stalled or cut off.",
        "  n7 was suspected 30 times, and was back within 70.0 ms.",
        "`keel events --all` tells every event.",
    ];
    assert_eq!(rest.lines().collect::<Vec<_>>(), expected);
}

#[test]
fn every_event_can_still_be_seen() {
    let text = printed(&Events { all: true, ..PLAIN }, &busy_day());
    assert_eq!(text.matches("; noticed by ").count(), busy_day().len());
    assert!(!text.contains(" more"), "{text}");
}

#[test]
fn suspicions_push_no_failover_out_of_the_json() {
    let text = printed(&Events { json: true, ..PLAIN }, &busy_day());
    let document: serde_json::Value = serde_json::from_str(&text).unwrap();
    let events = document["events"].as_array().unwrap();
    assert_eq!([&events[0]["node"], &events[1]["node"]], ["n11", "n12"]);
    assert_eq!((events.len(), document["left_out"].as_u64()), (22, Some(104)));
}

#[test]
fn it_says_when_older_failovers_are_left_out() {
    let text = printed(&Events { last: Some(1), ..PLAIN }, &busy_day());
    assert!(text.contains("n12 failed") && !text.contains("n11 failed"), "{text}");
    assert!(text.contains("2 failovers, of which the newest 1 are above"), "{text}");
}

#[test]
fn shards_that_made_up_for_one_fault_share_a_line() {
    use std::time::Duration;

    let seen = |shard, kind, ago_ms, lost_ms| crate::admin::CreditSeen {
        shard: keel_state::ShardId(shard),
        kind,
        ago: Duration::from_millis(ago_ms),
        lost: Duration::from_millis(lost_ms),
    };
    let (stop, router) = (keel_state::FaultKind::Stop, keel_state::FaultKind::InsideRoutes);
    let seen = vec![
        seen(1, stop, 2000, 1500),
        seen(2, stop, 9800, 3000),
        seen(1, router, 9900, 4000),
        seen(1, stop, 10_000, 2000),
    ];
    let credits = crate::admin::Credited::gather("2027-01-01T00:00:10Z".parse().unwrap(), seen);
    assert_eq!(
        Vec::from_iter(credits.iter().map(super::credit)),
        [
            "2027-01-01T00:00:00.000Z  Flows of 2 shards got back the time of an outage, which lasted 3.0 s.",
            "2027-01-01T00:00:00.100Z  Flows of 1 shard got back the time of a lost inside router, which lasted 4.0 s.",
            "2027-01-01T00:00:08.000Z  Flows of 1 shard got back the time of an outage, which lasted 1.5 s.",
        ]
    );
}
