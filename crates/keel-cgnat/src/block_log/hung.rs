//! Keeps a file that hangs, as on a dying disk, from holding up anything but itself.
//!
//! A read cannot be called off. So it runs on a thread of its own, which is left behind if it makes no progress, and
//! the file is not tried again until that thread has returned.

use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError, SyncSender};
use std::sync::{Arc, Mutex, Weak};
use std::thread;
use std::time::Duration;

/// Without any progress. Another node waits no longer for its events to be stored.
const PATIENCE: Duration = Duration::from_secs(3);
/// With so many threads left behind, the whole disk counts as hung.
const MOST_THREADS: usize = 256;

/// The files that hang, each for as long as its thread lives.
#[derive(Clone, Default)]
pub(super) struct Hung(Arc<Mutex<Vec<Weak<PathBuf>>>>);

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
        if self.has(path) {
            return Err(hangs());
        }
        let (path, (progress, progressed)) = (Arc::new(path.to_owned()), mpsc::sync_channel(1));
        let while_it_runs = Arc::downgrade(&path);
        let thread = thread::Builder::new().name("log-file".to_owned()).spawn(move || {
            let progress = progress;
            work(&path, Progress(progress.clone()))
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

    fn has(&self, path: &Path) -> bool {
        let mut hung = self.0.lock().expect("a panic ends the process");
        hung.retain(|it| it.strong_count() > 0);
        hung.len() >= MOST_THREADS || hung.iter().filter_map(Weak::upgrade).any(|it| *it == path)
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
