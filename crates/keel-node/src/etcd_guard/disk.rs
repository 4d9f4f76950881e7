//! What the guard does to a member's data directory, in which etcd keeps everything under `member`.

use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::process::Command;
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use super::member::Member;
use super::wal;

/// What the member had before it last joined. Keel never reads it; an operator may want to.
const PREVIOUS: &str = "previous";
const CONTENTS: &str = "member/snap/db";
const RESTORING: &str = "restoring";
pub(super) const LOG: &str = "member/wal";
/// Where etcd prepares its first log, before it renames that to [`LOG`]. So this is there only until the member has a log.
const UNBORN_LOG: &str = "member/wal.tmp";
/// The guard's note. It stays when the member has joined, so it counts only beside a log, born or unborn.
const GIVEN_UP: &str = "member/snap/given-up";
const TOOLS: &str = "a restored disk takes `etcdutl` on the guard's PATH, or with etcd 3.4 `etcdctl`";

/// Leaves the member with an empty disk. A restored or foreign log could pass for the start of the leader's, whose
/// entries would then be applied to the wrong contents.
pub(super) fn put_aside(data_dir: &Path) -> Result<()> {
    make_room(data_dir)?;
    let current = data_dir.join("member");
    if current.exists() {
        let moved = fs::rename(&current, data_dir.join(PREVIOUS));
        moved.with_context(|| format!("cannot move {} aside", current.display()))?;
    }
    Ok(())
}

/// The part of [`put_aside`] that may be done before it is known that nothing rests on this disk alone.
pub(super) fn make_room(data_dir: &Path) -> Result<()> {
    let previous = data_dir.join(PREVIOUS);
    if data_dir.join("member").exists() {
        remove(&previous).with_context(|| format!("cannot remove {}", previous.display()))?;
    }
    Ok(())
}

/// Empties the disk once it is known that nothing rests on it alone, and notes that, in case the member is killed before
/// it has a log again. What such a try left is worth nothing, and must not replace the disk that was put aside.
pub(super) fn give_up(data_dir: &Path, has_tried: bool) -> Result<()> {
    match has_tried {
        true => {
            clear_all_but_note(data_dir).with_context(|| format!("cannot empty {}", data_dir.display()))?
        }
        false => put_aside(data_dir)?,
    }
    let mut private = fs::DirBuilder::new();
    private.recursive(true).mode(0o700);
    let noted = [UNBORN_LOG, "member/snap"].iter().try_for_each(|it| private.create(data_dir.join(it)));
    let noted = noted.and_then(|()| fs::write(data_dir.join(GIVEN_UP), ""));
    noted.with_context(|| format!("cannot write to {}", data_dir.display()))
}

fn clear_all_but_note(data_dir: &Path) -> io::Result<()> {
    // First, since a guard that is killed between the two must not leave a disk that has lost its log.
    fs::create_dir_all(data_dir.join(UNBORN_LOG))?;
    remove(&data_dir.join(LOG))?;
    for file in fs::read_dir(data_dir.join("member/snap"))? {
        let path = file?.path();
        if path != data_dir.join(GIVEN_UP) {
            fs::remove_file(path)?;
        }
    }
    Ok(())
}

/// For a disk that has had no leader, and holds this [`snapshot`]: whether that is the guard's own doing.
pub(super) fn was_given_up(data_dir: &Path, snapshot: u64) -> bool {
    let has_begun_a_log = log(data_dir).is_ok_and(|log| log.etcd_id != 0);
    snapshot == 0
        && data_dir.join(GIVEN_UP).exists()
        && (has_begun_a_log || data_dir.join(UNBORN_LOG).exists())
}

pub(super) fn log(data_dir: &Path) -> Result<wal::Log> {
    wal::read(&data_dir.join(LOG)).with_context(|| format!("cannot read the log in {}", data_dir.display()))
}

/// For a disk that has had no leader: the revision of the snapshot that it was restored from, or 0 if it holds nothing.
pub(super) fn snapshot(data_dir: &Path) -> Result<u64> {
    let contents = data_dir.join(CONTENTS);
    if !contents.exists() {
        return Ok(0);
    }
    let status = snapshot_tool(|tool| tool.args(["status", "--write-out=json"]).arg(&contents))?;
    let revision = serde_json::from_slice::<Value>(&status).ok().and_then(|it| it["revision"].as_u64());
    let revision =
        revision.with_context(|| format!("cannot read the revision of {}; {TOOLS}", contents.display()))?;
    // An etcd with no keys is at revision 1 at most.
    Ok(if revision > 1 { revision } else { 0 })
}

/// If the disk was restored from a snapshot, restores it once more with this `token`, from which etcd derives its ids.
/// The operator's restore may have given it the old cluster id, and nodes would then take it for the old etcd.
pub(super) fn refound(member: &Member, token: &str) -> Result<()> {
    if snapshot(&member.data_dir)? == 0 {
        return put_aside(&member.data_dir);
    }
    let (data_dir, restoring) = (&member.data_dir, member.data_dir.join(RESTORING));
    remove(&restoring)?;
    snapshot_tool(|tool| {
        tool.args(["restore", "--skip-hash-check"]).arg(data_dir.join(CONTENTS));
        tool.arg("--data-dir").arg(&restoring).arg(format!("--initial-cluster-token={token}"));
        tool.args(member.identity())
    })?;
    put_aside(data_dir)?;
    fs::rename(restoring.join("member"), data_dir.join("member"))?;
    Ok(remove(&restoring)?)
}

/// Runs `etcdutl snapshot`, or with an older etcd `etcdctl snapshot`, and returns its output.
fn snapshot_tool(arguments: impl Fn(&mut Command) -> &mut Command) -> Result<Vec<u8>> {
    let run = |tool| arguments(Command::new(tool).env("ETCDCTL_API", "3").arg("snapshot")).output();
    let done = run("etcdutl").or_else(|_| run("etcdctl"));
    let done = done.context(TOOLS)?;
    let complaint = String::from_utf8_lossy(&done.stderr);
    ensure!(
        done.status.success(),
        "cannot use a disk that has contents and no log: {}; {TOOLS}",
        complaint.trim()
    );
    Ok(done.stdout)
}

fn remove(directory: &Path) -> io::Result<()> {
    match fs::remove_dir_all(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    pub struct Scratch(pub std::path::PathBuf);

    impl Scratch {
        pub fn new(name: &str) -> Self {
            Self(std::env::temp_dir().join(format!("keel-guard-{}-{name}", std::process::id())))
        }
    }

    impl Drop for Scratch {
        fn drop(&mut self) {
            let _ = remove(&self.0);
        }
    }

    fn passes_for_given_up(data_dir: &Path) -> bool {
        snapshot(data_dir).is_ok_and(|snapshot| was_given_up(data_dir, snapshot))
    }

    /// Has the member store something, as etcd does once it runs.
    fn run(data_dir: &Path, contents: &str) {
        for directory in ["member/wal.tmp", "member/snap"] {
            fs::create_dir_all(data_dir.join(directory)).unwrap();
        }
        fs::rename(data_dir.join("member/wal.tmp"), data_dir.join("member/wal")).unwrap();
        fs::write(data_dir.join(CONTENTS), contents).unwrap();
    }

    #[test]
    fn a_disk_that_loses_its_log_after_it_has_joined_was_not_given_up() {
        let Scratch(data_dir) = &Scratch::new("loses");
        give_up(data_dir, false).unwrap();
        assert!(passes_for_given_up(data_dir));
        run(data_dir, "the leader's");
        for lost in ["member/wal", "member/snap"] {
            remove(&data_dir.join(lost)).unwrap();
            assert!(!passes_for_given_up(data_dir), "without {lost}");
        }
    }

    #[test]
    fn a_disk_whose_member_is_killed_with_a_log_that_has_no_entry_yet_was_given_up() {
        let Scratch(data_dir) = &Scratch::new("begun");
        give_up(data_dir, false).unwrap();
        run(data_dir, "");
        let log = data_dir.join("member/wal/0-0.wal");
        fs::write(&log, wal::tests::begun()).unwrap();
        assert!(was_given_up(data_dir, 0));
        fs::write(&log, "").unwrap();
        assert!(!was_given_up(data_dir, 0), "etcd leaves no log empty");
    }

    #[test]
    fn a_disk_that_loses_only_its_log_and_its_contents_was_not_given_up() {
        let Scratch(data_dir) = &Scratch::new("both");
        give_up(data_dir, false).unwrap();
        run(data_dir, "the leader's");
        remove(&data_dir.join("member/wal")).unwrap();
        fs::remove_file(data_dir.join(CONTENTS)).unwrap();
        assert!(!passes_for_given_up(data_dir), "it passes for one that the guard gave up");
    }

    #[test]
    fn contents_that_no_tool_can_read_are_an_error_that_names_the_tool() {
        let Scratch(data_dir) = &Scratch::new("tool");
        run(data_dir, "no database");
        assert!(format!("{:#}", snapshot(data_dir).unwrap_err()).contains("`etcdutl`"));
    }

    #[test]
    fn a_second_try_at_joining_keeps_the_disk_that_was_put_aside() {
        let Scratch(data_dir) = &Scratch::new("second");
        run(data_dir, "its own");
        give_up(data_dir, false).unwrap();
        run(data_dir, "");
        give_up(data_dir, true).unwrap();
        assert_eq!(fs::read_to_string(data_dir.join("previous/snap/db")).unwrap(), "its own");
        assert!(passes_for_given_up(data_dir) && !data_dir.join("member/wal").exists());
    }
}
