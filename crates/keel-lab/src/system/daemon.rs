//! Programs that outlive the command that started them.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};
use std::sync::{Mutex, MutexGuard};
use std::thread;

use anyhow::{Context, Result};
use nix::sys::signal::Signal;

use super::process::{Process, signal_all};
use super::wait::Hopeless;
use super::{Namespace, command};

const LOG_TAIL_LINES: usize = 12;
/// After so many, a supervised daemon is taken to be beyond help.
const RESTARTS: usize = 10;
/// How a program exits that has given up by itself. A panic, in Go or in Rust, has another code.
const GAVE_UP: i32 = 1;

/// The daemons that this process will start again if they fail: their process files, and their present ids.
fn supervised() -> MutexGuard<'static, BTreeMap<PathBuf, u32>> {
    static SUPERVISED: Mutex<BTreeMap<PathBuf, u32>> = Mutex::new(BTreeMap::new());
    SUPERVISED.lock().expect("nothing panics under this lock")
}

/// Once this has returned, no daemon of the lab in `directory` is being started again, or will be.
pub(super) fn end_supervision(directory: &Path) {
    supervised().retain(|file, _| !file.starts_with(directory));
}

/// A daemon of a lab, running or not. Its log and its process id are files in the lab's directory.
#[derive(Clone, Debug)]
pub struct Daemon {
    name: String,
    log_file: PathBuf,
    process_file: PathBuf,
}

impl Daemon {
    pub(super) fn new(name: &str, log_file: PathBuf, process_file: PathBuf) -> Self {
        Self { name: name.into(), log_file, process_file }
    }

    /// Starts a program and its arguments in `namespace`, with no tie to our terminal or our output.
    pub fn start(&self, namespace: &Namespace, words: &[impl AsRef<OsStr>]) -> Result<()> {
        let mut child = self.spawn(namespace, words)?;
        thread::spawn(move || child.wait());
        Ok(())
    }

    /// The same, and for as long as this process lives, starts it again when it exits with an error, as a service manager
    /// would. One that is killed stays dead, and so does one that panics, since no test should outlive that.
    pub fn start_supervised(&self, namespace: &Namespace, words: &[String]) -> Result<()> {
        let mut child = self.spawn(namespace, words)?;
        supervised().insert(self.process_file.clone(), child.id());
        let (daemon, namespace, words) = (self.clone(), namespace.clone(), words.to_vec());
        thread::spawn(move || {
            for restarts in 0.. {
                let has_failed = child.wait().is_ok_and(|end| end.code() == Some(GAVE_UP));
                let mut supervised = supervised();
                if supervised.get(&daemon.process_file) != Some(&child.id()) {
                    return;
                }
                supervised.remove(&daemon.process_file);
                let next = (has_failed && restarts < RESTARTS).then(|| daemon.spawn(&namespace, &words));
                let Some(Ok(next)) = next else { return };
                supervised.insert(daemon.process_file.clone(), next.id());
                child = next;
            }
        });
        Ok(())
    }

    fn spawn(&self, namespace: &Namespace, words: &[impl AsRef<OsStr>]) -> Result<Child> {
        let log = File::options().create(true).append(true).open(&self.log_file)?;
        // `setsid` forks only if it leads a process group. Here it does not, so the id stays the daemon's.
        let mut setsid = command("setsid");
        setsid.args(words).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let child = namespace.enter(|| Ok(setsid.spawn()?))?;
        let process = Process::find(child.id()).with_context(|| format!("{} is not in /proc", self.name))?;
        fs::write(&self.process_file, serde_json::to_string(&process)?)?;
        Ok(child)
    }

    /// Its process id, if it is running or paused.
    pub fn pid(&self) -> Option<u32> {
        self.process().map(|process| process.pid)
    }

    /// Whether it is alive and not paused.
    pub fn is_running(&self) -> bool {
        self.process().is_some_and(|process| !process.is_stopped())
    }

    /// Fails, with the end of its log, if it has exited for good.
    pub fn check_alive(&self) -> Result<(), Hopeless> {
        let is_supervised = supervised().contains_key(&self.process_file);
        match is_supervised || self.process().is_some() {
            true => Ok(()),
            false => Err(Hopeless(format!("{} has exited\n{}", self.name, self.log_tail()))),
        }
    }

    /// All that it has logged, over all its runs.
    pub fn log(&self) -> String {
        fs::read_to_string(&self.log_file).unwrap_or_default()
    }

    /// The last lines of its log, under a heading.
    pub fn log_tail(&self) -> String {
        let log = self.log();
        let lines: Vec<_> = log.lines().collect();
        let tail = &lines[lines.len().saturating_sub(LOG_TAIL_LINES)..];
        format!("The log of {} ends:\n    {}", self.name, tail.join("\n    "))
    }

    /// Asks it to end, and returns at once.
    pub(crate) fn terminate(&self) -> Result<()> {
        let pid = self.pid().with_context(|| format!("{} is not running", self.name))?;
        Ok(nix::sys::signal::kill(nix::unistd::Pid::from_raw(pid as i32), Signal::SIGTERM)?)
    }

    /// Signals those of `daemons` that are alive, and returns once the signal is in force.
    pub fn signal_all(daemons: &[Self], signal: Signal) -> Result<()> {
        if signal == Signal::SIGKILL {
            supervised().retain(|file, _| daemons.iter().all(|daemon| daemon.process_file != *file));
        }
        signal_all(&daemons.iter().filter_map(Self::process).collect::<Vec<_>>(), signal)
    }

    fn process(&self) -> Option<Process> {
        let process: Process = serde_json::from_slice(&fs::read(&self.process_file).ok()?).ok()?;
        process.is_alive().then_some(process)
    }
}
