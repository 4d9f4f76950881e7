//! A lab's name, and all that it holds on the machine under that name.

use std::env;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use nix::errno::Errno;
use nix::mount::{MntFlags, MsFlags, mount, umount2};
use nix::sys::signal::Signal;
use nix::unistd::geteuid;

use super::process::signal_all;
use super::{Daemon, Namespace, require_tools, wait};

const ROOT: &str = "/run/keel-lab";
/// Lists the namespaces made for the lab, so that removing it touches nobody else's.
const ROLES_FILE: &str = "namespaces";
const CALM_FILE: &str = "calm";
/// Names a folder, in which each lab leaves its logs and configurations when it is removed.
const KEEP_LOGS_IN: &str = "KEEL_LAB_LOGS";
/// Keeps the path of BIRD's control socket within the 108 bytes that a socket address has.
const NAME_MAX: usize = 48;

/// A lab's directory, namespaces and daemons.
#[derive(Clone, Debug)]
pub struct Site {
    name: String,
    directory: PathBuf,
}

impl Site {
    /// The site of this name, whether or not it exists.
    pub fn named(name: &str) -> Result<Self> {
        let is_allowed = |letter: char| letter.is_ascii_alphanumeric() || "-_".contains(letter);
        ensure!(
            (1..=NAME_MAX).contains(&name.len()) && name.chars().all(is_allowed) && !name.starts_with('-'),
            "--name {name:?} cannot name a lab; use up to {NAME_MAX} letters, digits, - and _"
        );
        ensure!(geteuid().is_root(), "the lab needs root for its network namespaces; run this with sudo");
        Ok(Self { name: name.into(), directory: Path::new(ROOT).join(name) })
    }

    /// Takes the name, which must be free. Dropping the result removes everything made since.
    pub fn claim(&self) -> Result<Teardown> {
        require_tools(&["ip", "setsid"])?;
        let Self { name, directory } = self;
        fs::create_dir_all(ROOT).with_context(|| format!("cannot create {ROOT}"))?;
        match fs::create_dir(directory) {
            Ok(()) => {}
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                bail!(
                    "lab {name} already exists; choose another --name, or run `keel-lab down --name {name}`"
                )
            }
            Err(error) => bail!("cannot create {}: {error}", directory.display()),
        }
        let teardown = Teardown(Some(self.clone()));
        // etcd reserves 370 MB for each lab, more than a small machine's /run has to spare. And where /run is
        // a disk, one slow sync would outlast etcd's election timeout.
        mount(Some("keel-lab"), directory, Some("tmpfs"), MsFlags::empty(), Some("mode=755"))
            .with_context(|| format!("cannot mount a tmpfs on {}", directory.display()))?;
        Ok(teardown)
    }

    /// The lab's name.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// The lab's directory.
    pub fn directory(&self) -> &Path {
        &self.directory
    }

    /// A file in the lab's directory.
    pub fn path(&self, file: &str) -> PathBuf {
        self.directory.join(file)
    }

    /// The namespace that plays `role`.
    pub fn namespace(&self, role: &str) -> Namespace {
        Namespace::new(format!("{}-{role}", self.name))
    }

    /// Makes the namespace for `role`, with nothing but a loopback interface.
    pub fn add_namespace(&self, role: &str) -> Result<Namespace> {
        wait::check_interrupt()?;
        let namespace = self.namespace(role);
        ensure!(
            !namespace.exists(),
            "namespace {0} already exists; choose another --name, or run `ip netns delete {0}`",
            namespace.name()
        );
        writeln!(File::options().create(true).append(true).open(self.path(ROLES_FILE))?, "{role}")?;
        namespace.create()?;
        Ok(namespace)
    }

    /// The daemon of this name.
    pub fn daemon(&self, name: &str) -> Daemon {
        Daemon::new(self, name)
    }

    /// From now on no link can be changed, and no daemon signalled.
    pub(crate) fn forbid_faults(&self) -> Result<()> {
        Ok(fs::write(self.path(CALM_FILE), "")?)
    }

    /// Whether it refuses faults.
    pub fn is_calm(&self) -> bool {
        self.path(CALM_FILE).exists()
    }

    pub(crate) fn admit_fault(&self) -> Result<()> {
        ensure!(
            !self.is_calm(),
            "lab {} is calm, so it takes no fault: its timers are seconds long",
            self.name
        );
        Ok(())
    }

    /// Ends every process in the lab's namespaces, then deletes them and the directory. A lab that is half
    /// built, or already gone, is no error.
    pub fn remove(&self) -> Result<()> {
        if !self.directory.exists() {
            return Ok(());
        }
        let roles = fs::read_to_string(self.path(ROLES_FILE)).unwrap_or_default();
        let namespaces: Vec<_> =
            roles.lines().map(|role| self.namespace(role)).filter(Namespace::exists).collect();
        // A process may fork between being listed and being killed, so look again until none is left.
        loop {
            let processes = namespaces.iter().map(Namespace::processes).collect::<Result<Vec<_>>>()?.concat();
            if processes.is_empty() {
                break;
            }
            signal_all(&processes, Signal::SIGKILL)?;
        }
        if let Some(folder) = env::var_os(KEEP_LOGS_IN)
            && let Err(error) = self.copy_logs(&Path::new(&folder).join(&self.name))
        {
            eprintln!("cannot keep the logs of lab {} in {}: {error}", self.name, folder.display());
        }
        namespaces.iter().try_for_each(Namespace::delete)?;
        match umount2(&self.directory, MntFlags::MNT_DETACH) {
            // EINVAL: it was never mounted.
            Ok(()) | Err(Errno::EINVAL) => {}
            Err(error) => bail!("cannot unmount {}: {error}", self.directory.display()),
        }
        fs::remove_dir_all(&self.directory)
            .with_context(|| format!("cannot remove {}", self.directory.display()))
    }

    fn copy_logs(&self, folder: &Path) -> io::Result<()> {
        fs::create_dir_all(folder)?;
        for file in fs::read_dir(&self.directory)?.flatten() {
            if file.path().extension().is_some_and(|kind| kind == "log" || kind == "toml") {
                fs::copy(file.path(), folder.join(file.file_name()))?;
            }
        }
        Ok(())
    }
}

/// Removes a site when dropped.
#[derive(Debug)]
#[must_use = "dropping this removes the lab"]
pub struct Teardown(Option<Site>);

impl Teardown {
    /// Leaves the site in place.
    pub fn cancel(mut self) {
        self.0 = None;
    }
}

impl Drop for Teardown {
    fn drop(&mut self) {
        if let Some(site) = &self.0
            && let Err(error) = site.remove()
        {
            eprintln!("cannot clean up: {error:#}; try `keel-lab down --name {}`", site.name);
        }
    }
}
