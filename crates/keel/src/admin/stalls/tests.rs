use keel_cluster::Health;
use keel_state::testing::{first_entry, member, next_entry};

use super::*;
use crate::admin::NodeView;

const OWNER: usize = 0;
const BACKUP: usize = 1;
const BYSTANDER: usize = 2;

/// Three nodes that hear each other, and one shard that forwards.
fn healthy() -> Vec<Evidence> {
    let node = |n| {
        let mut view = NodeView::among(n, 3);
        view.map = vec![Some(first_entry(&[OWNER, BACKUP]))];
        let copy =
            Liveness { shard: ShardId(0), owns: n == OWNER, committing: true, age: Duration::from_secs(5) };
        let copies = (n != BYSTANDER).then_some(copy).into_iter().collect();
        Evidence { view, copies, bfd_up: [true; 2], router_answers: [true; 2] }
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
