//! `keel who --archive`, on the logs that released programs wrote; see `tests/samples/README.md`.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::path::{Path, PathBuf};
use std::{fs, thread};

use anyhow::{Result, ensure};
use keel_lab::system::{command, run};
use serde::Deserialize;
use serde_json::json;
use twox_hash::XxHash3_64;

use crate::support::{json_of, spec};

#[derive(Deserialize)]
pub struct OldFlow {
    pub inside: SocketAddrV4,
    pub external: SocketAddrV4,
    pub at: String,
}

#[test]
fn who_answers_from_the_log_of_each_release() -> Result<()> {
    ["13", "14"].into_iter().try_for_each(|format| expect_answers(&sample(format)))
}

/// The lines of `722cfc6` differ from those of 0.1.0 in two fields that its checkpoints lack.
#[test]
fn who_answers_from_a_log_that_says_nothing_of_calendars() -> Result<()> {
    let copy = tempfile::tempdir()?;
    run(command("cp").arg("-R").arg(sample("13").join(".")).arg(copy.path()))?;
    for shard in 0..8 {
        let name = format!("shard-{shard}.jsonl");
        let rewrite = |line: &str| {
            let is_later =
                |field: &str| ["skew_ms", "peers_ahead_ms", "xxh3"].iter().any(|it| field.contains(it));
            let fields = Vec::from_iter(line.split(',').filter(|field| !is_later(field))).join(",");
            let sum = XxHash3_64::oneshot_with_seed(shard, fields.as_bytes()) as u32;
            format!("{fields},\"xxh3\":\"{sum:08x}\"}}\n")
        };
        for path in run(command("find").arg(copy.path()).args(["-name", &name]))?.lines() {
            fs::write(path, String::from_iter(fs::read_to_string(path)?.lines().map(rewrite)))?;
        }
    }
    ensure!(run(command("grep").args(["-r", "--include=*.jsonl", "skew_ms"]).arg(copy.path())).is_err());
    expect_answers(copy.path())
}

fn sample(format: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/samples").join(format)
}

fn expect_answers(sample: &Path) -> Result<()> {
    let flows: BTreeMap<String, Vec<OldFlow>> =
        serde_json::from_slice(&fs::read(sample.join("flows.json"))?)?;
    let keel = spec(3, &[])?.keel;
    let who = |question: &str, at: &str| {
        let words = ["who", question, "--at", at, "--shards=8", "--json", "--archive"];
        json_of(&command(&keel).args(words).arg(sample.join("blocks")).output()?)
    };
    let questions =
        |flow: &OldFlow| [flow.external.to_string(), format!("--subscriber={}", flow.inside.ip())];
    all_at_once(flows.values().flatten(), |flow @ OldFlow { inside, external, at }| {
        for question in questions(flow) {
            let answer = who(&question, at)?;
            let named = ["subscriber", "address", "first_port"].map(|field| &answer["holders"][0][field]);
            ensure!(answer["answer"] == "held" && answer["holders"][1].is_null(), answer);
            ensure!(json!(named) == json!([inside.ip(), external.ip(), external.port() / 64 * 64]), answer);
        }
        Ok(())
    })?;
    // By then the first flows had been ended, and the last had not begun.
    let between = &flows["grown"][0].at;
    let ended = flows["founding"].iter().map(|flow| questions(flow)[1].clone());
    all_at_once(flows["last"].iter().flat_map(questions).chain(ended), |question| {
        let answer = who(&question, between)?;
        ensure!(answer["answer"] == "nobody", answer);
        Ok(())
    })
}

/// An answer takes little work, but seconds of waiting where CPUs are kept awake: it starts a thread for each file, in turn.
fn all_at_once<T: Send>(
    items: impl Iterator<Item = T>,
    check: impl Fn(T) -> Result<()> + Sync,
) -> Result<()> {
    thread::scope(|scope| {
        let checks = Vec::from_iter(items.map(|item| scope.spawn(|| check(item))));
        checks.into_iter().try_for_each(|check| check.join().expect("a check does not panic"))
    })
}
