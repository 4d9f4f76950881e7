//! `keel who --archive`, on the logs that released programs wrote; see `tests/samples/README.md`.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::path::{Path, PathBuf};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use keel_lab::system::command;
use serde::Deserialize;
use serde_json::json;

use crate::support::{json_of, spec};

#[derive(Deserialize)]
pub struct OldFlow {
    pub inside: SocketAddrV4,
    pub external: SocketAddrV4,
    pub at: String,
}

#[test]
fn who_answers_from_the_log_of_each_release() -> Result<()> {
    samples_with("blocks")?
        .iter()
        .try_for_each(|it| expect_answers(it).with_context(|| it.display().to_string()))
}

pub fn sample(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/samples").join(name)
}

/// The folders of all samples that have this `file`.
pub fn samples_with(file: &str) -> Result<Vec<PathBuf>> {
    let mut folders = fs::read_dir(sample(""))?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    folders.retain(|folder| folder.join(file).exists());
    ensure!(folders.len() >= 4, "only {folders:?} have {file}");
    Ok(folders)
}

pub fn old_flows(sample: &Path) -> Result<BTreeMap<String, Vec<OldFlow>>> {
    Ok(serde_json::from_slice(&fs::read(sample.join("flows.json"))?)?)
}

fn expect_answers(sample: &Path) -> Result<()> {
    let flows = old_flows(sample)?;
    let keel = spec(3, &[])?.keel;
    // From format 15 on, a log says so itself.
    let shards = (!["15", "16"].iter().any(|format| sample.ends_with(format))).then_some("--shards=8");
    let who = |question: &str, at: &str| {
        let words = ["who", question, "--at", at, "--json", "--archive"];
        json_of(&command(&keel).args(words).arg(sample.join("blocks")).args(shards).output()?)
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
