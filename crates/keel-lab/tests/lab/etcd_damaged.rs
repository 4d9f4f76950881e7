//! etcd holds a value that Keel did not write. That is reported and can be mended, and no node goes by a wrong policy meanwhile.

use anyhow::Result;
use keel_lab::addresses::Side;

use crate::support::promises::{expect_promises_kept, expect_service, start_load};
use crate::support::sockets::{UdpFlow, expect_blocked, udp};
use crate::support::{TestLab, server, subscriber};

/// No node's own file has this rule.
const NO_MAIL: &str = "firewall.rules=[{action='drop', destination_ports='25'}]";
const NOT_EVEN_TEXT: &[u8] = b"\xff{\"version\":";

#[test]
fn an_unreadable_policy_is_reported_and_replaced_and_never_gives_way_to_a_file() -> Result<()> {
    let lab = TestLab::up(3, &["nat.port_rest_s=0"])?;
    let cluster = lab.cluster();
    let file = lab.changed_config(0, &[NO_MAIL], "wanted.toml")?.display().to_string();
    let apply = || lab.keel(&["apply", "--yes", &file]);
    let expect_no_mail = |host| {
        let mail = udp(&lab, Side::Outside, server(host, 25))?;
        UdpFlow::open(&lab, subscriber(host, 1), server(host, 70))?;
        expect_blocked(&udp(&lab, Side::Inside, subscriber(host, 2))?, server(host, 25), &mail)
    };
    apply()?;
    let flow = UdpFlow::open(&lab, subscriber(1, 1), server(1, 70))?;
    cluster.put_in_etcd("policy", NOT_EVEN_TEXT)?;
    lab.expect_warning("policy cannot be read")?;

    // In the end every node has the policy only from the others.
    for node in 0..3 {
        cluster.restart(node)?;
        lab.wait_until_settled()?;
    }
    flow.expect_alive()?;
    expect_no_mail(2)?;
    let said = apply()?;
    assert!(said.contains("Version 3 is in force"), "{said}");
    lab.expect_no_warning_but_of_files()?;

    // With no node left to ask, they wait.
    cluster.put_in_etcd("policy", NOT_EVEN_TEXT)?;
    cluster.kill_together(&[0, 1, 2])?;
    (0..3).try_for_each(|node| cluster.restart(node))?;
    (0..3).try_for_each(|node| lab.expect_logged(node, "waits until `keel apply` replaces it"))?;
    apply()?;
    lab.wait_until_settled()?;
    lab.expect_no_warning_but_of_files()?;
    expect_no_mail(3)
}

/// The value that was damaged may have been version 2, and have reached only the node that is now cut off.
#[test]
fn an_unreadable_policy_is_replaced_under_a_number_that_no_silent_node_can_have() -> Result<()> {
    let lab = TestLab::up(4, &[])?;
    let cluster = lab.cluster();
    cluster.cut(3)?;
    cluster.wait_until_protected_without(3)?;
    cluster.put_in_etcd("policy", NOT_EVEN_TEXT)?;
    let file = lab.changed_config(0, &[NO_MAIL], "wanted.toml")?.display().to_string();
    let said = lab.keel(&["apply", "--yes", &file])?;
    assert!(said.contains("Version 10002 is in force"), "{said}");
    cluster.heal(3)?;
    lab.expect_logged(3, "in force version=10002")
}

#[test]
fn other_unreadable_keys_are_named_and_written_back_with_no_flow_lost() -> Result<()> {
    let lab = TestLab::up(4, &[])?;
    let cluster = lab.cluster();
    let traffic = start_load(&lab)?;

    // A key that nothing depends on must not keep the nodes from the rest.
    cluster.put_in_etcd("failovers/stray", NOT_EVEN_TEXT)?;
    lab.expect_warning("/failovers/stray in etcd cannot be read")?;
    lab.kill_and_wait(3)?;
    cluster.restart(3)?;
    lab.wait_until_settled()?;

    for key in ["charter", "nodes/1", "shards/0"] {
        cluster.put_in_etcd(key, NOT_EVEN_TEXT)?;
        lab.expect_warning(&format!("/{key} in etcd cannot be read"))?;
    }
    cluster.put_in_etcd("policy", NOT_EVEN_TEXT)?;
    lab.expect_warning("policy cannot be read")?;
    expect_service(&traffic)?;
    lab.keel(&["restore-map"])?;
    lab.expect_no_warning()?;
    cluster.restart(3)?;
    lab.wait_until_settled()?;
    expect_service(&traffic)?;
    expect_promises_kept(&lab, traffic)
}

#[test]
fn a_pool_with_a_nodes_address_or_an_unreadable_key_strands_no_node_that_restarts() -> Result<()> {
    let lab = TestLab::up(3, &[])?;
    let cluster = lab.cluster();
    let flow = UdpFlow::open(&lab, subscriber(1, 1), server(1, 70))?;
    let file = lab.changed_config(0, &[NO_MAIL], "wanted.toml")?.display().to_string();
    lab.keel(&["apply", "--yes", &file])?;
    let policy = cluster.get_from_etcd("policy")?.replace(r#""version":2"#, r#""version":3"#);
    let with_node_2 = policy.replace(r#""added":[]"#, r#""added":[["198.51.100.12",0]]"#);
    cluster.put_in_etcd("policy", with_node_2.as_bytes())?;
    lab.expect_warning("`nat.pool` has 198.51.100.12")?;
    cluster.restart(2)?;
    lab.wait_until_settled()?;
    lab.keel(&["apply", "--yes", &file])?;
    lab.expect_no_warning_but_of_files()?;

    lab.kill_and_wait(2)?;
    ["charter", "nodes/1", "shards/0"].iter().try_for_each(|key| cluster.put_in_etcd(key, NOT_EVEN_TEXT))?;
    cluster.restart(2)?;
    lab.expect_logged(2, "this node waits until you run `keel restore-map --off n2`")?;
    lab.keel(&["restore-map", "--off", "n2"])?;
    lab.wait_until_settled()?;
    lab.expect_no_warning_but_of_files()?;
    flow.expect_alive()
}

/// Saving a value with `etcdctl` and putting it back adds a newline. It means the same, so nothing needs mending.
#[test]
fn values_that_were_put_back_in_other_bytes_can_still_be_replaced() -> Result<()> {
    let lab = TestLab::up(4, &[])?;
    let cluster = lab.cluster();
    let traffic = start_load(&lab)?;
    let map = cluster.status()?.map;
    let its_shards = map.iter().filter(|it| it.is_held_by("n3")).map(|it| format!("shards/{}", it.shard));
    for (at, key) in (0..4).map(|id| format!("nodes/{id}")).chain(its_shards.take(2)).enumerate() {
        cluster.edit_in_etcd(&key, |value| {
            let indented = format!("{:#}", value.parse::<serde_json::Value>()?);
            Ok(if at % 2 == 0 { format!("{value}\n") } else { indented })
        })?;
    }
    lab.expect_no_warning()?;

    // A failover replaces entries, a restart replaces a registration, and so does a drain.
    lab.kill_and_wait(3)?;
    expect_service(&traffic)?;
    cluster.restart(3)?;
    lab.wait_until_settled()?;
    cluster.stop(2)?;
    lab.expect_logged(2, "drained; stopping")?;
    expect_service(&traffic)?;
    expect_promises_kept(&lab, traffic)
}

#[test]
fn a_number_that_only_a_silent_node_has_is_not_used_again_however_the_policy_was_damaged() -> Result<()> {
    let lab = TestLab::up(4, &[])?;
    let cluster = lab.cluster();
    cluster.cut(3)?;
    cluster.wait_until_protected_without(3)?;
    let file = lab.changed_config(0, &[NO_MAIL], "wanted.toml")?.display().to_string();
    // What is left when a replacement has reached only the silent node, and is then damaged in its turn.
    cluster.put_in_etcd("policy", NOT_EVEN_TEXT)?;
    cluster.put_in_etcd("applied", br#"{"version":10002,"owes_rejudge":false}"#)?;
    let said = lab.keel(&["apply", "--yes", &file])?;
    assert!(said.contains("Version 20003 is in force"), "{said}");
    assert!(cluster.get_from_etcd("applied")?.contains("20003"));

    // The same if the key is put back to a value that can be read.
    cluster.put_in_etcd("applied", br#"{"version":20004,"owes_rejudge":false}"#)?;
    let said = lab.keel(&["apply", "--yes", &file])?;
    assert!(said.contains("Version 30005 is in force"), "{said}");
    Ok(())
}

#[test]
fn a_pile_of_stray_keys_is_read_around() -> Result<()> {
    let lab = TestLab::calm(3, &[])?;
    let config = keel::config::Config::load(&lab.cluster().config_file(0))?;
    crate::etcd_members::apply_another_policy(&lab)?;
    lab.wait_until_settled()?;
    let [before, after] = lab.cluster().admin().enter(|| {
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let (etcd, mut client) =
                (config.etcd().await?, etcd_client::Client::connect(["192.0.2.10:2379"], None).await?);
            let before = etcd.read().await?;
            // Most sort before Keel's own, and the last would each be named as unreadable.
            for (batch, kind) in (0..60).map(|it| (it, if it < 50 { "a" } else { "failovers" })) {
                let put = |at| etcd_client::TxnOp::put(format!("/keel/keel/{kind}/{batch}-{at}"), "", None);
                client.txn(etcd_client::Txn::new().and_then(Vec::from_iter((0..125).map(put)))).await?;
            }
            Ok([before, etcd.read().await?])
        })
    })?;
    assert!(after.is_confirmed() && after.unreadable.is_empty(), "{} cannot be read", after.unreadable.len());
    let [before, after] = [before, after].map(|it| {
        (it.spec, it.policy, it.applied, it.sources, it.formats, it.registrations.len(), it.entries.len())
    });
    assert_eq!(before, after);
    Ok(())
}
