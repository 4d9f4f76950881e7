//! The NAT's metrics, and the limits at which it refuses subscribers.

use keel_functions::Usage;
use keel_node::function::{FunctionStatus, Gauge, Limit, NEARLY_FULL, Total};

/// The log's backlog is near empty while all is well, and can fill within a minute.
const BACKED_UP: f64 = 0.5;
const SUBSCRIBERS_REMEDY: &str =
    "further subscribers will be refused; look for forged sources, or raise it with `keel apply`";

/// `shards` are those that the node owns, each with the events that wait in it.
pub(super) fn of(shards: &[(Usage, usize)], max_subscribers: usize, troubles: Vec<String>) -> FunctionStatus {
    let shares = |share: fn(&Usage) -> f64| shards.iter().map(move |(usage, _)| share(usage));
    // Limits apply to each shard or address alone, so the fullest says more than the sum.
    let most = |share| shares(share).fold(0.0, f64::max);
    let sum = |part: fn(&Usage) -> usize| shards.iter().map(|(usage, _)| part(usage)).sum::<usize>();
    let (subscribers, log_backlog) =
        (sum(|it| it.subscribers), shards.iter().map(|(_, events)| events).sum());
    let gauges = [
        ("subscribers", "Subscribers that have flows in the shards owned.", subscribers as f64),
        ("subscribers_max", "The whole cluster's subscribers.max.", max_subscribers as f64),
        (
            "subscribers_fullest_ratio",
            "The share of its room for subscribers that the fullest shard uses.",
            most(|it| it.subscriber_share),
        ),
        ("pool_blocks", "Blocks of ports in the shards owned.", sum(|it| it.blocks) as f64),
        ("pool_blocks_used", "Blocks of ports that subscribers have.", sum(|it| it.blocks_taken) as f64),
        (
            "pool_fullest_ratio",
            "The share of blocks taken on the fullest address.",
            most(|it| it.fullest_address),
        ),
        (
            "block_log_backlog",
            "Events that have yet to reach two disks or the collector.",
            log_backlog as f64,
        ),
        (
            "block_log_fullest_ratio",
            "The share of its backlog that the fullest shard uses.",
            most(|it| it.backlog),
        ),
        ("block_log_troubles", "Sinks of the port-block log that fail.", troubles.len() as f64),
    ];
    let limits = vec![
        Limit::new(
            shares(|it| it.subscriber_share),
            NEARLY_FULL,
            "of their room for subscribers (`subscribers.max`)",
            SUBSCRIBERS_REMEDY,
        ),
        Limit::new(
            shares(|it| it.fullest_address),
            NEARLY_FULL,
            "of the port blocks of an address (`nat.pool` or `nat.pools`)",
            "its subscribers will be refused more ports; add addresses or set `nat.block_limit` with `keel apply`",
        ),
        Limit::new(
            shares(|it| it.backlog),
            BACKED_UP,
            "of their room for unlogged events (`log.backlog`)",
            "subscribers will be refused more ports; check the disks and the collector",
        ),
    ];
    // Each shard has a margin beyond its part of this limit, but nothing is promised of that.
    let totals = vec![Total {
        used: subscribers,
        what: "subscribers have flows".to_owned(),
        setting: "subscribers.max".to_owned(),
        max: max_subscribers,
        remedy: SUBSCRIBERS_REMEDY.to_owned(),
    }];
    let gauges = gauges.map(|(name, help, value)| Gauge { name, help, value }).into();
    let records_to_convert = sum(|it| it.left_of_log_switch);
    FunctionStatus {
        gauges,
        limits,
        totals,
        log_backlog,
        records_to_convert,
        troubles,
        ..FunctionStatus::default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_limit_is_warned_of_before_it_is_reached() {
        let none = Usage::default();
        let warnings =
            |usage| FunctionStatus::limit_warnings([&of(&[(none, 0), (usage, 0)], 1000, Vec::new())]);
        let usage =
            Usage { subscribers: 849, subscriber_share: 0.84, fullest_address: 0.84, backlog: 0.49, ..none };
        assert_eq!(warnings(usage), [""; 0]);
        for (usage, words) in [
            (Usage { subscribers: 850, ..none }, "850 subscribers have flows"),
            (Usage { subscriber_share: 0.875, ..none }, "87% of their room for subscribers"),
            (Usage { fullest_address: 0.875, ..none }, "87% of the port blocks"),
            (Usage { backlog: 0.5, ..none }, "`log.backlog`"),
        ] {
            let warnings = warnings(usage);
            assert!(
                matches!(&warnings[..], [only] if only.contains(words) && only.contains("will be refused")),
                "{warnings:?}"
            );
        }
    }
}
