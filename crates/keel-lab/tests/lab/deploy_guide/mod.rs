//! `docs/start/deploy.md`, followed word for word, with the real package. `docs/dev/evidence.md` says what is stood in for.

pub mod host;
pub mod page;
pub mod shell;

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use keel_lab::system::{Site, command, run};

use self::host::Host;
use self::page::{BUILD_DEB, BUILD_DPDK_DEB, HOSTS, NODES, RECOVERY, UPGRADING, block_with};
use crate::support::intruder::{Edge, expect_routers_closed};
use crate::support::{Turn, spec, unique_name};

// Capabilities, as bits of `CapPrm` in /proc.
const NET_ADMIN: u64 = 1 << 12;
const NET_RAW: u64 = 1 << 13;
const IPC_LOCK: u64 = 1 << 14;
const SYS_NICE: u64 = 1 << 23;
const BPF: u64 = 1 << 39;

#[test]
fn on_vxlan() -> Result<()> {
    follow("VXLAN", SYS_NICE)
}

#[test]
fn on_af_xdp() -> Result<()> {
    follow("AF_XDP", SYS_NICE | NET_ADMIN | NET_RAW | IPC_LOCK | BPF)
}

/// 0.1.0's package had the example as a conffile, where the guide puts the node's file.
#[test]
fn upgrading_the_package_asks_nothing_and_keeps_the_nodes_file() -> Result<()> {
    let site = Site::named(&unique_name())?;
    let _teardown = site.claim()?;
    run(command(BUILD_DEB).arg(spec(3, &[])?.keel).arg(site.directory()))?;
    site.add_namespace("n0")?;
    Host::boot(&site, "n0", "192.0.2.10")?.run(
        "dpkg-deb --raw-extract keel_*.deb old
         echo '# The old example' >old/etc/keel/keel.toml
         echo /etc/keel/keel.toml >old/DEBIAN/conffiles
         sed -i 's/^Version: .*/Version: 0.1.0/' old/DEBIAN/control
         dpkg-deb -Znone --build old
         dpkg --no-triggers --install old.deb
         echo '# Mine' >/etc/keel/keel.toml
         dpkg --no-triggers --refuse-downgrade --skip-same-version --unpack keel_*.deb
         grep Mine /etc/keel/keel.toml
         dpkg --no-triggers --configure keel
         test \"$(ls /etc/keel; cat /etc/keel/keel.toml)\" = $'keel.toml\\n# Mine'
         dpkg --compare-versions $(dpkg-query --show --showformat '${Version}' keel) gt 0.1.0
         dpkg --contents keel_*.deb | grep usr/share/doc/keel/CHANGELOG.md
         dpkg --no-triggers --purge keel
         grep Mine /etc/keel/keel.toml",
    )
}

/// The device lies on a veth. With no etcd, the node gets only as far as opening it.
#[test]
fn dpdk_comes_in_a_package_of_its_own() -> Result<()> {
    let site = Site::named(&unique_name())?;
    let _teardown = site.claim()?;
    for script in [BUILD_DEB, BUILD_DPDK_DEB] {
        run(command(script).arg(spec(3, &[])?.keel).arg(site.directory()))?;
    }
    site.add_namespace("n0")?
        .ip("link add name eth1 up type veth peer name cable\naddress add 192.0.2.10/24 dev eth1")?;
    Host::boot(&site, "n0", "192.0.2.10")?.run(
        r#"says() { { keel check-config 2>&1 || true; } | grep "$1"; }
           mount --read-only -t sysfs sysfs /sys
           dpkg --no-triggers --install keel_*.deb
           test -z "$({ dpkg --field keel_*.deb Depends; ldd /usr/bin/keel; } | grep -E 'rte|dpdk')"
           sed -e '/^listen/d; /^tunnel/d; s/^vni.*/dpdk = "net_af_packet0,iface=eth1,qpairs=2"/' \
               /usr/share/doc/keel/examples/keel.toml >/etc/keel/keel.toml
           printf '[wire.dpdk]\nhuge_pages = false\nsteering = "none"\n' >>/etc/keel/keel.toml
           openssl rand -hex 32 | install -o keel -m 600 /dev/stdin /etc/keel/key
           ethtool -K eth1 gro on
           says 'install the package keel-dpdk'
           dpkg --no-triggers --install keel-dpdk_*.deb
           says 'ethtool -K eth1 gro off lro off'
           ethtool -K eth1 gro off
           keel check-config
           mkdir /etc/systemd/system/keel.service.d && ln -s /usr/share/keel/dpdk.conf /etc/systemd/system/keel.service.d/
           systemctl enable --now keel
           until grep -E 'queues|^keel:' /var/log/keel.log; do sleep 0.1; done
           grep 'net_af_packet0 (net_af_packet) has 2 queues' /var/log/keel.log"#,
    )
}

fn follow(wire: &str, capabilities: u64) -> Result<()> {
    let _turn = Turn::take()?;
    let site = Site::named(&unique_name())?;
    let _teardown = site.claim()?;
    run(command(BUILD_DEB).arg(spec(3, &[])?.keel).arg(site.directory()))?;
    let mut hosts = cable(&site)?;

    for block in page::blocks()? {
        for name in block.hosts(|_| [wire, "BIRD"]) {
            let host = hosts.get_mut(name).with_context(|| format!("there is no host {name}"))?;
            host.run(block.commands).with_context(|| format!("on {name}"))?;
        }
    }

    let n0 = hosts.get_mut("n0").context("no n0")?;
    n0.run("keel status >status; test $(grep -c -e 'no echo' -e 'full-size' -e 'plain HTTP' status) = 0")?;
    if wire == "VXLAN" {
        n0.run(
            "send() { setpriv --reuid $1 bash -c 'echo >/dev/udp/198.51.100.1/4789' && echo sent || echo refused; }
             test $(send keel) = sent
             test $(send nobody) = refused",
        )?;
    }

    let edge = |router, host, [a, b]: [u8; 2]| Edge {
        router: site.namespace(router),
        router_address: [a, b, 0, 1].into(),
        host: site.namespace(host),
        host_address: [a, b, 0, 2].into(),
    };
    expect_routers_closed(&[edge("inside", "subscriber", [100, 64]), edge("outside", "server", [198, 19])])?;

    let logs = NODES.map(|node| hosts[node].log("keel")).concat();
    ensure!(logs.contains(" Killed "), "no node was killed");
    ensure!(logs.contains("drained; stopping"), "no node drained before it stopped");
    for node in NODES {
        let host = hosts.get_mut(node).context("no such node")?;
        ensure!(!host.log("keel").contains("ordinary priority"), "{node} lacks a capability");
        ensure!(
            host.log("keel-etcd").contains("INFO the guard"),
            "the member of etcd on {node} has no guard"
        );
        host.run(&format!(
            "test $(stat -c %U /proc/$(cat /run/keel.pid)/) = keel
             grep -x 'CapPrm:.{capabilities:016x}' /proc/$(cat /run/keel.pid)/status"
        ))?;
    }
    // The service's user can write the log of port blocks.
    let n0 = hosts.get_mut("n0").context("no n0")?;
    n0.run("until keel who $(keel flows --protocol icmp | awk 'END { print $3 }'); do sleep 1; done")?;
    if wire == "VXLAN" {
        start_api_and_snmp(n0)?;
        look_after(n0)?;
    }
    // The package has what a shell and `man` look for, and removing it spares the key.
    n0.run(
        "test -s /usr/share/man/man1/keel-status.1.gz
         . /usr/share/bash-completion/completions/keel
         complete -p keel
         dpkg --no-triggers --purge keel
         test -s /etc/keel/key",
    )
}

/// By their units, and so as the service's user.
fn start_api_and_snmp(host: &mut Host) -> Result<()> {
    host.run(
        r#"token=$(keel api-token test --roles monitor)
           systemctl enable --now keel-api
           until curl --silent --fail --oauth2-bearer $token http://127.0.0.1:8080/v1/status | grep '"flows"'; do sleep 0.2; done
           printf 'master agentx\nagentXSocket /run/agentx\nagentXPerms 0660 0755 root keel\nrocommunity secret 127.0.0.1\n' >snmpd.conf
           snmpd -C -c snmpd.conf udp:127.0.0.1:161
           echo 'OPTIONS="--agentx /run/agentx"' >/etc/default/keel-snmp
           systemctl enable --now keel-snmp
           keel snmp --mib >KEEL-MIB.txt
           until snmpget -v2c -c secret -m ./KEEL-MIB.txt 127.0.0.1 keelAnswers.0 2>&1 | grep 'true(1)'; do sleep 0.2; done
           test $(stat -c %U /proc/$(cat /run/keel-api.pid)/ /proc/$(cat /run/keel-snmp.pid)/ | uniq) = keel"#,
    )
}

/// The commands of the pages on upgrades and on etcd, on a server of the guide's cluster, and so with TLS and the real services.
fn look_after(host: &mut Host) -> Result<()> {
    let is_well = "keel status >status && grep -q ' 0 unprotected, 0 moving' status && [ $(grep -c ' serving ' status) = 3 ] \
                   && grep -qx 'Members of etcd: n0, n1, n2.' status && ! grep -q 'warning.*etcd' status";
    let wait_until_well = format!("until {is_well}; do sleep 0.2; done");
    host.run(&wait_until_well)?;
    host.run(block_with(RECOVERY, "export ETCDCTL_")?)?;
    host.run(block_with(UPGRADING, "restart keel-etcd")?)?;
    host.run("until etcdctl endpoint health --cluster; do sleep 0.2; done")?;
    host.run(&wait_until_well)?;
    let revision = r#"$(etcdctl endpoint status -w fields | sed -n 's/"Revision" : //p')"#;
    for command in ["etcdctl compact REVISION", "etcdctl defrag --cluster", "etcdctl alarm disarm"] {
        ensure!(RECOVERY.contains(&format!("`{command}`")), "the page does not show {command:?}");
        host.run(&command.replace("REVISION", revision))?;
    }
    host.run(&block_with(RECOVERY, "keel restore-map")?.replace("FILE", "/etc/keel/keel.toml"))?;
    host.run(&wait_until_well)
}

/// Makes the hosts as the guide expects to find them.
fn cable(site: &Site) -> Result<BTreeMap<&'static str, Host>> {
    let switch = site.add_namespace("cables")?;
    for network in ["cluster", "wire", "access", "internet"] {
        switch.ip(&format!("link add name {network} up type bridge"))?;
    }
    HOSTS
        .into_iter()
        .map(|(name, cables)| Ok((name, Host::cabled(site, name, cables, host::LIFETIME_S)?)))
        .collect()
}
