//! Ports are forwarded in a running cluster, logged, and served through a kill.

use std::fs;
use std::net::SocketAddrV4;

use anyhow::Result;
use keel_lab::addresses::Side;
use keel_lab::system::wait;

use crate::apply::apply;
use crate::support::programs::expect_output;
use crate::support::sockets::{UdpFlow, deliver, expect_blocked, udp};
use crate::support::{TestLab, server, subscriber};

#[test]
fn forwards_are_applied_logged_and_served_through_a_kill() -> Result<()> {
    let lab = TestLab::up(3, &["log.directory=blocks", "log.backlog=10000"])?;
    let site = lab.cluster().site();
    let folder = site.path("web");
    fs::create_dir(&folder).and_then(|()| fs::write(folder.join("index.html"), "at home"))?;
    let line = format!("python3 -m http.server --bind 100.64.0.1 --directory {} 8000", folder.display());
    site.daemon("web").start(&lab.host(Side::Inside), &Vec::from_iter(line.split(' ')))?;

    let old = UdpFlow::open(&lab, subscriber(1, 1), server(1, 70))?;
    let high_port = if old.external.port() < 30_000 { 51_820 } else { 27_015 };
    let [web, game] = [80, high_port].map(|port| SocketAddrV4::new(*old.external.ip(), port));
    let forwards = format!(
        "nat.forwards=[{{protocol='tcp', external='{web}', inside='100.64.0.1:8000'}}, {{protocol='udp', external='{game}', inside='100.64.0.1:9'}}]"
    );
    wait::until("the forwards to be in force", || apply(&lab, &[&forwards], "--yes"))?;
    lab.expect_answer(&["who", &web.to_string()], &format!("100.64.0.1 had {web}-80 from"))?;
    lab.expect_answer(&["who", &game.to_string()], "100.64.0.1 had ")?;
    lab.expect_answer(&["subscriber", "100.64.0.1"], &format!("{}, ports 80-80, ", web.ip()))?;
    let fetch = || {
        expect_output(
            &lab.host(Side::Outside),
            &format!("curl -sS --noproxy * -m 2 --interface 198.19.0.9 http://{web}/"),
            &["at home"],
        )
    };
    fetch()?;
    let (home, player) =
        (udp(&lab, Side::Inside, subscriber(1, 9))?, udp(&lab, Side::Outside, server(2, 70))?);
    deliver(&player, game, &home)?;

    lab.kill_and_wait(wait::until("the owner", || lab.owner_of(old.inside))?)?;
    old.expect_alive()?;
    fetch()?;
    lab.expect_answer(
        &["explain", "tcp", "198.19.0.3:1", &web.to_string()],
        "is forwarded to 100.64.0.1:8000\n",
    )?;

    wait::until("the forwards to be gone", || apply(&lab, &["nat.forwards=[]"], "--yes"))?;
    expect_blocked(&udp(&lab, Side::Outside, server(3, 70))?, game, &home)?;
    deliver(&player, game, &home)?;
    assert_eq!(deliver(&home, server(2, 70), &player)?, game);
    Ok(())
}
