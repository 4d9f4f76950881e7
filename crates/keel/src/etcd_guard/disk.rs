//! What the guard does to a member's data directory, in which etcd keeps everything under `member`.

use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::process::Command;
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use super::member::Member;

/// What the member had before it last joined. Keel never reads it; an operator may want to.
const PREVIOUS: &str = "previous";
const CONTENTS: &str = "member/snap/db";
const RESTORING: &str = "restoring";
/// Inside `member`, so that it goes with whatever wipes or replaces that.
const GIVEN_UP: &str = "member/given-up";

/// Leaves the member with an empty disk. A restored or foreign log could pass for the start of the leader's, whose
/// entries would then be applied to the wrong contents.
pub(super) fn put_aside(data_dir: &Path) -> Result<()> {
    let (current, previous) = (data_dir.join("member"), data_dir.join(PREVIOUS));
    if current.exists() {
        let moved = remove(&previous).and_then(|()| fs::rename(&current, &previous));
        moved.with_context(|| format!("cannot move {} aside", current.display()))?;
    }
    Ok(())
}

/// Empties the disk once it is known that nothing rests on it alone, and notes that, in case the member is killed before
/// it has a log again.
pub(super) fn give_up(data_dir: &Path) -> Result<()> {
    put_aside(data_dir)?;
    let mut private = fs::DirBuilder::new();
    let noted = private.recursive(true).mode(0o700).create(data_dir.join("member"));
    let noted = noted.and_then(|()| fs::write(data_dir.join(GIVEN_UP), ""));
    noted.with_context(|| format!("cannot write to {}", data_dir.display()))
}

/// For a disk that has had no leader: whether that is the guard's own doing.
pub(super) fn was_given_up(data_dir: &Path) -> bool {
    data_dir.join(GIVEN_UP).exists()
}

/// For a disk that has had no leader: the revision of the snapshot that it was restored from, or 0 if it holds nothing.
pub(super) fn snapshot(data_dir: &Path) -> u64 {
    let contents = data_dir.join(CONTENTS);
    if !contents.exists() {
        return 0;
    }
    let status = snapshot_tool(|tool| tool.args(["status", "--write-out=json"]).arg(&contents));
    let revision =
        status.ok().and_then(|json| serde_json::from_slice::<Value>(&json).ok()?["revision"].as_u64());
    // One that cannot be read is like no other, and an etcd with no keys is at revision 1 at most.
    revision.map_or_else(rand::random, |revision| if revision > 1 { revision } else { 0 })
}

/// If the disk was restored from a snapshot, restores it once more with this `token`, from which etcd derives its ids.
/// The operator's restore may have given it the old cluster id, and nodes would then take it for the old etcd.
pub(super) fn refound(member: &Member, token: &str) -> Result<()> {
    if snapshot(&member.data_dir) == 0 {
        return put_aside(&member.data_dir);
    }
    let restoring = member.data_dir.join(RESTORING);
    remove(&restoring)?;
    snapshot_tool(|tool| {
        tool.args(["restore", "--skip-hash-check"]).arg(member.data_dir.join(CONTENTS));
        tool.arg("--data-dir").arg(&restoring).arg(format!("--initial-cluster-token={token}"));
        tool.args(member.identity())
    })?;
    put_aside(&member.data_dir)?;
    fs::rename(restoring.join("member"), member.data_dir.join("member"))?;
    Ok(remove(&restoring)?)
}

/// Runs `etcdutl snapshot`, or with an older etcd `etcdctl snapshot`, and returns its output.
fn snapshot_tool(arguments: impl Fn(&mut Command) -> &mut Command) -> Result<Vec<u8>> {
    let run = |tool| arguments(Command::new(tool).env("ETCDCTL_API", "3").arg("snapshot")).output();
    let done = run("etcdutl").or_else(|_| run("etcdctl"));
    let done = done.context("a restored disk takes etcdctl or etcdutl; install one")?;
    ensure!(done.status.success(), "cannot use the restored disk: {}", String::from_utf8_lossy(&done.stderr));
    Ok(done.stdout)
}

fn remove(directory: &Path) -> io::Result<()> {
    match fs::remove_dir_all(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
