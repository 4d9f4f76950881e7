//! snmpd serves the cluster's figures by `keel snmp`, and snmptrapd hears of its failures.

use std::fs;

use anyhow::{Result, ensure};
use keel_lab::Spec;
use keel_lab::system::{command, wait};

use crate::accounts::path;
use crate::api::start_keel;
use crate::collectors::Running;
use crate::support::sockets::UdpFlow;
use crate::support::{TestLab, server, spec, subscriber};

#[test]
fn figures_and_traps_reach_a_manager_through_a_kill_and_a_restart_of_snmpd() -> Result<()> {
    // The one address has three blocks, and the flow by which the lab tries itself takes one.
    let settings = ["nat.first_port=64768", "nat.port_block=256"];
    let lab = TestLab::of(&Spec { pool: "198.18.0.0/32".parse()?, ..spec(4, &settings)? })?;
    let (admin, site) = (lab.cluster().admin(), lab.cluster().site());
    let [mib, socket, traps, agent, receiver, state] =
        ["KEEL-MIB.txt", "agentx", "traps", "snmpd.conf", "snmptrapd.conf", "snmp"].map(|it| path(&lab, it));
    fs::write(&mib, lab.keel(&["snmp", "--mib"])?)?;
    let of_agent = "master agentx\nrwcommunity secret 127.0.0.1\ntrap2sink 127.0.0.1 secret";
    fs::write(&agent, format!("{of_agent}\nagentXSocket {socket}\n[snmp] persistentDir {state}\n"))?;
    fs::write(&receiver, format!("authCommunity log secret\n[snmp] persistentDir {state}\n"))?;
    let listen =
        ["snmptrapd", "-f", "-C", "-X", "-c", &receiver, "-m", &mib, "-Lf", &traps, "udp:127.0.0.1:162"];
    site.daemon("snmptrapd").start(&admin, &listen)?;
    let snmpd = || Running::start(&lab, &format!("snmpd -f -C -c {agent} -Lo udp:127.0.0.1:161"));
    let first = snmpd()?;
    start_keel(&lab, "subagent", &["snmp", "--agentx", &socket, "--interval", "1"])?;

    let ask = |tool: &str, words: &[&str]| {
        admin.run(
            command(tool).args(["-v2c", "-c", "secret", "-m", &mib, "-OQs", "-Ir", "127.0.0.1"]).args(words),
        )
    };
    let expect = |tool, lines: &[&str]| {
        wait::until("the figures", || {
            let walked = ask(tool, &["keelMIB"])?;
            ensure!(lines.iter().all(|line| walked.lines().any(|it| it == *line)), "{walked}");
            Ok(walked)
        })
    };
    let expect_trap = |words: &[&str]| {
        wait::until("a trap", || {
            let heard = fs::read_to_string(&traps)?;
            ensure!(heard.lines().any(|line| words.iter().all(|it| line.contains(it))), "{heard}");
            Ok(())
        })
    };

    let flow = UdpFlow::open(&lab, subscriber(1, 5000), server(1, 70))?;
    let victim = lab.owner_of(flow.inside)?;
    let of_victim = |object: &str, value: &str| format!("{object}.\"n{victim}\" = {value}");
    let figures = ["keelAnswers.0 = true", "keelFlows.0 = 2", "keelPoolFullest.\"default\" = 66"];
    expect("snmpwalk", &[&figures[..], &[&of_victim("keelNodeFlowsOpened", "2")]].concat())?;
    assert_eq!(ask("snmpget", &["keelShardsStalled.0"])?.trim(), "keelShardsStalled.0 = 0");
    let refusal = format!("{:#}", ask("snmpset", &["keelFlows.0", "u", "7"]).expect_err("it was set"));
    ensure!(refusal.contains("notWritable"), refusal);
    UdpFlow::open(&lab, subscriber(2, 5000), server(2, 70))?;
    expect_trap(&["keelPoolNearlyFull", "keelPoolFullest.\"default\" = Gauge32: 100"])?;

    drop(first);
    lab.kill_and_wait(victim)?;
    let _second = snmpd()?;
    expect_trap(&["keelNodeStateChanged", &format!("keelNodeState.\"n{victim}\" = INTEGER: unreachable")])?;
    expect_trap(&["keelFailover\t", "keelFailovers.0"])?;
    let walked = expect(
        "snmpbulkwalk",
        &["keelPoolBlocksUsed.\"default\" = 3", &of_victim("keelNodeState", "unreachable")],
    )?;
    ensure!(!walked.contains(&of_victim("keelNodeDrops", "")), "a dead node has counters: {walked}");

    let others = (0..4).filter(|&node| node != victim);
    others.clone().take(2).try_for_each(|node| lab.cluster().kill(node))?;
    expect_trap(&["keelOutageChanged", "keelShardsStalled.0 = Gauge32: 1"])?;
    others.skip(2).try_for_each(|node| lab.cluster().kill(node))?;
    expect_trap(&["keelAnswersChanged", "false"])?;
    assert!(!expect("snmpwalk", &["keelAnswers.0 = false"])?.contains("keelFlows"));
    Ok(())
}
