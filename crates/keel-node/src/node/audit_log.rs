//! A node's audit log: one line of JSON for each command. The node never shortens it, and opens it anew for each line, so it can be rotated.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, BufRead, BufReader, ErrorKind, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, fchown};
use std::path::Path;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::Duration;

use anyhow::Result;
use jiff::Timestamp;
use nix::libc::O_NOFOLLOW;
use nix::unistd::geteuid;
use tokio::sync::oneshot;
use tokio::time::timeout;
use tracing::{info, warn};

use crate::admin::{AuditEntry, Caller, Invocation};
use crate::config::Node;
use crate::process::spawn;

const QUEUE: usize = 256;
/// Less than a command waits. The work is still done, if the disk ever answers.
const PATIENCE: Duration = Duration::from_millis(1500);

/// Read-only keys add nothing to a file of this size. Its disk also has what the node needs to start.
const MOST_FOR_READERS: u64 = 1 << 30;

type Work = Box<dyn FnOnce(&Path) + Send>;

/// The way to its thread. A disk may hang, and must not take the main thread with it.
#[derive(Clone)]
pub(crate) struct AuditLog(SyncSender<Work>);

impl AuditLog {
    pub fn start(node: &Node) -> Result<Self> {
        let path = node.last_run_file.with_file_name(format!("audit-{}.jsonl", node.name));
        let (queue, queued) = sync_channel::<Work>(QUEUE);
        spawn("audit-log", move || queued.into_iter().for_each(|work| work(&path)))?;
        Ok(Self(queue))
    }

    /// Returns whether it is on the disk. The node's own log has it in any case.
    pub async fn record(&self, caller: &Caller, invocation: Invocation) -> bool {
        let (from, reader) = (caller.address, caller.reader.as_ref().map(ToString::to_string));
        let invocation = invocation.shortened();
        info!(%from, reader, user = invocation.user, command = invocation.command, "a command is run");
        let entry = AuditEntry { time: Timestamp::now(), from, reader, invocation };
        self.with_file(move |path| append(path, &entry)).await.inspect_err(|why| warn!("{why}")).is_ok()
    }

    pub async fn newest(&self, most: usize) -> Result<Vec<AuditEntry>, String> {
        self.with_file(move |path| read(path, most)).await
    }

    async fn with_file<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T, String> {
        let (answer, answered) = oneshot::channel();
        let _ = self.0.try_send(Box::new(move |path| {
            let _ =
                answer.send(work(path).map_err(|error| format!("cannot use {}: {error}", path.display())));
        }));
        let answer = timeout(PATIENCE, answered).await.ok().and_then(Result::ok);
        answer.unwrap_or_else(|| Err("the disk with the audit log does not answer".to_owned()))
    }
}

fn append(path: &Path, entry: &AuditEntry) -> io::Result<()> {
    // The node's user could have root's command write through a link.
    let is_own =
        path.parent().and_then(|it| it.metadata().ok()).is_none_or(|it| it.uid() == geteuid().as_raw());
    let (mut options, links) = (File::options(), if geteuid().is_root() && !is_own { O_NOFOLLOW } else { 0 });
    let mut file = options.create(true).read(true).append(true).mode(0o640).custom_flags(links).open(path)?;
    // A command that root runs while no node does must leave the file the node's.
    if let Some(Ok(folder)) =
        path.parent().filter(|_| file.metadata().is_ok_and(|it| it.len() == 0)).map(Path::metadata)
    {
        _ = fchown(&file, Some(folder.uid()), Some(folder.gid()));
    }
    let mut last = *b"\n";
    let len = file.metadata()?.len();
    if entry.reader.is_some() && len >= MOST_FOR_READERS {
        return Err(io::Error::other("it takes no more from read-only keys until it is rotated"));
    }
    if let Some(at) = len.checked_sub(1) {
        file.read_exact_at(&mut last, at)?;
    }
    // A line that a crash has cut short must not spoil this one.
    let before = if last == *b"\n" { "" } else { "\n" };
    file.write_all(format!("{before}{}\n", serde_json::to_string(entry)?).as_bytes())?;
    file.sync_all()
}

fn read(path: &Path, most: usize) -> io::Result<Vec<AuditEntry>> {
    let file = match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        file => file?,
    };
    let mut lines = VecDeque::new();
    for line in BufReader::new(file).split(b'\n') {
        lines.push_back(line?);
        lines.drain(..lines.len().saturating_sub(most));
    }
    Ok(lines.iter().filter_map(|line| serde_json::from_slice(line).ok()).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_only_key_cannot_fill_the_disk() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let by = |reader: Option<&str>| AuditEntry {
            time: Timestamp::UNIX_EPOCH,
            from: [192, 0, 2, 1].into(),
            reader: reader.map(str::to_owned),
            invocation: Invocation { id: 1, user: String::new(), command: "who".to_owned() },
        };
        file.as_file().set_len(MOST_FOR_READERS - 1).unwrap();
        let is_stored = [Some("eve"), Some("eve"), None].map(|it| append(file.path(), &by(it)).is_ok());
        assert_eq!(is_stored, [true, false, true]);
    }

    #[test]
    fn a_line_that_was_cut_short_costs_no_other() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("audit");
        let [one, two] = [1, 2].map(|id| AuditEntry {
            time: Timestamp::UNIX_EPOCH,
            from: [192, 0, 2, 1].into(),
            reader: None,
            invocation: Invocation { id, user: "a\nb".to_owned(), command: "who".to_owned() },
        });
        assert_eq!(read(&path, 9).unwrap(), []);
        append(&path, &one).unwrap();
        File::options().append(true).open(&path).unwrap().write_all(b"{\"time\xff").unwrap();
        append(&path, &two).unwrap();
        assert_eq!(read(&path, 9).unwrap(), [one, two.clone()]);
        assert_eq!(read(&path, 1).unwrap(), [two]);
    }
}
