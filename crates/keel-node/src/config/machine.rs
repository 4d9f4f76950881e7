//! Whether this machine has what a configuration asks of it. Nothing here disturbs a node that is running.

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::path::{Path, PathBuf};
use std::{fs, process, thread};

use anyhow::{Context, Result, bail, ensure};
use keel_io::xdp::Interface;

use super::Config;
use crate::wire;

/// Checks the CPUs and what the function needs, and names all that are wrong.
pub(crate) fn check_resources(config: &Config) -> Result<()> {
    let lists = [("node.cpus", &config.node.cpus), ("node.io_cpus", &config.node.io_cpus)];
    let cpus = lists.into_iter().flat_map(|(name, cpus)| cpus.iter().map(move |&cpu| (name, cpu))).map(
        |(name, cpu)| {
            // Only the kernel knows which CPUs are online, and within this process's cpuset.
            let pinned = thread::spawn(move || keel_io::pin(cpu)).join().expect("pinning does not panic");
            pinned.ok().with_context(|| {
                format!("`{name}` has {cpu}, which this machine lacks or does not let Keel use; see `lscpu`")
            })
        },
    );
    let problems = cpus.filter_map(Result::err).chain(config.plan.check_machine(&config.node.name));
    let problems: Vec<_> = problems.map(|it| format!("{it:#}")).collect();
    if !problems.is_empty() {
        bail!(problems.join("\n"));
    }
    Ok(())
}

/// systemd makes these for the packaged services, so they may be missing before the first start.
const UNIT_FOLDERS: [&str; 3] = ["/var/lib/keel", "/run/keel", "/var/lib/keel-etcd"];

/// Checks the places of the services' own files. Those in the [units' folders](UNIT_FOLDERS) are left out.
/// A node starts all the same, as it must with a failed disk.
pub(crate) fn check_state_paths(config: &Config, folder: &Path) -> Result<()> {
    let note = &config.node.last_run_file;
    if !UNIT_FOLDERS.iter().any(|it| note.parent() == Some(Path::new(it))) {
        let advice = || {
            format!(
                "`node.last_run_file` is {note:?}; name a file in a folder that the node's user can write to"
            )
        };
        let parent = Path::new(".").join(note.parent().unwrap_or(note));
        ensure!(parent.is_dir() && !note.is_dir(), advice());
        try_to_write_in(&parent).with_context(advice)?;
    }
    let is_own = |path: &Path| !UNIT_FOLDERS.iter().any(|it| path.starts_with(it));
    if let Some(etcd) = config.managed_etcd.as_ref().filter(|it| is_own(&it.data_dir)) {
        try_to_write_in(&folder.join(&etcd.data_dir)).with_context(|| {
            format!(
                "`etcd.data_dir` is {:?}; name a folder that etcd's user can make and write to",
                etcd.data_dir
            )
        })?;
    }
    Ok(())
}

/// How far the network could be checked.
pub(crate) enum Network {
    /// The machine does not have `node.address`, or not yet.
    Elsewhere,
    /// A node is listening already, so the ports are taken.
    InUse,
    Ready,
}

/// Checks the addresses, the ports and the interfaces. A node finds the same faults as it binds its sockets.
pub(crate) fn check_network(config: &Config) -> Result<Network> {
    let Config { node, wire, .. } = config;
    if UdpSocket::bind((node.address, 0)).is_err() {
        return Ok(Network::Elsewhere);
    }
    let is_in_use =
        TcpListener::bind(config.address()).is_err() && UdpSocket::bind(config.address()).is_err();
    // Port 0 tests only the address.
    let spare =
        |address: SocketAddr| SocketAddr::new(address.ip(), if is_in_use { 0 } else { address.port() });
    let tcp = [("node.port", config.address().into()), ("node.http", node.http)];
    let own =
        (node.port..=node.port + node.workers as u16).map(|port| ("node.port", (node.address, port).into()));
    let udp = own.chain(wire.tunnel_sources().map(|source| ("wire.listen", source.into())));
    let tcp = tcp
        .into_iter()
        .map(|(setting, address)| (setting, address, TcpListener::bind(spare(address)).map(drop)));
    let udp = udp.map(|(setting, address)| (setting, address, UdpSocket::bind(spare(address)).map(drop)));
    for (setting, address, bound) in tcp.chain(udp) {
        bound.with_context(|| {
            format!("cannot listen on {address}; `{setting}` must give a free port of this machine")
        })?;
    }
    wire::check_interfaces(&config.wire_settings())?;
    Ok(if is_in_use { Network::InUse } else { Network::Ready })
}

/// Settings that ask for larger packets than their interface takes. A node starts all the same, since that can be mended while it runs.
pub(crate) fn mtu_warnings(config: &Config) -> Vec<String> {
    let tunnel = config.wire.listen.map(|listen| ("wire.mtu", config.wire.mtu, *listen.ip()));
    let peers =
        config.wire.peers.is_none().then_some(("cluster.mtu", config.cluster.mtu, config.node.address));
    let paths = peers.into_iter().chain(tunnel);
    let warning = |(setting, wanted, address)| {
        let name = Interface::with_address(address).ok()??;
        let mtu = Interface::find(&name).ok()?.mtu;
        (wanted > mtu)
            .then(|| format!("`{setting}` is {wanted}, but {name} has an MTU of {mtu}; make them agree"))
    };
    paths.filter_map(warning).collect()
}

/// Makes what is missing of `folder` inside a scratch folder, and removes that again. Had root made the real one, the
/// node's user could not write to it.
pub fn try_to_write_in(folder: &Path) -> io::Result<()> {
    let folder = std::path::absolute(Path::new(".").join(folder))?;
    let existing = folder.ancestors().find(|it| it.symlink_metadata().is_ok()).expect("the root exists");
    let scratch = existing.join(format!(".keel-check-{}", process::id()));
    let missing = folder.strip_prefix(existing).expect("it is an ancestor");
    let missing: PathBuf = missing.iter().filter(|part| *part != "..").collect();
    let made = fs::create_dir(&scratch).and_then(|()| fs::create_dir_all(scratch.join(missing)));
    let _ = fs::remove_dir_all(&scratch);
    match made {
        // That is no fault of the configuration, and `keel status` warns of it.
        Err(error) if error.kind() == ErrorKind::StorageFull => Ok(()),
        made => made,
    }
}
