//! Nodes are drained, stopped, removed and added while connections run, and a whole zone is lost.

use anyhow::{Result, ensure};
use keel_lab::cluster::{NodeState, node_name};
use keel_lab::system::wait;

use crate::support::promises::{expect_promises_kept, expect_service, start_load};
use crate::support::{QUIET, TWO_COPIES, TestLab, spec};

fn expect_state(lab: &TestLab, node: usize, state: NodeState) -> Result<()> {
    wait::until(&format!("node {node} to be {state:?}"), || {
        let status = lab.cluster().status()?;
        let found = status.nodes.iter().find(|it| it.name == node_name(node)).map(|it| it.state);
        ensure!(found == Some(state), "it is {found:?}");
        Ok(())
    })
}

#[test]
fn a_drained_node_holds_nothing_even_after_a_restart_until_it_is_undrained() -> Result<()> {
    let lab = TestLab::up(3, &[TWO_COPIES])?;
    let traffic = start_load(&lab)?;
    lab.keel(&["drain", "n1"])?;
    lab.cluster().status()?.check_protected_without("n1")?;
    let refusal = lab.keel(&["drain", "n2"]).unwrap_err();
    assert!(format!("{refusal:#}").contains("only 1 other nodes are serving"), "{refusal:#}");
    assert!(format!("{:#}", lab.keel(&["drain", "n9"]).unwrap_err()).contains("no node \"n9\""));

    lab.cluster().restart(1)?;
    expect_state(&lab, 1, NodeState::Drained)?;
    expect_service(&traffic)?;
    lab.keel(&["undrain", "n1"])?;
    lab.wait_until_settled()?;
    expect_service(&traffic)?;
    expect_promises_kept(&lab, traffic)
}

#[test]
fn of_drains_that_come_at_once_only_as_many_pass_as_can_be_spared() -> Result<()> {
    let lab = &TestLab::calm(4, &[TWO_COPIES])?;
    let outcomes = std::thread::scope(|scope| {
        let start = |name| scope.spawn(move || lab.keel(&["drain", name, "--wait=0"]));
        ["n0", "n1", "n2", "n3"].map(start).map(|run| run.join().unwrap())
    });
    let refusals = Vec::from_iter(outcomes.iter().filter_map(|it| Some(it.as_ref().err()?.to_string())));
    assert!(
        refusals.len() == 2 && refusals.iter().all(|it| it.contains("other nodes are serving")),
        "{outcomes:?}"
    );
    Ok(())
}

#[test]
fn each_node_in_turn_drains_on_sigterm_and_comes_back() -> Result<()> {
    let lab = TestLab::up(3, &[TWO_COPIES])?;
    let traffic = start_load(&lab)?;
    for node in 0..3 {
        lab.cluster().stop(node)?;
        lab.expect_logged(node, "drained; stopping")?;
        lab.cluster().wait_until_protected_without(node)?;
        expect_service(&traffic)?;
        lab.cluster().start_stopped(node)?;
        lab.wait_until_settled()?;
    }
    expect_promises_kept(&lab, traffic)
}

/// Were it to exit, the one node left could forward nothing.
#[test]
fn a_node_that_is_told_to_stop_stays_while_it_has_no_heir() -> Result<()> {
    let lab = TestLab::up(3, &[TWO_COPIES])?;
    let (cluster, traffic) = (lab.cluster(), start_load(&lab)?);
    cluster.kill(2)?;
    cluster.wait_until_protected_without(2)?;
    std::thread::scope(|scope| {
        let stopping = scope.spawn(|| cluster.stop(1));
        expect_state(&lab, 1, NodeState::Draining)?;
        std::thread::sleep(QUIET);
        ensure!(cluster.node_daemon(1).is_running(), "it left with shards");
        expect_service(&traffic)?;
        cluster.restart(2)?;
        stopping.join().expect("stopping does not panic")
    })?;
    lab.expect_logged(1, "drained; stopping")?;
    expect_service(&traffic)?;
    expect_promises_kept(&lab, traffic)
}

#[test]
fn a_node_is_removed_and_then_added() -> Result<()> {
    let lab = TestLab::up(4, &[])?;
    let traffic = start_load(&lab)?;
    lab.cluster().stop(3)?;
    let text = lab.keel(&["forget", "n3", "--yes"])?;
    assert!(text.contains("gives up no flow"), "{text}");
    wait::until("three nodes to settle", || lab.cluster().status()?.check_settled(3))?;
    expect_service(&traffic)?;
    lab.cluster().start_stopped(3)?;
    lab.wait_until_settled()?;
    expect_service(&traffic)?;
    expect_promises_kept(&lab, traffic)
}

/// Nodes 0 to 2 are in three zones, so etcd keeps its majority.
#[test]
fn flows_survive_the_loss_of_a_whole_zone() -> Result<()> {
    let lab = TestLab::of(&keel_lab::Spec { zones: Some(3), ..spec(6, &[TWO_COPIES])? })?;
    let traffic = start_load(&lab)?;
    expect_service(&traffic)?;
    lab.cluster().kill_together(&[1, 4])?;
    for node in [1, 4] {
        lab.cluster().wait_until_protected_without(node)?;
    }
    expect_service(&traffic)?;
    expect_promises_kept(&lab, traffic)
}
