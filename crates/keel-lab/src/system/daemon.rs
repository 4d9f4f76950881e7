//! Programs that outlive the command that started them.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Stdio};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, killpg};
use nix::unistd::{Pid, gettid};

use super::process::{Process, signal_all};
use super::wait::Hopeless;
use super::{Namespace, Site, command, cpus, run};

const LOG_TAIL_LINES: usize = 12;
/// Runs a program, and again each time that it gives up, up to a limit. It outlives the command that started it, as the
/// program does. `$0` is the process file, which each run writes as a [`Process`] before it becomes the program.
const SUPERVISOR: &str = r#"
for run in $(seq 11); do
    sh -c 'echo "{\"pid\":$$,\"start_ticks\":$(cut -d " " -f 22 /proc/$$/stat)}" >"$0.new" && mv "$0.new" "$0" && exec "$@"' "$0" "$@"
    # A panic, in Go or in Rust, has a higher code than 1, and so has a signal. A member of etcd that has been removed ends
    # with 0, or panics if it is asked for its status in its last second.
    case $? in
        0 | 1) ;;
        2) grep -a '^panic: ' "${0%.process}.log" | tail -n 1 | grep -q 'failed to find local ID' || exit ;;
        *) exit ;;
    esac
done"#;

/// A daemon of a lab, running or not. Its log and its process id are files in the lab's directory.
#[derive(Clone, Debug)]
pub struct Daemon {
    site: Site,
    name: String,
    log_file: PathBuf,
    process_file: PathBuf,
    cpus: Vec<usize>,
}

impl Daemon {
    pub(super) fn new(site: &Site, name: &str) -> Self {
        let [log_file, process_file] = ["log", "process"].map(|kind| site.path(&format!("{name}.{kind}")));
        Self { site: site.clone(), name: name.into(), log_file, process_file, cpus: Vec::new() }
    }

    /// It will be started on these CPUs. With none, it inherits those of its starter.
    pub(crate) fn on_cpus(self, cpus: &[usize]) -> Self {
        Self { cpus: cpus.to_vec(), ..self }
    }

    /// Starts a program and its arguments in `namespace`, with no tie to our terminal or our output.
    pub fn start(&self, namespace: &Namespace, words: &[impl AsRef<OsStr>]) -> Result<()> {
        let mut child = self.spawn(namespace, words)?;
        thread::spawn(move || child.wait());
        Ok(())
    }

    /// The same, and all its threads run ahead of ordinary ones. Without the privilege it is merely less punctual.
    pub fn start_hurried(&self, namespace: &Namespace, words: &[impl AsRef<OsStr> + Sync]) -> Result<()> {
        // It inherits that from this new thread, as it would not after `keel_io::hurry`.
        namespace.enter(|| {
            _ = run(command("chrt").args(["--fifo", "--pid", "10", &gettid().to_string()]));
            self.start(namespace, words)
        })
    }

    /// Starts a program, and starts it again when it exits, as a service manager would. One that is killed stays
    /// dead, and so does one that panics, since no test should outlive that.
    pub fn start_supervised(&self, namespace: &Namespace, words: &[String]) -> Result<()> {
        _ = fs::remove_file(&self.process_file);
        let shell = ["sh", "-c", SUPERVISOR, &self.process_file.display().to_string()].map(str::to_owned);
        let supervisor = self.supervisor();
        supervisor.start(namespace, &[&shell, words].concat())?;
        while !self.process_file.exists() {
            ensure!(supervisor.pid().is_some() || self.process_file.exists(), "{}", self.log_tail());
            thread::sleep(Duration::from_millis(1));
        }
        Ok(())
    }

    fn supervisor(&self) -> Self {
        Self { process_file: self.process_file.with_extension("supervisor"), ..self.clone() }
    }

    fn spawn(&self, namespace: &Namespace, words: &[impl AsRef<OsStr>]) -> Result<Child> {
        let log = File::options().create(true).append(true).open(&self.log_file)?;
        // `setsid` forks only if it leads a process group. Here it does not, so the id stays the daemon's.
        let mut setsid = command("setsid");
        setsid.args(words).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let child = namespace.enter(|| {
            if !self.cpus.is_empty() {
                cpus::confine_to(&self.cpus)?;
            }
            Ok(setsid.spawn()?)
        })?;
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
        match self.supervisor().process().is_some() || self.process().is_some() {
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
        self.site.admit_fault()?;
        let pid = self.pid().with_context(|| format!("{} is not running", self.name))?;
        Ok(nix::sys::signal::kill(Pid::from_raw(pid as i32), Signal::SIGTERM)?)
    }

    /// Signals those of `daemons` that are alive, and returns once the signal is in force.
    pub fn signal_all(daemons: &[Self], signal: Signal) -> Result<()> {
        daemons.iter().try_for_each(|daemon| daemon.site.admit_fault())?;
        if signal == Signal::SIGKILL {
            // A supervisor leads a process group, which has a run that is just starting too.
            for supervisor in daemons.iter().filter_map(|daemon| daemon.supervisor().pid()) {
                _ = killpg(Pid::from_raw(supervisor.cast_signed()), signal);
            }
        }
        signal_all(&daemons.iter().filter_map(Self::process).collect::<Vec<_>>(), signal)
    }

    fn process(&self) -> Option<Process> {
        let process: Process = serde_json::from_slice(&fs::read(&self.process_file).ok()?).ok()?;
        process.is_alive().then_some(process)
    }
}
