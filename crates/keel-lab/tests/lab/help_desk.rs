//! What an operator can learn of one subscriber.

use std::process::Stdio;

use anyhow::{Result, ensure};
use keel_lab::addresses::Side;
use keel_lab::system::{command, wait};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::{Value, json};

use crate::support::sockets::{UdpFlow, udp};
use crate::support::{TestLab, server, subscriber};

fn ask(lab: &TestLab, words: &str) -> Result<Value> {
    Ok(serde_json::from_str(&lab.keel(&Vec::from_iter(words.split(' ').chain(["--json"])))?)?)
}

#[test]
fn a_subscribers_page_the_heaviest_and_the_rules_hits_are_right_after_a_kill() -> Result<()> {
    let class = "subscribers.classes=[{name='small', prefixes=['100.64.0.1'], flow_limit=3, \
                 rules=[{action='drop', destination_ports=24}, {action='drop', destination_ports=25}]}]";
    let lab = TestLab::up(3, &[class, "firewall.rules=[{action='drop', destination_ports=23}]"])?;
    let open = |(host, port)| UdpFlow::open(&lab, subscriber(host, port), server(host, 70 + port));
    let flows = [(1, 1), (1, 2), (1, 3), (2, 1)].into_iter().map(open).collect::<Result<Vec<_>>>()?;
    assert!(lab.counter("flows_opened")? >= 4 && lab.counter("bytes_out")? >= 4 * 28);
    lab.kill_and_wait(lab.owner_of(flows[0].inside)?)?;

    let client = udp(&lab, Side::Inside, subscriber(1, 4))?;
    let page = wait::until("both kinds of drop to be shown", || {
        [25, 80].into_iter().try_for_each(|port| client.send_to(b"?", server(1, port)).map(drop))?;
        let page = ask(&lab, "subscriber 100.64.0.1")?;
        let drops = page["recent_drops"].as_array().into_iter().flatten();
        let drops = Value::from_iter(drops.map(|it| json!([it["counter"], it["remote"]])));
        ensure!(drops == json!([["drop_rule", "198.19.0.1:25"], ["drop_quota", "198.19.0.1:80"]]), "{page}");
        Ok(page)
    })?;
    assert_eq!(json!([page["class"], page["flows"], page["flow_limit"]]), json!(["small", 3, 3]));
    let (address, first) = (flows[0].external.ip(), flows[0].external.port() / 64 * 64);
    assert_eq!(
        page["port_blocks"],
        json!([{ "address": address, "first_port": first, "last_port": first + 63 }])
    );

    wait::until("every shard to answer", || {
        assert!(lab.keel(&["subscriber", "100.64.0.1"])?.contains("3 of 3 live"));
        assert_eq!(ask(&lab, "subscriber 100.64.0.2")?["recent_drops"], json!([]));
        let heaviest = ask(&lab, "subscribers")?;
        let listed = heaviest["subscribers"].as_array().into_iter().flatten();
        let blocks: u64 = listed.clone().filter_map(|it| it["blocks"].as_u64()).sum();
        // The lab has a subscriber of its own.
        let ours = listed.filter(|it| it["subscriber"].to_string().contains("100.64."));
        let ours = Value::from_iter(ours.map(|it| json!([it["subscriber"], it["flows"], it["blocks"]])));
        assert_eq!(ours, json!([["100.64.0.1", 3, 1], ["100.64.0.2", 1, 1]]));
        let (pools, rules) = (ask(&lab, "pools")?, ask(&lab, "rules")?);
        ensure!(pools["pools"]["default"]["blocks_taken"] == blocks, "{pools}");
        ensure!([0, 1, 2].map(|at| rules["rules"][at]["hits"] == 0) == [true, true, false], "{rules}");
        Ok(())
    })?;
    assert!(lab.keel(&["rules"])?.contains(r#"classes["small"].rules[1]"#));
    let hint = lab.keel(&["subscriber", &address.to_string()]).expect_err("it is the pool's");
    assert!(hint.to_string().contains("keel who"), "{hint}");
    Ok(())
}

#[test]
fn a_capture_has_one_subscribers_whole_packets_and_drops_from_each_owner_in_turn() -> Result<()> {
    // With one address, the neighbour is in the same shard.
    let spec = crate::support::spec(
        3,
        &["node.park_from_bytes=0", "firewall.rules=[{action='drop', destination_ports=25}]"],
    )?;
    let lab = TestLab::of(&keel_lab::Spec { pool: "198.18.0.0/32".parse()?, ..spec })?;
    let open = |host| UdpFlow::open(&lab, subscriber(host, 1), server(host, 70));
    let (cluster, flow, neighbour) = (lab.cluster(), open(1)?, open(2)?);
    let (file, mut keel) = (cluster.site().path("one.pcapng"), cluster.keel()?);
    keel.args(["capture", "100.64.0.1", "--seconds=150", "--json", "--write"]).arg(&file);
    let capture =
        cluster.admin().enter(|| Ok(keel.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?))?;

    let read = || {
        let fields = [
            "frame.interface_name",
            "frame.packet_flags_direction",
            "ip.src",
            "ip.dst",
            "udp.payload",
            "frame.comment",
        ];
        let mut tshark = command("tshark");
        tshark
            .args(["-n", "-Tfields", "-Eseparator=/s", "-r"])
            .arg(&file)
            .args(fields.map(|it| format!("-e{it}")));
        let output = tshark.output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?.replace("0x00000001", "in").replace("0x00000002", "out"))
    };
    let expect_captured_by_owner = || {
        wait::until("the capture to have each packet", || {
            for it in [&flow, &neighbour] {
                it.client.send_to(&[1], it.remote)?;
                it.server.send_to(&[2], it.external)?;
            }
            flow.client.send_to(&[3], server(1, 25))?;
            let (owner, text) = (lab.owner_of(flow.inside)?, read()?);
            for line in [
                format!("inside in 100.64.0.1 198.19.0.1 01 n{owner}"),
                format!("outside out 198.18.0.0 198.19.0.1 01 n{owner}"),
                format!("outside in 198.19.0.1 198.18.0.0 02 n{owner}"),
                format!("inside out 198.19.0.1 100.64.0.1 02 n{owner}"),
                format!("inside in 100.64.0.1 198.19.0.1 03 n{owner}: drop_rule"),
            ] {
                ensure!(text.lines().any(|it| it == line), "there is no {line:?} in {text}");
            }
            Ok(owner)
        })
    };
    let outcome = expect_captured_by_owner()
        .and_then(|owner| lab.kill_and_wait(owner))
        .and_then(|()| expect_captured_by_owner());
    kill(Pid::from_raw(capture.id().cast_signed()), Signal::SIGINT)?;
    let ended = capture.wait_with_output()?;
    outcome?;
    let (summary, text): (Value, _) = (serde_json::from_slice(&ended.stdout)?, read()?);
    assert!(ended.status.success() && summary["packets"] == text.lines().count(), "{summary}");
    assert!(summary["nodes_interrupted"] != json!([]) && !text.contains("198.19.0.2"), "{summary} {text}");
    [flow, neighbour].iter().try_for_each(UdpFlow::expect_alive)
}

#[test]
fn a_capture_follows_a_subscriber_to_a_node_that_joins() -> Result<()> {
    let lab = TestLab::up(4, &[])?;
    let open = |host| UdpFlow::open(&lab, subscriber(host, 1), server(host, 70));
    let is_on_n3 = |flow: &UdpFlow| lab.owner_of(flow.inside).is_ok_and(|owner| owner == 3);
    let flow =
        (1..200).map(open).find(|flow| flow.as_ref().map_or(true, is_on_n3)).expect("n3 owns some shard")?;
    let cluster = lab.cluster();
    cluster.stop(3)?;
    wait::until("n3 to be forgotten", || lab.keel(&["forget", "n3", "--yes"]))?;
    wait::until("three nodes to settle", || cluster.status()?.check_settled(3))?;

    let (file, mut keel) = (cluster.site().path("one.pcapng"), cluster.keel()?);
    keel.args(["capture", &flow.inside.ip().to_string(), "--seconds=150", "--write"]).arg(&file);
    let mut capture = cluster.admin().enter(|| Ok(keel.stderr(Stdio::null()).spawn()?))?;
    let expect_captured = |filter: &str| {
        wait::until(filter, || {
            flow.client.send_to(&[1], flow.remote)?;
            let output = command("tshark").args(["-n", "-Y", filter, "-r"]).arg(&file).output()?;
            ensure!(!output.stdout.is_empty(), "{output:?}");
            Ok(())
        })
    };
    let outcome = expect_captured("udp")
        .and_then(|()| cluster.start_stopped(3))
        .and_then(|()| expect_captured(r#"frame.comment == "n3""#));
    kill(Pid::from_raw(capture.id().cast_signed()), Signal::SIGINT)?;
    assert!(capture.wait()?.success());
    outcome
}
