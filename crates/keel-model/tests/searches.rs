//! Each search spends its budget on something else, since states multiply with every kind of freedom.
//!
//! The larger ones take minutes and gigabytes: `cargo test --release -p keel-model -- --ignored --nocapture`.

use keel_model::Milestone::*;
use keel_model::{Bounds, Budget, Milestone, Sabotage, Violation, search, search_nearest};

/// The shard is where it belongs.
const PAIR: Bounds = Bounds {
    nodes: 3,
    copies: 2,
    zones: &[],
    holders: &[0, 1],
    log_bytes: 1 << 20,
    kept_copies_wake: true,
    enlists: false,
    enlists_any: false,
    first_enlisted: None,
    parks_at: None,
    sizes: None,
    budget: ONE_EACH,
    sabotage: None,
};
/// The owner wants to hand over to its backup.
const HANDOVER: Bounds = Bounds { holders: &[1, 0], ..PAIR };
/// The owner wants to add a backup.
const GROWING: Bounds = Bounds { holders: &[1, 2], ..PAIR };
const TRIO: Bounds = Bounds { copies: 3, holders: &[0, 1, 2], ..PAIR };
const TRIO_HANDOVER: Bounds = Bounds { holders: &[1, 0, 2], ..TRIO };
const TRIO_AND_SPARE: Bounds = Bounds { nodes: 4, ..TRIO };
const ENLISTING: Bounds = Bounds { enlists: true, ..TRIO };
/// Two copies, and a spare node in the owner's zone.
const ENLISTING_ZONE: Bounds = Bounds { enlists: true, zones: &["a", "b", "a"], ..PAIR };
/// The shard is short of a copy, or of a zone, and has never had the node that would mend that.
const ENLISTING_ANY: Bounds = Bounds { enlists_any: true, copies: 3, ..PAIR };
const ENLISTING_ANY_ZONE: Bounds = Bounds { enlists_any: true, zones: &["a", "a", "b"], ..PAIR };
/// Node 2 has been enlisted, and the next entry may name node 3 in its place.
const ENLISTED: Bounds = Bounds { nodes: 4, first_enlisted: Some(2), copies: 3, ..PAIR };
const ENLISTED_ZONE: Bounds = Bounds { copies: 2, zones: &["a", "a", "b", "b"], ..ENLISTED };
/// A resize has just begun.
const LARGER: Bounds = Bounds { sizes: Some([1, 2, 2]), ..PAIR };
const SMALLER: Bounds = Bounds { sizes: Some([3, 2, 2]), ..PAIR };

const ONE_EACH: Budget = Budget { packets: 1, rewrites: 1, restarts: 0, mishaps: 0, timeouts: 0 };
const BAD_NETWORK: Budget = Budget { mishaps: 1, timeouts: 1, ..ONE_EACH };
const TWO_PACKETS: Budget = Budget { packets: 2, timeouts: 1, ..ONE_EACH };
const TWO_PACKETS_BAD_NETWORK: Budget = Budget { packets: 2, ..BAD_NETWORK };
const TWO_REWRITES: Budget = Budget { rewrites: 2, ..ONE_EACH };
const TWO_REWRITES_AND_CRASH: Budget = Budget { restarts: 1, ..TWO_REWRITES };

fn holds(cluster: Bounds, budget: Budget, milestones: &[Milestone]) {
    holds_within(usize::MAX, cluster, budget, milestones);
}

fn holds_within(steps: usize, cluster: Bounds, budget: Budget, milestones: &[Milestone]) {
    let outcome = search_nearest(Bounds { budget, ..cluster }, steps);
    assert!(outcome.violations.is_empty(), "{outcome}");
    for milestone in milestones {
        assert!(outcome.milestones.contains(milestone), "{milestone:?} was never reached: {outcome}");
    }
    println!("{:?} of {} nodes, {budget:?}: {outcome}", cluster.holders, cluster.nodes);
}

fn violations(sabotage: Sabotage) -> Vec<Violation> {
    let outcome = search(Bounds { budget: TWO_REWRITES, sabotage: Some(sabotage), ..PAIR });
    outcome.violations.into_iter().map(|(violation, _)| violation).collect()
}

#[test]
fn one_epoch_on_a_very_bad_network() {
    holds(PAIR, Budget { packets: 3, rewrites: 0, restarts: 0, mishaps: 2, timeouts: 2 }, &[]);
}

#[test]
fn parked_packets_on_a_bad_network() {
    let budget = Budget { packets: 2, rewrites: 0, restarts: 1, mishaps: 1, timeouts: 1 };
    holds(Bounds { parks_at: Some(2), ..PAIR }, budget, &[ParkedPacketLeft]);
}

#[test]
fn a_takeover_while_a_packet_is_parked_at_the_backup_or_elsewhere() {
    for node in [1, 2] {
        holds(Bounds { parks_at: Some(node), ..PAIR }, ONE_EACH, &[ParkedPacketLeft, Takeover]);
    }
}

#[test]
fn a_handover_to_the_node_at_which_a_packet_is_parked() {
    holds(Bounds { parks_at: Some(0), ..HANDOVER }, ONE_EACH, &[ParkedPacketLeft, Handover]);
}

#[test]
fn tables_grow_through_a_takeover() {
    holds(Bounds { kept_copies_wake: false, ..LARGER }, TWO_REWRITES, &[Resized, Takeover, Refilled]);
}

#[test]
fn tables_shrink_through_a_takeover() {
    holds(Bounds { kept_copies_wake: false, ..SMALLER }, ONE_EACH, &[Resized, Takeover, Refilled]);
}

#[test]
fn a_resize_is_called_off() {
    let cluster = Bounds { sizes: Some([3, 2, 3]), kept_copies_wake: false, ..PAIR };
    holds(cluster, Budget { packets: 0, ..TWO_REWRITES }, &[Resized, Refilled]);
}

#[test]
#[ignore = "takes minutes"]
fn tables_change_their_size_beside_kept_copies() {
    holds(LARGER, ONE_EACH, &[Resized, Takeover, Refilled]);
    holds(LARGER, Budget { packets: 0, ..TWO_REWRITES }, &[Resized, Recovered, Readmitted, Discarded]);
    holds(SMALLER, Budget { packets: 0, ..ONE_EACH }, &[Refilled]);
}

#[test]
fn a_takeover_between_two_packets() {
    holds(PAIR, TWO_PACKETS, &[Takeover, Refilled]);
}

#[test]
fn a_takeover_on_a_bad_network() {
    holds(PAIR, BAD_NETWORK, &[Takeover, Refilled]);
}

#[test]
fn a_crash_at_any_point_of_two_rewrites() {
    holds(
        PAIR,
        TWO_REWRITES_AND_CRASH,
        &[Takeover, Handover, Refilled, Recovered, Fetched, Readmitted, Discarded],
    );
}

#[test]
fn two_crashes_may_lose_the_shard() {
    holds(PAIR, Budget { restarts: 2, ..ONE_EACH }, &[Takeover, Afresh]);
}

#[test]
fn two_rewrites_at_the_bound_on_the_retained_log() {
    holds(Bounds { log_bytes: 64, ..PAIR }, TWO_REWRITES, &[AtTheBound, Recovered, Readmitted, Refilled]);
}

#[test]
fn three_rewrites_with_no_traffic() {
    holds(PAIR, Budget { packets: 0, rewrites: 3, ..ONE_EACH }, &[Recovered, Readmitted]);
}

#[test]
fn a_handover_between_two_packets() {
    holds(HANDOVER, TWO_PACKETS, &[Handover, OverdueHandover, Undone]);
}

#[test]
fn a_handover_on_a_bad_network() {
    holds(HANDOVER, BAD_NETWORK, &[Handover, OverdueHandover, Undone]);
}

#[test]
fn a_handover_and_another_rewrite() {
    holds(HANDOVER, TWO_REWRITES, &[Handover, OverdueHandover, Takeover, Undone, Fetched]);
}

#[test]
fn a_backup_joins_beside_one_that_lags() {
    holds(GROWING, ONE_EACH, &[Refilled]);
}

#[test]
fn a_takeover_with_three_copies_between_two_packets() {
    holds(TRIO, TWO_PACKETS, &[Takeover, Undone]);
}

#[test]
fn a_takeover_with_three_copies_on_a_bad_network() {
    holds(TRIO, BAD_NETWORK, &[Takeover, Undone]);
}

#[test]
fn two_rewrites_with_three_copies() {
    holds(TRIO, TWO_REWRITES, &[Takeover, Handover, Undone]);
}

#[test]
fn a_third_copy_is_enlisted_at_any_point_and_outlives_both_holders() {
    holds(ENLISTING, ONE_EACH, &[Enlisted]);
}

#[test]
fn a_copy_in_a_second_zone_is_enlisted_at_any_point_and_outlives_the_first() {
    holds(ENLISTING_ZONE, ONE_EACH, &[Enlisted]);
}

#[test]
fn a_node_that_the_shard_never_had_is_enlisted_at_any_point_and_outlives_both_holders() {
    for cluster in [ENLISTING_ANY, ENLISTING_ANY_ZONE] {
        holds(cluster, Budget { rewrites: 0, timeouts: 1, ..ONE_EACH }, &[Enlisted]);
    }
}

#[test]
#[ignore = "a larger search"]
fn a_node_that_the_shard_never_had_is_enlisted_on_a_bad_network() {
    for cluster in [ENLISTING_ANY, ENLISTING_ANY_ZONE] {
        holds(cluster, Budget { rewrites: 0, timeouts: 2, ..BAD_NETWORK }, &[Enlisted]);
    }
}

#[test]
#[ignore = "a larger search"]
fn a_node_that_the_shard_never_had_is_enlisted_around_a_rewrite() {
    holds(ENLISTING_ANY, Budget { timeouts: 1, ..ONE_EACH }, &[Enlisted, Takeover]);
}

#[test]
fn an_enlisted_copy_that_the_next_entry_leaves_out_still_outlives_both_holders() {
    for cluster in [ENLISTED, ENLISTED_ZONE] {
        holds(cluster, Budget { packets: 0, ..ONE_EACH }, &[Refilled]);
    }
}

#[test]
#[ignore = "a larger search"]
fn an_enlisted_copy_that_the_next_entry_leaves_out_misses_a_packet() {
    for cluster in [ENLISTED, ENLISTED_ZONE] {
        holds(cluster, ONE_EACH, &[Takeover, Refilled]);
    }
}

#[test]
fn a_handover_with_three_copies() {
    holds(TRIO_HANDOVER, BAD_NETWORK, &[Handover, OverdueHandover, Undone]);
}

#[test]
fn a_takeover_with_three_copies_and_a_spare_node() {
    holds(TRIO_AND_SPARE, ONE_EACH, &[Takeover, Undone, Refilled]);
}

#[test]
fn an_early_acknowledgement_is_caught() {
    assert!(violations(Sabotage::AcknowledgeEarly).contains(&Violation::ReleasedFromOneCopy));
}

#[test]
fn a_swap_without_the_compare_is_caught() {
    assert!(violations(Sabotage::IgnoreCompare).contains(&Violation::CopiesDiffer));
}

#[test]
#[ignore = "a larger search"]
fn a_takeover_between_two_packets_on_a_bad_network() {
    holds(Bounds { kept_copies_wake: false, ..PAIR }, TWO_PACKETS_BAD_NETWORK, &[Takeover, Refilled]);
}

#[test]
#[ignore = "a larger search"]
fn a_handover_between_two_packets_on_a_bad_network() {
    holds(
        Bounds { kept_copies_wake: false, ..HANDOVER },
        TWO_PACKETS_BAD_NETWORK,
        &[Handover, OverdueHandover, Undone],
    );
}

#[test]
#[ignore = "a larger search"]
fn a_handover_among_three_packets() {
    holds(HANDOVER, Budget { packets: 3, ..ONE_EACH }, &[Handover, OverdueHandover, Undone]);
}

#[test]
#[ignore = "a larger search"]
fn a_crash_at_any_point_of_a_handover_and_another_rewrite() {
    holds(HANDOVER, TWO_REWRITES_AND_CRASH, &[Handover, OverdueHandover, Takeover, Recovered]);
}

#[test]
#[ignore = "a larger search"]
fn a_takeover_with_three_copies_between_two_packets_on_a_bad_network() {
    holds(TRIO, TWO_PACKETS_BAD_NETWORK, &[Takeover, Undone]);
}

#[test]
#[ignore = "a larger search"]
fn a_third_copy_is_enlisted_on_a_bad_network() {
    holds(ENLISTING, BAD_NETWORK, &[Enlisted]);
}

#[test]
#[ignore = "a larger search"]
fn a_copy_in_a_second_zone_is_enlisted_on_a_bad_network() {
    holds(ENLISTING_ZONE, BAD_NETWORK, &[Enlisted]);
}

#[test]
#[ignore = "a larger search"]
fn two_crashes_at_any_point_of_two_rewrites() {
    holds(PAIR, Budget { restarts: 2, ..TWO_REWRITES }, &[Takeover, Recovered, Afresh]);
}

#[test]
#[ignore = "a larger search"]
fn two_rewrites_on_four_nodes() {
    holds(
        Bounds { nodes: 4, ..PAIR },
        Budget { packets: 0, ..TWO_REWRITES },
        &[Recovered, Readmitted, Refilled],
    );
}

/// These are too large to finish, so each takes as many steps as fit in a few minutes and 7 GB.
mod cut_short {
    use super::*;

    #[test]
    #[ignore = "a larger search"]
    fn a_takeover_between_two_packets_on_a_bad_network_while_the_old_owner_wakes() {
        holds_within(60_000_000, PAIR, TWO_PACKETS_BAD_NETWORK, &[Takeover, Refilled]);
    }

    #[test]
    #[ignore = "a larger search"]
    fn a_handover_between_two_packets_on_a_bad_network_while_a_replaced_node_wakes() {
        holds_within(60_000_000, HANDOVER, TWO_PACKETS_BAD_NETWORK, &[Handover, OverdueHandover, Undone]);
    }

    #[test]
    #[ignore = "a larger search"]
    fn two_rewrites_and_a_packet_on_four_nodes() {
        holds_within(
            3_000_000,
            Bounds { nodes: 4, ..PAIR },
            TWO_REWRITES,
            &[Takeover, Recovered, Fetched, Readmitted],
        );
    }

    #[test]
    #[ignore = "a larger search"]
    fn three_rewrites_and_a_packet() {
        let milestones = [Takeover, Recovered, Fetched, Readmitted];
        holds_within(3_000_000, PAIR, Budget { rewrites: 3, ..ONE_EACH }, &milestones);
    }

    #[test]
    #[ignore = "a larger search"]
    fn a_third_copy_is_enlisted_between_two_rewrites() {
        holds_within(10_000_000, ENLISTING, TWO_REWRITES, &[Enlisted, Readmitted, Recovered]);
    }

    #[test]
    #[ignore = "a larger search"]
    fn a_copy_in_a_second_zone_is_enlisted_between_two_rewrites() {
        holds_within(10_000_000, ENLISTING_ZONE, TWO_REWRITES, &[Enlisted, Readmitted, Recovered]);
    }

    #[test]
    #[ignore = "a larger search"]
    fn an_enlisted_copy_is_left_out_of_two_rewrites() {
        for cluster in [ENLISTED, ENLISTED_ZONE] {
            holds_within(3_000_000, cluster, Budget { packets: 0, ..TWO_REWRITES }, &[Recovered, Readmitted]);
        }
    }

    #[test]
    #[ignore = "a larger search"]
    fn a_third_copy_is_enlisted_beside_a_spare_node() {
        holds_within(3_000_000, Bounds { nodes: 4, ..ENLISTING }, ONE_EACH, &[Enlisted]);
    }
}
