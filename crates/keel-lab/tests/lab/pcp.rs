//! natpmpc opens a port.

use std::net::SocketAddrV4;
use std::time::Duration;

use anyhow::{Context, Result};
use keel_lab::addresses::Side;
use keel_lab::system::{command, wait};

use crate::apply::apply;
use crate::support::sockets::{connect, listen};
use crate::support::{TestLab, server, subscriber};

#[test]
fn a_mapping_outlives_its_owner_is_traced_and_can_be_ended() -> Result<()> {
    let lab = TestLab::up(3, &["log.directory=blocks", "log.backlog=10000"])?;
    wait::until("PCP to be on", || apply(&lab, &["pcp.address=192.0.0.9"], "--yes"))?;
    let (host, own) = (lab.host(Side::Inside), subscriber(1, 8080));
    let route = host.ip("route show default")?;
    let way = route.split(' ').skip(1).take(4).collect::<Vec<_>>().join(" ");
    host.ip(&format!("route add 192.0.0.9 {way} src {}", own.ip()))?;
    let map = || {
        let output = host.run(command("natpmpc").args("-g 192.0.0.9 -a 0 8080 tcp 600".split(' ')))?;
        let after = |words| output.split_once(words)?.1.split_whitespace().next();
        let (address, port) =
            after("Public IP address :").zip(after("Mapped public port")).context(output.clone())?;
        anyhow::Ok(format!("{address}:{port}").parse::<SocketAddrV4>()?)
    };
    let external = map()?;

    lab.kill_and_wait(wait::until("the owner", || lab.owner_of(own))?)?;
    let web = listen(&lab, Side::Inside, own)?;
    connect(&lab, Side::Outside, server(9, 1), external, Duration::from_secs(9))?;
    assert_eq!((web.accept()?.1, map()?), (server(9, 1).into(), external));
    lab.expect_answer(&["who", &external.to_string()], "100.64.0.1 had")?;
    lab.expect_answer(&["flows", "--subscriber", "100.64.0.1"], "mapped")?;

    lab.keel(&["flows", "kill", "--subscriber", "100.64.0.1", "--yes"])?;
    assert!(connect(&lab, Side::Outside, server(9, 2), external, Duration::from_secs(1)).is_err());
    Ok(())
}
