//! conntrackd and keepalived.

use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};

use super::{NODES, other, virtual_address};
use crate::addresses::{Network, Side};
use crate::cluster::node_name;
use crate::system::{Daemon, Namespace, Site, command, wait};

/// Has a line for each time that a node became the master, with its number.
const MASTERS_FILE: &str = "masters";

/// Both nodes' daemons.
pub struct Daemons {
    site: Site,
    cpus: Vec<usize>,
}

impl Daemons {
    /// Writes their configurations. `cpus` has one for each conntrackd, or none.
    pub fn configure(site: &Site, flows: u64, cpus: &[usize]) -> Result<Self> {
        let daemons = Self { site: site.clone(), cpus: cpus.to_vec() };
        for node in 0..NODES {
            fs::write(daemons.file(node, "conntrackd.conf"), daemons.conntrackd_config(node, flows))?;
            fs::write(daemons.file(node, "keepalived.conf"), daemons.keepalived_config(node))?;
            fs::write(daemons.file(node, "notify"), daemons.notify_script(node))?;
        }
        Ok(daemons)
    }

    /// Starts a node's, as a backup.
    pub fn start(&self, namespace: &Namespace, node: usize) -> Result<()> {
        for left_over in ["role", "lock", "socket", "main.pid", "vrrp.pid"] {
            match fs::remove_file(self.file(node, left_over)) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                result => result.with_context(|| format!("cannot remove node {node}'s {left_over} file"))?,
            }
        }
        fs::write(self.file(node, "seniority"), "0")?;
        let file = |name| self.file(node, name).display().to_string();

        // It runs at real-time priority, and would starve whatever shared its CPU, keepalived included.
        let pin = self.cpus.get(node).map(|cpu| ["taskset".into(), "--cpu-list".into(), cpu.to_string()]);
        let words = ["conntrackd".into(), "-C".into(), file("conntrackd.conf")];
        let conntrackd = self.daemon(node, "conntrackd");
        conntrackd.start(namespace, &pin.into_iter().flatten().chain(words).collect::<Vec<_>>())?;
        wait::until("conntrackd to start", || {
            conntrackd.check_alive()?;
            namespace.run(command("conntrackd").args(["-C", &file("conntrackd.conf"), "-s", "network"]))
        })?;

        let (config, main, vrrp) = (file("keepalived.conf"), file("main.pid"), file("vrrp.pid"));
        let flags = ["keepalived", "--vrrp", "--dont-fork", "--log-console", "--no-syslog"];
        let files = ["--use-file", &config, "--pid", &main, "--vrrp_pid", &vrrp];
        self.daemon(node, "keepalived").start(namespace, &[&flags[..], &files].concat())
    }

    /// Waits until the node is VRRP's `master` or `backup`.
    pub fn wait_for_role(&self, node: usize, role: &str) -> Result<()> {
        let keepalived = self.daemon(node, "keepalived");
        wait::until(&format!("node {node} to be the {role}"), || {
            keepalived.check_alive()?;
            let found = fs::read_to_string(self.file(node, "role")).unwrap_or_default();
            ensure!(found.trim() == role, "{}", keepalived.log_tail());
            Ok(())
        })
    }

    /// The nodes that have become the master, in order.
    pub fn masters(&self) -> Vec<usize> {
        let masters = fs::read_to_string(self.site.path(MASTERS_FILE)).unwrap_or_default();
        masters.lines().filter_map(|line| line.parse().ok()).collect()
    }

    fn daemon(&self, node: usize, program: &str) -> Daemon {
        self.site.daemon(&format!("{}.{program}", node_name(node)))
    }

    fn file(&self, node: usize, name: &str) -> PathBuf {
        self.site.path(&format!("{}.{name}", node_name(node)))
    }

    /// With no external cache the standby writes straight to its kernel. Otherwise it would load the table at
    /// takeover, which takes 15 s for each million flows. The buffers hold some seconds of events.
    fn conntrackd_config(&self, node: usize, flows: u64) -> String {
        format!(
            "General {{
                Systemd no
                LockFile {lock}
                UNIX {{
                    Path {socket}
                }}
                HashSize {flows}
                HashLimit {limit}
                NetlinkBufferSize 500000000
                NetlinkBufferSizeMaxGrowth 1000000000
            }}
            Sync {{
                Mode FTFW {{
                    DisableExternalCache yes
                    StartupResync yes
                    ResendQueueSize {limit}
                }}
                UDP {{
                    Interface cluster
                    IPv4_address {own}
                    IPv4_Destination_Address {partner}
                    Port 3780
                    SndSocketBuffer 250000000
                    RcvSocketBuffer 500000000
                    Checksum on
                }}
                Options {{
                    TCPWindowTracking yes
                }}
            }}\n",
            lock = self.file(node, "lock").display(),
            socket = self.file(node, "socket").display(),
            limit = 2 * flows,
            own = Network::Cluster.node(node),
            partner = Network::Cluster.node(other(node)),
        )
    }

    /// 10 ms is the shortest interval that VRRPv3 has. A high priority shortens the wait for a silent master.
    fn keepalived_config(&self, node: usize) -> String {
        let [inside, outside] = Side::ALL.map(virtual_address);
        format!(
            "global_defs {{
                vrrp_version 3
                vrrp_rt_priority 99
                vrrp_no_swap
                script_user root
            }}
            track_file seniority {{
                file {seniority}
                weight 1
            }}
            vrrp_instance nat {{
                interface inside
                virtual_router_id 1
                state BACKUP
                nopreempt
                priority 200
                advert_int 0.01
                unicast_src_ip {own}
                unicast_peer {{
                    {partner}
                }}
                virtual_ipaddress {{
                    {inside}/32 dev inside
                    {outside}/32 dev outside
                }}
                track_file {{
                    seniority
                }}
                notify_master \"/bin/sh {notify} master\"
                notify_backup \"/bin/sh {notify} backup\"
            }}\n",
            seniority = self.file(node, "seniority").display(),
            notify = self.file(node, "notify").display(),
            own = Side::Inside.node(node),
            partner = Side::Inside.node(other(node)),
        )
    }

    /// A new master reads its kernel's table and sends all of it; a new backup asks for the master's.
    ///
    /// Each master also takes a higher priority than the last, so that one that wakes from a pause with an old
    /// table gives way. That favours the peer: real nodes would need a third party to keep the count.
    fn notify_script(&self, node: usize) -> String {
        format!(
            "if [ $1 = master ]; then
                echo {node} >>{masters}
                wc -l <{masters} >{seniority}
                conntrackd -C {config} -R
                conntrackd -C {config} -B
            else
                echo 0 >{seniority}
                conntrackd -C {config} -n
            fi
            echo $1 >{role}\n",
            masters = self.site.path(MASTERS_FILE).display(),
            seniority = self.file(node, "seniority").display(),
            config = self.file(node, "conntrackd.conf").display(),
            role = self.file(node, "role").display(),
        )
    }
}
