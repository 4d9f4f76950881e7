use keel_cluster::Health;
use keel_state::testing::{first_entry, member, next_entry};
use keel_state::{Epoch, PastEpoch, Report, Standing};

use super::*;
use crate::admin::{NodeView, ShardCopy};

const OWNER: usize = 0;
const BACKUP: usize = 1;
const BYSTANDER: usize = 2;
const SERVING: Standing = Standing::Owner {
    complete_backups: 1,
    caught_up_kept: 0,
    has_enlisted: false,
    is_resized: false,
    drained: false,
    resting: false,
};

fn shard_copy(standing: Standing, epoch: u32, log_epoch: u32) -> ShardCopy {
    let report = Report { shard: ShardId(0), epoch: Epoch(epoch), standing };
    ShardCopy { report, flows: 0, log_epoch: Epoch(log_epoch), retained_bytes: 0 }
}

/// Three nodes that hear each other, and one shard that forwards.
fn healthy() -> Vec<Evidence> {
    let node = |n| {
        let mut view = NodeView::among(n, 3);
        view.map = vec![Some(first_entry(&[OWNER, BACKUP]))];
        let copy = Liveness {
            shard: ShardId(0),
            owns: n == OWNER,
            committing: true,
            retained_log_full: false,
            age: Duration::from_secs(5),
        };
        let copies = (n != BYSTANDER).then_some(copy).into_iter().collect();
        let shards =
            [SERVING, Standing::Complete].get(n).map(|&it| shard_copy(it, 1, 1)).into_iter().collect();
        Evidence { view, copies, shards, bfd_up: [true; 2], router_answers: [true; 2], is_steered: false }
    };
    (0..3).map(node).collect()
}

fn cause_after(change: impl FnOnce(&mut Vec<Evidence>)) -> Option<&'static str> {
    let mut answers = healthy();
    change(&mut answers);
    let Stalls { shards_stalled, stalls } = Stalls::new(1, &answers);
    assert_eq!(shards_stalled, stalls.len());
    stalls.first().map(|stall| stall.cause)
}

fn silence(answers: &mut [Evidence], node: usize) {
    answers.iter_mut().for_each(|answer| _ = answer.view.health.insert(member(node).node, Health::Failed));
}

fn kill(answers: &mut Vec<Evidence>, node: usize) {
    answers.remove(node);
    silence(answers, node);
}

/// The two stop hearing each other.
fn cut(answers: &mut [Evidence], one: usize, other: usize) {
    for (node, peer) in [(one, other), (other, one)] {
        answers[node].view.health.insert(member(peer).node, Health::Failed);
    }
}

fn change_entry(answers: &mut [Evidence], change: fn(&mut Entry)) {
    answers.iter_mut().flat_map(|answer| answer.view.map.iter_mut().flatten()).for_each(change);
}

#[test]
fn each_cause_is_told_from_the_others() {
    let check = |cause, change: fn(&mut Vec<Evidence>)| assert_eq!(cause_after(change), Some(cause));
    check("no_answer", Vec::clear);
    check("no_owner", |all| all.iter_mut().for_each(|answer| answer.view.map[0] = None));
    check("owner_lost", |all| kill(all, OWNER));
    // The node has restarted, and the map names its last run.
    check("owner_lost", |all| change_entry(all, |entry| entry.owner.incarnation += 1));
    check("backup_lost", |all| kill(all, BACKUP));
    check("resting", |all| change_entry(all, |entry| entry.opens_at_ms = 6000));
    check("resting", |all| {
        change_entry(all, |entry| entry.opens_at_ms = 6000);
        all.remove(OWNER);
    });
    check("unacknowledged", |all| all[OWNER].copies[0].committing = false);
    check("retained_log_full", |all| all[OWNER].copies[0].retained_log_full = true);
    check("worker_stuck", |all| {
        all[OWNER].copies.clear();
        all[BACKUP].copies[0].committing = false;
    });
    check("log_stopped", |all| {
        all[BACKUP].copies[0].committing = false;
        all.remove(OWNER);
    });
    check("no_router", |all| all[OWNER].router_answers[1] = false);
    check("not_routed", |all| all.iter_mut().for_each(|answer| answer.bfd_up[0] = false));
    check("partitioned", |all| [OWNER, BACKUP].into_iter().for_each(|node| cut(all, node, BYSTANDER)));
}

#[test]
fn a_partition_stalls_no_shard_whose_packets_are_steered_to_its_owner() {
    let part = |all: &mut Vec<Evidence>| {
        all.iter_mut().for_each(|answer| answer.is_steered = true);
        [OWNER, BACKUP].into_iter().for_each(|node| cut(all, node, BYSTANDER));
    };
    assert_eq!(cause_after(part), None);
}

#[test]
fn a_shard_whose_packets_leave_by_an_exit_is_not_stalled() {
    let unplug =
        |all: &mut Vec<Evidence>| (all[OWNER].router_answers[1], all[OWNER].view.has_exits) = (false, true);
    assert_eq!(cause_after(unplug), None);
}

#[test]
fn a_shard_whose_owner_is_too_many_relays_from_a_routed_node_is_stalled() {
    let in_a_line_of = |nodes: usize| {
        cause_after(|all| {
            for n in 0..nodes {
                if n == all.len() {
                    all.push(healthy().remove(BYSTANDER));
                }
                let map = std::mem::take(&mut all[n].view.map);
                all[n].view = NodeView { map, ..NodeView::among(n, nodes) };
            }
            (0..nodes).for_each(|one| (one + 2..nodes).for_each(|other| cut(all, one, other)));
        })
    };
    assert_eq!(in_a_line_of(keel_state::MAX_RELAYS + 2), None);
    assert_eq!(in_a_line_of(keel_state::MAX_RELAYS + 3), Some("partitioned"));
}

#[test]
fn a_shard_that_forwards_is_not_counted_whatever_else_is_wrong() {
    let check = |change: fn(&mut Vec<Evidence>)| assert_eq!(cause_after(change), None);
    check(|_| ());
    check(|all| kill(all, BYSTANDER));
    check(|all| all.iter_mut().for_each(|answer| answer.view.reaches_etcd = false));
    // Only the command cannot reach them.
    check(|all| drop(all.remove(OWNER)));
    check(|all| drop(all.drain(..BYSTANDER)));
    // Its heartbeats are lost, or another of its workers is stuck.
    check(|all| silence(all, OWNER));
    // Its worker is slow to answer.
    check(|all| all[OWNER].copies.clear());
    // It is out of the routes, and is handed its packets by the others.
    check(|all| all[OWNER].bfd_up = [false; 2]);
    // The backup relays between the two, whether or not it can be asked.
    check(|all| cut(all, OWNER, BYSTANDER));
    check(|all| {
        cut(all, OWNER, BYSTANDER);
        all.remove(BACKUP);
    });
    // No heartbeat passes between the owner and the rest, but its log does.
    check(|all| {
        [BACKUP, BYSTANDER].into_iter().for_each(|node| cut(all, OWNER, node));
        all[OWNER].bfd_up = [false; 2];
    });
    // A node that is cut off has left the routes.
    check(|all| {
        [OWNER, BACKUP].into_iter().for_each(|node| cut(all, node, BYSTANDER));
        all[BYSTANDER].bfd_up = [false; 2];
    });
    // The two were asked on either side of a handover.
    check(|all| {
        all[OWNER].copies[0].owns = false;
        all[OWNER].view.map[0] = Some(next_entry(&first_entry(&[OWNER, BACKUP]), &[BACKUP, OWNER]));
    });
    // The rest is over, and a new backup has yet to learn the shard's time.
    check(|all| {
        change_entry(all, |entry| entry.opens_at_ms = 4000);
        all[BACKUP].copies[0].age = Duration::ZERO;
    });
}

/// A node of [`closed`].
#[derive(Clone, Copy)]
enum Node {
    OutOfReach,
    Restarted,
    /// It answers, with this standing and a log that ends in this epoch.
    Has(Standing, u32),
}

/// The cause and the awaited nodes, for a shard that has had these holders in epochs 1, 2 and so on.
fn closed(epochs: &[[usize; 2]], nodes: &[Node]) -> (&'static str, String) {
    closed_under(epochs[1..].iter().fold(first_entry(&epochs[0]), |old, next| next_entry(&old, next)), nodes)
}

fn closed_under(mut entry: keel_state::Entry, nodes: &[Node]) -> (&'static str, String) {
    let is_restarted = |member: &Member| matches!(nodes[usize::from(member.node.0)], Node::Restarted);
    entry.past.iter_mut().for_each(|PastEpoch { holders, .. }| holders.retain(|it| !is_restarted(it)));
    let answer = |(n, node): (usize, &Node)| {
        let &Node::Has(standing, log_epoch) = node else { return None };
        let mut view = NodeView { map: vec![Some(entry.clone())], ..NodeView::among(n, nodes.len()) };
        for (other, node) in nodes.iter().enumerate() {
            match node {
                Node::OutOfReach => drop(view.health.insert(member(other).node, Health::Failed)),
                Node::Restarted => view.members[other].member.incarnation += 1,
                Node::Has(..) => {}
            }
        }
        let shards = vec![shard_copy(standing, entry.epoch.0, log_epoch)];
        Some(Evidence {
            view,
            copies: Vec::new(),
            shards,
            bfd_up: [true; 2],
            router_answers: [true; 2],
            is_steered: false,
        })
    };
    let answers: Vec<_> = nodes.iter().enumerate().filter_map(answer).collect();
    let stall = Stalls::new(1, &answers).stalls.remove(0);
    (stall.cause, stall.waits_for.join(" "))
}

#[test]
fn a_shard_with_no_owner_waits_for_the_nodes_that_may_have_a_copy_or_the_log() {
    use Node::{Has, OutOfReach, Restarted};

    // n0 replaced its backup n1 with n2, and then failed.
    let check = |nodes: [Node; 3], cause, awaited: &str| {
        assert_eq!(closed(&[[0, 1], [0, 2]], &nodes), (cause, awaited.to_owned()));
    };
    let (kept, filling) = (Has(Standing::Kept, 1), Has(Standing::Filling, 2));
    check([OutOfReach, OutOfReach, filling], "awaiting_copy", "n0 n1");
    check([Restarted, OutOfReach, filling], "awaiting_copy", "n1");
    check([OutOfReach, kept, OutOfReach], "awaiting_copy", "n0 n2");
    check([Restarted, kept, OutOfReach], "awaiting_copy", "n2");
    check([Restarted, kept, Restarted], "no_copy", "");
    check([Restarted, Restarted, filling], "no_copy", "");
    // All that a recovery needs is in reach, so it is the takeover that is missing.
    check([OutOfReach, kept, filling], "owner_lost", "");
}

/// `keel forget` says by the same outlook which shards it gives up.
#[test]
fn a_shard_whose_holders_have_all_ended_does_not_wait_for_an_awaited_copy() {
    use Node::{Has, OutOfReach, Restarted};

    let mut entry = next_entry(&first_entry(&[0, 1, 2]), &[0, 1]);
    entry.awaits_kept = true;
    let cause = |n1| closed_under(entry.clone(), &[Restarted, n1, OutOfReach, Has(Standing::Bystander, 0)]).0;
    assert_eq!([cause(OutOfReach), cause(Restarted)], ["awaiting_copy", "no_copy"]);
}

#[test]
fn a_shard_whose_holders_have_all_ended_waits_for_a_copy_that_may_have_been_enlisted() {
    use Node::{Has, OutOfReach, Restarted};

    let entry =
        Entry { awaits_kept: true, may_enlist: true, ..next_entry(&first_entry(&[0, 1, 2]), &[0, 1]) };
    let nodes = [Restarted, Restarted, OutOfReach, Has(Standing::Bystander, 0)];
    assert_eq!(closed_under(entry, &nodes), ("awaiting_copy", "n2".to_owned()));
}

/// The remedy is to bring back that node or etcd, and not to look at the load or the MTU.
#[test]
fn an_enlisted_copy_that_has_died_is_a_lost_backup() {
    for (has_enlisted, cause) in [(true, Some("backup_lost")), (false, None)] {
        let found = cause_after(|all| {
            change_entry(all, |entry| *entry = next_entry(&first_entry(&[0, 1, 2]), &[OWNER, BACKUP]));
            let standing = Standing::Owner {
                complete_backups: 1,
                caught_up_kept: 1,
                has_enlisted,
                is_resized: false,
                drained: false,
                resting: false,
            };
            all[OWNER].shards = vec![shard_copy(standing, 2, 2)];
            all[OWNER].copies[0].committing = !has_enlisted;
            kill(all, BYSTANDER);
        });
        assert_eq!(found, cause);
    }
}

#[test]
fn a_recovering_owner_waits_only_for_the_holders_of_the_epochs_that_it_missed() {
    use Node::{Has, OutOfReach, Restarted};

    // n1 was a backup in epoch 2, and owns the shard in epoch 4. The entry lists n1, n4, n0, n2 and n3, in that order.
    let check = |n0, n2, awaited, names: &str| {
        let owner = Has(Standing::Recovering { awaited }, 2);
        let nodes = [n0, owner, n2, OutOfReach, Has(Standing::Filling, 0)];
        assert_eq!(closed(&[[0, 3], [0, 1], [0, 2], [1, 4]], &nodes), ("recovering", names.to_owned()));
    };
    check(OutOfReach, OutOfReach, 0b11100, "n0 n2");
    // The command reaches n2, and the owner does not.
    check(OutOfReach, Has(Standing::LogOnly, 3), 0b11100, "n0 n2");
    // Nodes that have restarted are no longer listed.
    check(Restarted, OutOfReach, 0b1100, "n2");
    check(Restarted, Restarted, 0b100, "n3");
}

/// Folded and in full. Each node owns six shards, which the six nodes that follow it back up.
fn reasons_among_48(change: impl Fn(usize, &mut Evidence)) -> [Vec<(usize, String)>; 2] {
    let holders = |shard: usize| [shard / 6, (shard / 6 + 1 + shard % 6) % 48];
    let node = |n: usize| {
        let mut answer = Evidence { view: NodeView::among(n, 48), shards: Vec::new(), ..healthy().remove(0) };
        answer.view.map = (0..288).map(|shard| Some(first_entry(&holders(shard)))).collect();
        let copy = answer.copies[0];
        answer.copies =
            (6 * n..6 * n + 6).map(|shard| Liveness { shard: ShardId(shard as u16), ..copy }).collect();
        change(n, &mut answer);
        answer
    };
    let stalls = Stalls::new(288, &(0..48).map(node).collect::<Vec<_>>());
    [Detail::Folded, Detail::Full].map(|detail| stalls.reasons(detail))
}

#[test]
fn many_stalls_of_one_kind_are_told_once_with_the_node_that_they_share() {
    let [folded, full] = reasons_among_48(|_, answer| {
        let is_held_by_n7 =
            |shard: ShardId| answer.view.map[shard.index()].as_ref().unwrap().is_holder(member(7));
        answer.copies.iter_mut().for_each(|copy| copy.committing = !is_held_by_n7(copy.shard));
    });
    assert!(matches!(&folded[..], [(12, why)] if why.starts_with("they have n7 in common")), "{folded:?}");
    assert_eq!(full.len(), 12);

    let [folded, full] = reasons_among_48(|_, answer| answer.router_answers[1] = false);
    let expected = "it concerns n0, n1, n2 and 45 more. For 6 of them, no outside router answers";
    assert!(matches!(&folded[..], [(288, why)] if why.starts_with(expected)), "{folded:?}");
    assert_eq!(full.len(), 48);
}
