//! Real hosts that have the same address: in DS-Lite homes, and in realms that VNIs or VLANs tell apart.

use std::fs;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use jiff::Timestamp;
use keel_lab::Spec;
use keel_lab::addresses::{AFTR, Network, SERVERS, Side, host, mac, router_tunnel};
use keel_lab::cluster::Wire;
use keel_lab::system::{Namespace, command, wait};

use crate::apply::apply;
use crate::block_log::who;
use crate::support::programs::{Connection, Conversation, expect_output};
use crate::support::{TestLab, spec};
use crate::xdp_vlans::relay;

/// Every realm has a host here.
const HOST: Ipv4Addr = Ipv4Addr::new(192, 168, 1, 2);
/// The first 64 bits of each home's /56.
const HOMES: [&str; 2] = ["2001:db8:100:900", "2001:db8:100:a00"];

struct Subscriber {
    host: Namespace,
    /// What the log calls it.
    name: String,
    /// How `keel explain` is told of its realm.
    option: String,
}

#[test]
fn ds_lite_homes_stay_apart_through_a_kill_and_are_logged() -> Result<()> {
    let lab = TestLab::of(&Spec { ipv6: true, ..spec(3, &["log.directory=blocks"])? })?;
    expect_apart(&lab, [add_home(&lab, 0)?, add_home(&lab, 1)?], Ipv4Addr::new(192, 0, 0, 1))
}

#[test]
fn so_do_realms_in_vnis() -> Result<()> {
    expect_realms_apart(Wire::Vxlan)
}

#[test]
fn so_do_realms_in_vlans() -> Result<()> {
    expect_realms_apart(Wire::Xdp)
}

fn expect_realms_apart(wire: Wire) -> Result<()> {
    let lab = TestLab::of(&Spec { wire, ..spec(3, &["log.directory=blocks", "wire.inside.realms=true"])? })?;
    let [first, second] = [30, 31].map(|id| format!("{{ id = {id}, prefixes = ['{HOST}'] }}"));
    wait::until("the realms", || {
        apply(&lab, &[&format!("subscribers.realms=[{first}, {second}]")], "--yes")
    })?;
    let running = Arc::new(());
    expect_apart(
        &lab,
        [add_realm(&lab, 30, &running)?, add_realm(&lab, 31, &running)?],
        Side::Outside.router(),
    )
}

/// A traceroute must show `hop`.
fn expect_apart(lab: &TestLab, subscribers: [Subscriber; 2], hop: Ipv4Addr) -> Result<()> {
    let (hosts, far) = (subscribers.each_ref().map(|it| &it.host), IpAddr::from(host(SERVERS, 1)));
    let connections =
        [Connection::open(lab, hosts[0], far, far)?, Connection::open(lab, hosts[1], far, far)?];
    let calls = Conversation::open_alike(lab, &hosts, [(HOST, 5000).into(), (far, 5000).into()])?;
    let called_at = Timestamp::now();

    let flow = wait::until("the first call in the list", || {
        let mut flows = lab.cluster().flows_of_both_families(&[
            "--subscriber",
            &subscribers[0].name,
            "--protocol",
            "udp",
        ])?;
        flows.pop().filter(|_| flows.is_empty()).context("it is not the only one")
    })?;
    assert_eq!([flow.inside, flow.external], [(HOST, 5000).into(), calls[0].external()?]);
    let of_ipv6 = wait::until("a list", || lab.cluster().flows_of_both_families(&["--subscriber", "::/0"]))?;
    assert_eq!(
        of_ipv6.is_empty(),
        subscribers[0].name.contains('%'),
        "only a home is known by an IPv6 address"
    );
    lab.kill_and_wait(lab.node_named(&flow.node)?)?;

    for ((Subscriber { host, name, option }, call), connection) in
        subscribers.iter().zip(&calls).zip(&connections)
    {
        call.expect_alive()?;
        Side::ALL.into_iter().try_for_each(|from| connection.transfer(from))?;
        // The second fills the MTU, so that a tunnel has to split it. The third is split in IPv4 as well.
        for size in [56, 1472, 4000] {
            expect_output(host, &format!("ping -n -c 1 -W 0.3 -s {size} {far}"), &[" 1 received"])?;
        }
        expect_output(
            host,
            &format!("traceroute -n -q 1 -w 0.3 -m 4 {far}"),
            &[&format!("  {hop} "), &format!("  {far} ")],
        )?;

        let SocketAddr::V4(external) = call.external()? else { bail!("it came as IPv6") };
        let ends = [flow.inside, flow.remote].map(|it| it.to_string());
        for (arguments, words) in [
            (
                &["explain", "udp", &ends[0], &ends[1], option][..],
                format!("forwarded outside as {external} >"),
            ),
            (&["subscriber", name], format!("{name} is in class")),
            (
                &["who", "--subscriber", name.trim_end_matches("/56")],
                format!("{}:{}-", external.ip(), external.port() / 64 * 64),
            ),
        ] {
            wait::until(arguments[0], || {
                let answer = lab.keel(arguments)?;
                ensure!(answer.contains(&words), answer);
                Ok(())
            })?;
        }
        wait::until("the log to name the subscriber", || {
            let (_, answer) = who(lab, external, called_at)?;
            ensure!(answer["holders"][0]["subscriber"] == **name, answer);
            Ok(())
        })?;
    }
    Ok(())
}

/// Gives the inside router a table for a realm, as the manual has it, and a host behind that.
fn add_realm(lab: &TestLab, id: u8, running: &Arc<()>) -> Result<Subscriber> {
    let (site, router, link) = (lab.cluster().site(), lab.router(Side::Inside), format!("realm{id}"));
    let (host, tunnel, is_vxlan) =
        (site.add_namespace(&link)?, router_tunnel(Side::Inside), lab.cluster().wire() == Wire::Vxlan);
    let kind = match is_vxlan {
        true => format!("vxlan id {id} local {} dstport {} nolearning", tunnel.ip(), tunnel.port()),
        false => format!("veth peer name access{id}\nlink set access{id} up"),
    };
    router.ip(&format!(
        "link add name {link} address {} up type {kind}
         address add 169.254.{id}.1/25 dev {link}
         link add name host{id} up type veth peer name uplink netns {}
         address add 169.254.{id}.129/30 dev host{id}
         route add {HOST} via 169.254.{id}.130 table {id}
         route add blackhole default metric 1000 table {id}
         rule add iif {link} table {id}
         rule add iif host{id} table {id}",
        mac(Side::Inside.router()),
        host.name(),
    ))?;
    router.run(command("ethtool").args(["--offload", &link, "tx", "off"]))?;
    host.ip(&format!(
        "address add 169.254.{id}.130/30 dev uplink
         address add {HOST}/32 dev uplink
         link set uplink up
         route add default via 169.254.{id}.129 src {HOST}"
    ))?;
    // Not every kernel has VLANs, so the test puts the tags on and takes them off.
    if !is_vxlan {
        relay(&router, (&format!("access{id}"), None), ("overlay", Some(id.into())), running)?;
        relay(&router, ("overlay", Some(id.into())), (&format!("access{id}"), None), running)?;
    }
    let mut config = fs::read_to_string(site.path("irouter.conf"))?;
    config += &format!(
        "\nipv4 table {link};
         protocol kernel {{ kernel table {id}; merge paths; ipv4 {{ table {link}; export where dest != RTD_UNREACHABLE; }}; }}\n"
    );
    for node in 0..lab.cluster().nodes() {
        let (own, alias) = (Side::Inside.node(node), format!("169.254.{id}.{}", 10 + node));
        let mac = keel::wire::mac_for(own).map(|byte| format!("{byte:02x}")).join(":");
        router.ip(&format!("neighbour add {alias} lladdr {mac} dev {link}"))?;
        if is_vxlan {
            let to = Network::Wire.node(node).to_string();
            router.run(command("bridge").args(["fdb", "add", &mac, "dev", &link, "dst", &to]))?;
        }
        config += &format!(
            "protocol static {{ ipv4 {{ table {link}; import filter {{ gw = {alias}; accept; }}; }}; route 0.0.0.0/0 via {own} bfd; }}\n"
        );
    }
    fs::write(site.path("irouter.conf"), config)?;
    let answer = router.run(command("birdc").arg("-s").arg(site.path("irouter.socket")).arg("configure"))?;
    ensure!(answer.contains("Reconfigur"), answer);
    wait::until("the realm's routes", || {
        let routes = router.ip(&format!("route show default table {id}"))?;
        ensure!(routes.matches(&link).count() == lab.cluster().nodes(), routes);
        Ok(())
    })?;
    Ok(Subscriber { host, name: format!("{HOST}%{id}"), option: format!("--realm={id}") })
}

/// It has only IPv6 from the inside router. Its tunnel is socat, which takes packets of 1,500 bytes, and so has to split them.
fn add_home(lab: &TestLab, number: usize) -> Result<Subscriber> {
    let (site, name, prefix) = (lab.cluster().site(), format!("home{number}"), HOMES[number]);
    let (home, router) = (site.add_namespace(&name)?, lab.router(Side::Inside));
    router.ip(&format!("link add {name} type veth peer name {name} netns {}", home.name()))?;
    for (end, last) in [(&router, 1), (&home, 2)] {
        end.sysctl(&[
            (&format!("ipv6/conf/{name}/accept_dad"), 0),
            (&format!("ipv6/conf/{name}/disable_ipv6"), 0),
        ])?;
        end.ip(&format!("address add {prefix}::{last}/64 dev {name}\nlink set {name} up"))?;
    }
    home.ip(&format!("route add ::/0 via {prefix}::1"))?;
    let ends =
        [format!("TUN:{HOST}/24,tun-name=softwire,iff-no-pi,iff-up"), format!("IP6-DATAGRAM:[{AFTR}]:4")];
    site.daemon(&name).start(&home, &["socat", &ends[0], &ends[1]])?;
    wait::until("the tunnel", || {
        home.run(command("ip").args(["route", "add", "default", "dev", "softwire"]))
    })?;
    Ok(Subscriber { host: home, name: format!("{prefix}::/56"), option: format!("--softwire={prefix}::2") })
}
