//! Routers that are told of no node and no pool, and learn both by BGP, as in `docs/features/bgp.md`.

use std::fs;

use anyhow::Result;
use ipnet::{IpNet, Ipv6Net};

use crate::addresses::{AUTONOMOUS_SYSTEM, Side, router_asn};
use crate::cluster::Cluster;
use crate::system::{Namespace, command, wait};

/// Where nodes may be, by the name of each family.
fn networks(cluster: &Cluster, side: Side) -> impl Iterator<Item = (&'static str, IpNet)> {
    let ipv6 = Ipv6Net::new_assert(side.ipv6_router(), 64).trunc();
    [("ipv4", side.overlay().into())].into_iter().chain(cluster.has_ipv6().then_some(("ipv6", ipv6.into())))
}

/// BIRD's protocols.
pub(super) fn for_bird(cluster: &Cluster, side: Side) -> String {
    let of_family = |(family, network)| {
        format!(
            r#"protocol kernel {{ merge paths on limit 255; {family} {{ export all; }}; }}
protocol bgp {{
    local as {asn};
    neighbor range {network} as {AUTONOMOUS_SYSTEM};
    dynamic name "keel_{family}_";
    direct; ttl security on; bfd on;
    error wait time 0, 0;
    {family} {{ import all; export none; }};
}}
"#,
            asn = router_asn(side),
        )
    };
    networks(cluster, side).map(of_family).collect()
}

pub(super) fn start_frr(cluster: &Cluster, router: &Namespace, side: Side, role: &str) -> Result<()> {
    let folder = cluster.site().path(&format!("{role}.frr"));
    fs::create_dir(&folder)?;
    let path = |name: &str| folder.join(name).display().to_string();
    let vtysh = |words: [&str; 2]| router.run(command("vtysh").args(["--vty_socket", &path("")]).args(words));
    for name in ["zebra", "bfdd", "bgpd"] {
        let mut words =
            vec![format!("/usr/lib/frr/{name}"), format!("--pid_file={}", path(&format!("{name}.pid")))];
        words.extend([format!("--vty_socket={}", path("")), format!("--socket={}", path("zserv"))]);
        words.extend(
            ["--user=root", "--group=frrvty", "--vty_port=0", "--config_file=/dev/null", "--log=stdout"]
                .map(String::from),
        );
        // Older releases have one more socket.
        let has_socket = router.run(command(&words[0]).arg("--help"))?.contains("--bfdctl");
        words.extend(has_socket.then(|| format!("--bfdctl={}", path("bfdd.sock"))));
        let its = if name == "bgpd" {
            cluster.site().daemon(role)
        } else {
            cluster.site().daemon(&format!("{role}-{name}"))
        };
        its.start_hurried(router, &words)?;
        wait::until(&format!("{name} to start"), || {
            its.check_alive()?;
            Ok(fs::metadata(path(&format!("{name}.vty")))?)
        })?;
    }
    let of_family = |(family, network)| {
        format!(
            " neighbor keel_{family} peer-group
 neighbor keel_{family} remote-as {AUTONOMOUS_SYSTEM}
 neighbor keel_{family} ttl-security hops 1
 neighbor keel_{family} bfd profile keel
 bgp listen range {network} peer-group keel_{family}
 address-family {family} unicast
  neighbor keel_{family} activate
  neighbor keel_{family} route-map everything in
  neighbor keel_{family} route-map nothing out
 exit-address-family
"
        )
    };
    let config = format!(
        "bfd
 profile keel
  transmit-interval 10
  receive-interval 10
  detect-multiplier 6
 exit
exit
route-map everything permit 10
route-map nothing deny 10
router bgp {asn}
 bgp router-id {id}
 no bgp default ipv4-unicast
 bgp listen limit 1000
{families}",
        asn = router_asn(side),
        id = side.router(),
        families = String::from_iter(networks(cluster, side).map(of_family)),
    );
    fs::write(path("frr.conf"), config)?;
    vtysh(["-f", &path("frr.conf")]).map(drop)
}
