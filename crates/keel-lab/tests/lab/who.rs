//! `keel who` by address, by subscriber and for a file, from a cluster that has lost a node and from its folders alone.

use std::fs;

use anyhow::{Result, ensure};
use jiff::Timestamp;
use keel_lab::system::wait;
use serde_json::{Value, json};

use crate::apply::apply;
use crate::support::sockets::UdpFlow;
use crate::support::{TestLab, server, subscriber};

fn who(lab: &TestLab, words: &[&str]) -> Result<Value> {
    let mut keel = lab.cluster().keel()?;
    keel.args(["who", "--json", "--tolerance=0"]).args(words);
    crate::support::json_of(&lab.cluster().admin().enter(|| Ok(keel.output()?))?)
}

/// An idle shard's log begins a moment after it has opened, and cannot vouch for any earlier time. Once the policy has changed, a question
/// about a subscriber needs them all.
fn wait_for_every_log(lab: &TestLab) -> Result<()> {
    apply(lab, &["timeouts.udp_s=301"], "--yes")?;
    wait::until("every shard's log to begin", || {
        let answer = who(lab, &["--subscriber=100.64.0.2"])?;
        ensure!(answer["answer"] == "nobody", "{answer}");
        Ok(())
    })
}

#[test]
fn subscribers_that_were_moved_to_other_shards_are_found_in_their_old_ones() -> Result<()> {
    const BOTH: &str = "subscribers.prefixes=['100.127.0.0/16', '100.64.0.0/24']";
    let lab = TestLab::calm(3, &["log.directory=blocks", "log.backlog=10000", BOTH])?;
    wait_for_every_log(&lab)?;
    let open = |host| UdpFlow::open(&lab, subscriber(host, 1), server(host, 70));
    let (flows, at) = ((1..=8).map(open).collect::<Result<Vec<_>>>()?, Timestamp::now().to_string());
    let without = lab.changed_config(0, &["subscribers.prefixes=['100.127.0.0/16']"], "wanted.toml")?;
    lab.keel(&["apply", "--yes", "--rejudge", &without.display().to_string()])?;
    let class = "subscribers.classes=[{name='few', prefixes=['100.64.0.0/24'], pool='few'}]";
    apply(&lab, &[BOTH, class, "nat.pools=[{name='few', addresses=['198.18.64.0/31']}]"], "--yes")?;

    let blocks = lab.cluster().site().path("blocks").display().to_string();
    for flow in flows {
        let ask = |words: &[&str]| {
            who(&lab, &[&["--subscriber", &flow.inside.ip().to_string(), "--at", &at], words].concat())
        };
        for words in [&[][..], &["--archive", &blocks]] {
            wait::until("the block to be found", || {
                let answer = ask(words)?;
                ensure!(
                    answer["answer"] == "held"
                        && answer["holders"][0]["address"] == json!(flow.external.ip()),
                    "{answer}"
                );
                Ok(())
            })?;
        }
        for node in 0..3 {
            assert_ne!(ask(&["--archive", &format!("{blocks}/n{node}")])?["answer"], "nobody");
        }
    }
    Ok(())
}

#[test]
fn a_file_of_questions_of_each_kind_is_answered_after_a_kill_and_with_no_key() -> Result<()> {
    let lab = TestLab::up(3, &["log.directory=blocks", "log.backlog=10000"])?;
    wait::until("the log of the idle subscriber's shard to begin", || {
        let mut keel = lab.cluster().keel()?;
        keel.args(["who", "--tolerance=0", "--subscriber=100.64.0.2"]);
        let output = lab.cluster().admin().enter(|| Ok(keel.output()?))?;
        ensure!(output.status.code() == Some(3), "{output:?}");
        Ok(())
    })?;
    wait_for_every_log(&lab)?;
    let (cluster, flow) = (lab.cluster(), UdpFlow::open(&lab, subscriber(1, 1), server(1, 70))?);
    let (address, port, time) =
        (flow.external.ip(), flow.external.port(), Timestamp::now().strftime("%d.%m.%Y %T%.f"));
    let file = cluster.site().path("questions.csv");
    let rows = [
        "\u{feff}Case;Source IP;Source port;Subscriber;Time (UTC)".to_owned(),
        format!("007;{address};{port};;{time}"),
        format!(";{address};;;{time}"),
        format!(";;;100.64.0.1;{time}"),
        format!(";;;100.64.0.2;{time}"),
        format!(";192.0.2.1;{port};;{time}"),
    ];
    // These go to the nodes together, in more than one request.
    let more = Vec::from_iter((0..300).map(|it| format!(";{address};{};;{time}", port ^ (it % 128))));
    fs::write(&file, [&rows[..], &more].concat().join("\r\n"))?;
    lab.kill_and_wait(lab.owner_of(flow.inside)?)?;

    let archive = format!("--archive={}", cluster.site().path("blocks").display());
    for (flags, status, last_two) in
        [(&[][..], 1, ["nobody", "error"]), (&[&*archive, "--config=nonesuch"], 4, ["gap"; 2])]
    {
        wait::until("the answers", || {
            let mut keel = cluster.keel()?;
            keel.args(["who", "--json", "--tolerance=0", "--file"]).arg(&file).args(flags);
            let output = cluster.admin().enter(|| Ok(keel.output()?))?;
            let answers = &serde_json::from_slice::<Value>(&output.stdout)?["questions"];
            let words = Value::from_iter((0..5).map(|at| answers[at]["answer"].clone()));
            ensure!(words == json!(["held", "held", "held", last_two[0], last_two[1]]), "{answers}");
            for (at, answer) in (0..300).map(|at| (at, &answers[5 + at])) {
                let is_own = answer["first_port"] == answers[0]["first_port"];
                ensure!(
                    answer["port"] == usize::from(port) ^ (at % 128) && answer["gap"].is_null(),
                    "{answer}"
                );
                ensure!((answer["holders"] == answers[0]["holders"]) == is_own, "{answer}");
            }
            for holders in (0..3).map(|at| &answers[at]["holders"]) {
                let (only, others) = (&holders[0], &holders[1]);
                assert!(
                    only["subscriber"] == "100.64.0.1"
                        && only["address"] == json!(address)
                        && others.is_null()
                );
            }
            assert_eq!(
                (output.status.code(), &answers[0]["notes"]),
                (Some(status), &json!({ "Case": "007" }))
            );
            Ok(())
        })?;
    }
    assert!(
        lab.keel(&["who", "--subscriber", "100.64.0.1"])?.starts_with(&format!("100.64.0.1 had {address}:"))
    );
    Ok(())
}
