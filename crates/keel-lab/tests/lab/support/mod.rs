//! What the tests share.

pub mod bench;
pub mod collector;
pub mod etcd_tap;
pub mod intruder;
mod kind;
pub mod machine;
pub mod nftables;
pub mod packets;
pub mod programs;
pub mod prometheus;
pub mod promises;
pub mod sockets;
mod steady;
pub mod throttle;
pub mod tshark;
mod turn;
mod variation;

use std::net::{Ipv4Addr, SocketAddrV4};
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;
use std::{fs, process};

use anyhow::{Context, Result, ensure};
use keel_lab::addresses::Side;
use keel_lab::cluster::{Setting, node_name};
use keel_lab::system::wait;
use keel_lab::{Lab, Spec};
use nix::unistd::Pid;

pub use self::kind::Kind;
pub use self::steady::{Calm, SteadyLab, steadily};
pub use self::turn::Turn;
pub use self::variation::FIXED_TIMERS;

/// What a command has printed. If that is no JSON, the error says how it ended.
pub fn json_of(output: &process::Output) -> Result<serde_json::Value> {
    serde_json::from_slice(&output.stdout).with_context(|| {
        format!("no JSON after {}: {}", output.status, String::from_utf8_lossy(&output.stderr))
    })
}

/// The other programs lie beside it. `make test` names the release build's, whichever profile the tests have.
pub const KEEL_LAB: &str = match option_env!("KEEL_LAB") {
    Some(path) => path,
    None => env!("CARGO_BIN_EXE_keel-lab"),
};
/// The default table would take gigabytes for each lab.
pub const SMALL_TABLE: &str = "flows.max=200000";
/// For a test that takes away two holders of a shard, or drains one of three nodes.
pub const TWO_COPIES: &str = "cluster.copies=2";
/// How long to go on listening for a packet that must not come. It is well over `cluster.hold_ms`.
pub const QUIET: Duration = Duration::from_millis(600);

pub fn subscriber(host: u8, port: u16) -> SocketAddrV4 {
    SocketAddrV4::new(Ipv4Addr::new(100, 64, 0, host), port)
}

pub fn server(host: u8, port: u16) -> SocketAddrV4 {
    SocketAddrV4::new(Ipv4Addr::new(198, 19, 0, host), port)
}

/// A name that no other lab on this machine has. A test that was killed leaves its lab, and its process id comes round again.
pub fn unique_name() -> String {
    static NEXT: AtomicUsize = AtomicUsize::new(0);
    format!("test{}x{}x{:04x}", process::id(), NEXT.fetch_add(1, Ordering::Relaxed), rand::random::<u16>())
}

/// The namespaces, files and command lines that have a lab's name in them.
pub fn traces_of(name: &str) -> Vec<String> {
    let entries = |directory| fs::read_dir(directory).into_iter().flatten().flatten();
    let files =
        entries("/run/netns").chain(entries("/run/keel-lab")).map(|file| file.path().display().to_string());
    // Every daemon has the lab's directory on its command line.
    let processes =
        entries("/proc").filter_map(|process| fs::read_to_string(process.path().join("cmdline")).ok());
    files.chain(processes).filter(|text| text.contains(name)).collect()
}

pub fn expect_nothing_left(name: &str) -> Result<()> {
    let left = traces_of(name);
    ensure!(left.is_empty(), "left behind: {left:?}");
    Ok(())
}

/// A lab for one test. If the test fails, its output ends with the nodes' logs.
///
/// Workers, copies and timers [vary](variation) from test to test, except for those that the test sets itself.
pub struct TestLab {
    lab: Lab,
    _turn: Turn,
}

impl TestLab {
    pub fn up(nodes: usize, settings: &[&str]) -> Result<Self> {
        Self::of(&spec(nodes, settings)?)
    }

    /// For a test that has no fault and tests no timing. No stall of the machine can cause a failover, and it refuses faults.
    pub fn calm(nodes: usize, settings: &[&str]) -> Result<Self> {
        Self::of(&Spec { calm: true, ..spec(nodes, settings)? })
    }

    pub fn of(spec: &Spec) -> Result<Self> {
        Self::exactly(&variation::vary(spec)?)
    }

    /// With nothing varied, for a test that is about Keel's defaults or is measured against them.
    pub fn exactly(spec: &Spec) -> Result<Self> {
        let turn = Turn::take_for(if spec.calm { Kind::Calm } else { Kind::Strict })?;
        let spec = Spec { server_cpus: kind::set_cpus_aside()?, ..spec.clone() };
        // scripts/run-apart reads this, and the line at the end.
        println!("A lab starts.");
        Ok(Self { lab: Lab::up(&unique_name(), &spec)?, _turn: turn })
    }

    /// The node that owns the flow from this subscriber's address and port.
    pub fn owner_of(&self, inside: SocketAddrV4) -> Result<usize> {
        let flows = self.cluster().flows(&["--subscriber", &inside.ip().to_string()])?;
        let flow = flows.iter().find(|flow| flow.inside == inside).context("the flow is not listed")?;
        self.node_named(&flow.node)
    }

    pub fn node_named(&self, name: &str) -> Result<usize> {
        (0..self.cluster().nodes())
            .find(|&node| node_name(node) == name)
            .with_context(|| format!("there is no node {name}"))
    }

    /// Writes a node's configuration, with these changes, to another `file` of the lab.
    pub fn changed_config(&self, node: usize, settings: &[&str], file: &str) -> Result<PathBuf> {
        let mut config = fs::read_to_string(self.cluster().config_file(node))?.parse()?;
        settings.iter().try_for_each(|setting| setting.parse::<Setting>()?.apply(&mut config))?;
        let file = self.cluster().site().path(file);
        fs::write(&file, config.to_string())?;
        Ok(file)
    }

    /// Gives each node's file the policy in force, as an operator does after `keel apply`.
    pub fn refresh_files(&self) -> Result<()> {
        (0..self.cluster().nodes()).map(|node| self.cluster().config_file(node)).try_for_each(|file| {
            let shown = self.keel(&["policy", "show", "--config", &file.to_string_lossy()])?;
            Ok(fs::write(file, shown)?)
        })
    }

    /// Kills a node, and waits until neither the shards nor the routers rely on it.
    pub fn kill_and_wait(&self, node: usize) -> Result<()> {
        self.cluster().kill(node)?;
        self.cluster().wait_until_protected_without(node)?;
        wait::until("the routers to notice", || {
            Side::ALL.into_iter().try_for_each(|side| {
                let routes = self.router(side).ip("route show default")?;
                ensure!(!routes.contains(&format!("via {} ", side.node(node))), routes);
                Ok(())
            })
        })
    }

    /// One of a node's threads, by its name.
    pub fn thread(&self, node: usize, name: &str) -> Result<Pid> {
        let pid = self.cluster().node_daemon(node).pid().context("the node is not running")?;
        let mut threads = fs::read_dir(format!("/proc/{pid}/task"))?.flatten();
        let thread =
            threads.find(|it| fs::read_to_string(it.path().join("comm")).is_ok_and(|it| it.trim() == name));
        Ok(Pid::from_raw(thread.context("no such thread")?.file_name().to_string_lossy().parse()?))
    }

    pub fn counter(&self, name: &str) -> Result<u64> {
        Ok(self.cluster().status()?.counter(name))
    }

    /// Runs a `keel` command as the operator.
    pub fn keel(&self, words: &[&str]) -> Result<String> {
        self.cluster().admin().run(self.cluster().keel()?.args(words))
    }

    /// Repeats a `keel` command until it succeeds, and prints `text`.
    pub fn expect_answer(&self, words: &[&str], text: &str) -> Result<()> {
        wait::until(&format!("`keel {}` to print {text:?}", words.join(" ")), || {
            let answer = self.keel(words)?;
            ensure!(answer.contains(text), answer);
            Ok(())
        })
    }

    /// The exit status of `keel status` with these flags, and what it prints. An outage is no error here.
    pub fn status(&self, flags: &[&str]) -> Result<(Option<i32>, String)> {
        let output = self
            .cluster()
            .admin()
            .enter(|| Ok(self.cluster().keel()?.arg("status").args(flags).output()?))?;
        ensure!(matches!(output.status.code(), Some(0 | 3)), "{}", String::from_utf8_lossy(&output.stderr));
        Ok((output.status.code(), String::from_utf8(output.stdout)?))
    }

    /// Waits until `keel status` has a warning that says `words`.
    pub fn expect_warning(&self, words: &str) -> Result<()> {
        wait::until(&format!("a warning that says {words:?}"), || {
            let warnings = self.cluster().status()?.warnings_in_full;
            ensure!(warnings.iter().any(|warning| warning.contains(words)), "there are {warnings:?}");
            Ok(())
        })
    }

    pub fn expect_no_warning(&self) -> Result<()> {
        self.expect_only_warnings(|_| false)
    }

    /// For after a `keel apply` that has left the nodes' own files behind.
    pub fn expect_no_warning_but_of_files(&self) -> Result<()> {
        self.expect_only_warnings(|warning| warning.contains("what `keel policy show` prints"))
    }

    /// Has the routers forward no beacon, but still return each node's own echoes.
    pub fn drop_beacons(&self) -> Result<()> {
        for side in Side::ALL {
            let own: Vec<_> =
                (0..self.cluster().nodes()).map(|node| format!("{0} . {0}", side.node(node))).collect();
            let rule = format!("udp dport 3785 ip saddr . ip daddr != {{ {} }} drop", own.join(", "));
            let chain = format!("chain forward {{ type filter hook forward priority -1; {rule}; }}");
            self.router(side)
                .run(keel_lab::system::command("nft").arg(format!("table ip test {{\n{chain}\n}}\n")))?;
        }
        Ok(())
    }

    pub fn expect_only_warnings(&self, is_expected: impl Fn(&String) -> bool) -> Result<()> {
        let is_calm = self.cluster().site().is_calm();
        wait::until("the warnings to end", || {
            let mut warnings = self.cluster().status()?.warnings;
            // Keel rightly warns of a calm lab's timers.
            warnings.retain(|warning| {
                !(is_calm && warning.contains("over 300") && !warning.contains("`cluster.shards`"))
            });
            ensure!(warnings.iter().all(&is_expected), "there are {warnings:?}");
            Ok(())
        })
    }

    /// Waits until the node has logged `words`.
    pub fn expect_logged(&self, node: usize, words: &str) -> Result<()> {
        wait::until(&format!("node {node} to log {words:?}"), || {
            ensure!(self.cluster().node_daemon(node).log().contains(words), "it has not");
            Ok(())
        })
    }

    /// Repeats `provoke` until the counter has risen.
    pub fn expect_counted(&self, name: &str, mut provoke: impl FnMut() -> Result<()>) -> Result<()> {
        let before = self.counter(name)?;
        wait::until(&format!("`{name}` to rise"), || {
            provoke()?;
            ensure!(self.counter(name)? > before, "it is still {before}");
            Ok(())
        })
    }
}

impl Deref for TestLab {
    type Target = Lab;

    fn deref(&self) -> &Lab {
        &self.lab
    }
}

impl Drop for TestLab {
    fn drop(&mut self) {
        println!("A lab ends.");
        // The test harness shows this only for a test that failed.
        println!("{}", self.log_tails());
        let has_refused =
            |node: &usize| self.cluster().node_daemon(*node).log().contains("refused a transaction");
        let refusing = Vec::from_iter((0..self.cluster().nodes()).filter(has_refused));
        assert!(refusing.is_empty() || std::thread::panicking(), "nodes {refusing:?} refused a transaction");
    }
}

pub fn spec(nodes: usize, settings: &[&str]) -> Result<Spec> {
    let settings = [SMALL_TABLE].iter().chain(settings).map(|text| text.parse()).collect::<Result<_>>()?;
    Ok(Spec { settings, keel: Path::new(KEEL_LAB).with_file_name("keel"), ..Spec::new(nodes)? })
}
