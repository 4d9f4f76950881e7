//! Read-only keys, and the audit log.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use keel::admin::{Client, Search, Subject};
use keel_lab::system::wait;
use keel_node::admin::{Connection, Fault, Request};
use keel_node::config::{AnyFunction, Config};
use keel_node::state::{ShardId, Slot};
use serde_json::Value;

use crate::apply::apply;
use crate::support::sockets::UdpFlow;
use crate::support::{TestLab, server, subscriber};

#[test]
fn a_read_only_key_can_look_and_not_touch_and_commands_are_recorded() -> Result<()> {
    let lab = TestLab::up(3, &["log.directory=blocks", "log.backlog=10000"])?;
    let (cluster, flow) = (lab.cluster(), UdpFlow::open(&lab, subscriber(1, 1), server(1, 70))?);
    let folder = cluster.site().path("desk");
    lab.keel(&["grant", "désk", &folder.to_string_lossy()])?;
    let file = folder.join("keel.toml");
    let as_desk = |words: &str| {
        lab.keel(&Vec::from_iter(words.split(' ').chain(["--config", &file.to_string_lossy()])))
    };
    let refusal = |words: &str| as_desk(words).expect_err(words).to_string();

    for words in [
        "flows kill --yes --subscriber 100.64.0.1",
        "apply --yes",
        "drain n1",
        "audit-log",
        "grant x y",
        "node",
    ] {
        assert!(refusal(words).contains("is read-only"), "{words}");
    }
    // The node refuses too, and not only the command.
    let config = Config::load::<AnyFunction>(&file)?;
    let kill = Request::Flows { shard: ShardId(0), from: Slot(0), selection: Default::default(), kill: true };
    let ask =
        async { Ok(Connection::connect(config.address(), &config.credentials()).await?.ask(&kill).await) };
    let answer = cluster.admin().enter(|| keel_node::process::block_on(ask))?;
    assert!(matches!(answer, Err(Fault::Refused(_))));
    wait::until("every node to refuse a search of ten days", || {
        let refusals = cluster.admin().enter(|| keel_node::process::block_on(search_ten_days(&file)))?;
        ensure!(
            refusals.iter().filter(|it| it.contains("can cover 7 days")).count() == 2 * 3,
            "{refusals:?}"
        );
        Ok(())
    })?;

    apply(&lab, &["timeouts.udp_s=200"], "--yes")?;
    lab.keel(&["flows", "kill", "--yes", "--subscriber", "100.64.0.2"])?;
    // It is the node whose file the desk has.
    lab.kill_and_wait(0)?;
    let who = format!("who {}", flow.external);
    for words in ["flows", &who, "explain udp 100.64.0.1:1 198.19.0.1:70"] {
        wait::until(words, || {
            let shown = as_desk(words)?;
            ensure!(shown.contains("100.64.0.1"), "{shown}");
            Ok(())
        })?;
    }
    ["status --json", "events", "policy show"].into_iter().try_for_each(|words| as_desk(words).map(drop))?;
    flow.expect_alive()?;

    let log: Value = serde_json::from_str(&lab.keel(&["audit-log", "--json"])?)?;
    for (at, (reader, command)) in
        [(None, "grant "), (None, "apply "), (None, "flows kill"), (Some("désk"), &who)]
            .into_iter()
            .enumerate()
    {
        let entry = &log["commands"][at];
        assert!(entry["command"].as_str().is_some_and(|it| it.starts_with(command)), "{log}");
        assert!(entry["reader"].as_str() == reader && entry["user"].to_string().contains("root@"), "{log}");
    }

    let at_a_live_node = lab.changed_config(1, &["cluster.key_file='read-only.key'"], "new.toml")?;
    fs::rename(at_a_live_node, &file)?;
    let sound = [fs::read_to_string(cluster.config_file(1))?, fs::read_to_string(cluster.config_file(2))?];
    for (list, mistake, is_revoked) in [
        ("['désk']", "[[firewall.rules]]\naction = 'deny'", true),
        ("['other']", "[[firewall", false),
        ("[désk]", "", true),
        ("[]", "", false),
        ("['désk']", "", true),
    ] {
        for (node, text) in (1..).zip(&sound) {
            let text = text.replace("[cluster]\n", &format!("[cluster]\nrevoked_readers = {list}\n"));
            fs::write(cluster.config_file(node), format!("{text}\n{mistake}\n"))?;
        }
        wait::until(list, || {
            let answer = as_desk("flows");
            let is_refused = answer.as_ref().is_err_and(|error| error.to_string().contains("revoked"));
            ensure!(if is_revoked { is_refused } else { answer.is_ok() }, "{answer:?}");
            Ok(())
        })?;
    }
    Ok(())
}

/// Puts both requests for the log's files as a client of one's own could, and returns the nodes' refusals.
async fn search_ten_days(config: &Path) -> Result<Vec<String>> {
    let client = Client::find(&keel::config::Config::load(config)?).await?;
    let (summary, address, times) = (client.summary().await, [198, 18, 0, 1].into(), 0..=10 * 86_400_000);
    let events =
        client.block_events(&summary, &[(Search::Address(ShardId(0), address), times.clone())]).await;
    let blocks = client.logged_blocks(&summary, &[(Subject::Address(address), times)]).await;
    Ok([events.1, blocks.1].concat())
}
