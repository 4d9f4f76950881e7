//! Keeps a file that hangs, as on a dying disk, from holding up anything but itself.
//!
//! A read cannot be called off. So it runs on a thread of its own, which is left behind if it makes no progress, and
//! the file is not tried again until that thread has returned.

use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError, SyncSender};
use std::sync::{Arc, Mutex, OnceLock, Weak};
use std::thread;
use std::time::Duration;

use super::directory::hour_of_folder;

/// Without any progress. Another node waits no longer for its events to be stored.
const PATIENCE: Duration = Duration::from_secs(3);
/// With so many threads left behind on one [`Device`], all of that counts as hung.
const MOST_THREADS: usize = 256;

/// The files that hang, each for as long as its thread lives.
#[derive(Clone, Default)]
pub(super) struct Hung(Arc<Mutex<Vec<Weak<Task>>>>);

struct Task {
    path: PathBuf,
    /// Unset while the node's own disk has yet to say.
    device: OnceLock<Device>,
}

#[derive(Clone, Copy, PartialEq)]
enum Device {
    OwnDisk,
    /// Wherever the hours are that have been left as symbolic links. That may hang while the node's own disk works.
    Archive,
}

impl Device {
    /// It asks only the node's own disk.
    fn of(path: &Path) -> Self {
        let is_hour = |it: &&Path| it.file_name().and_then(|it| hour_of_folder(it.to_str()?)).is_some();
        match path.ancestors().take(2).find(is_hour).is_some_and(Path::is_symlink) {
            true => Self::Archive,
            false => Self::OwnDisk,
        }
    }
}

/// Tells the thread that waits that the work goes on.
#[derive(Clone)]
pub(super) struct Progress(SyncSender<()>);

impl Hung {
    /// Runs `work` on `path`, unless that hangs.
    pub fn guard<T: Send + 'static>(
        &self,
        path: &Path,
        work: impl FnOnce(&Path, Progress) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let hangs = || io::Error::new(ErrorKind::TimedOut, "the disk does not answer");
        let stuck = self.stuck();
        let has_hung = |device| {
            let is_on_it = |it: &&Arc<Task>| it.device.get().copied().unwrap_or(Device::OwnDisk) == device;
            stuck.iter().filter(is_on_it).count() >= MOST_THREADS
        };
        if has_hung(Device::OwnDisk) || stuck.iter().any(|it| it.path == path) {
            return Err(hangs());
        }
        let (archive_has_hung, (progress, progressed)) = (has_hung(Device::Archive), mpsc::sync_channel(1));
        drop(stuck);
        let task = Arc::new(Task { path: path.to_owned(), device: OnceLock::new() });
        let while_it_runs = Arc::downgrade(&task);
        let thread = thread::Builder::new().name("log-file".to_owned()).spawn(move || {
            let progress = progress;
            match task.device.get_or_init(|| Device::of(&task.path)) {
                Device::Archive if archive_has_hung => Err(hangs()),
                _ => work(&task.path, Progress(progress.clone())),
            }
        })?;
        loop {
            match progressed.recv_timeout(PATIENCE) {
                Ok(()) => {}
                Err(RecvTimeoutError::Disconnected) => {
                    return thread.join().expect("a panic ends the process");
                }
                Err(RecvTimeoutError::Timeout) => {
                    self.0.lock().expect("a panic ends the process").push(while_it_runs);
                    return Err(hangs());
                }
            }
        }
    }

    fn stuck(&self) -> Vec<Arc<Task>> {
        let mut hung = self.0.lock().expect("a panic ends the process");
        hung.retain(|it| it.strong_count() > 0);
        hung.iter().filter_map(Weak::upgrade).collect()
    }
}

impl Progress {
    pub fn note(&self) {
        _ = self.0.try_send(());
    }

    /// Each read that returns is progress.
    pub fn of(self, file: impl Read) -> impl Read {
        Watched(file, self)
    }
}

struct Watched<R>(R, Progress);

impl<R: Read> Read for Watched<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Self(file, progress) = self;
        file.read(buffer).inspect(|_| progress.note())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::RwLock;

    use super::*;
    use crate::block_log::fixtures::Scratch;

    #[test]
    fn an_archive_that_hangs_does_not_take_the_nodes_own_disk_with_it() {
        let (root, hung, server) = (Scratch::new(), Hung::default(), Arc::new(RwLock::new(())));
        let [archived, own] = ["2020-01-01T00", "2020-01-01T01"].map(|hour| root.path().join(hour));
        std::fs::create_dir_all(&own).unwrap();
        std::os::unix::fs::symlink(&own, &archived).unwrap();
        let _outage = server.write().unwrap();
        thread::scope(|scope| {
            for file in 0..MOST_THREADS {
                let (hung, path, server) = (&hung, archived.join(file.to_string()), server.clone());
                scope.spawn(move || hung.guard(&path, move |_, _| Ok(server.read().is_ok())).unwrap_err());
            }
        });
        let answers = [archived, own].map(|hour| hung.guard(&hour.join("another"), |_, _| Ok(())).is_ok());
        assert_eq!(answers, [false, true]);
    }
}
