//! Linux as a subscriber is told of what can never pass, and gets back the ports of its closed connections.

use std::io::{ErrorKind, Read, Write};
use std::time::Duration;

use anyhow::Result;
use keel_lab::addresses::Side;
use keel_lab::system::wait;

use crate::support::sockets::{TcpFlow, connect, udp};
use crate::support::{TestLab, server, subscriber};

#[test]
fn a_subscriber_is_told_at_once_and_reuses_its_ports_through_a_kill() -> Result<()> {
    let reject = "firewall.rules=[{action='reject', destination_ports=25}]";
    let lab = TestLab::up(3, &["nat.port_block=8", "nat.block_limit=1", reject])?;
    let (kept, mut ended) = (
        TcpFlow::open(&lab, subscriber(1, 1), server(1, 1))?,
        TcpFlow::open(&lab, subscriber(1, 2), server(1, 2))?,
    );
    let visit = |port| {
        let TcpFlow { client, mut server, external } =
            TcpFlow::open(&lab, subscriber(1, port), server(2, port))?;
        drop(client);
        assert_eq!((server.read(&mut [0])?, external == kept.external), (0, false));
        anyhow::Ok(())
    };
    (100..120).try_for_each(visit)?;
    lab.kill_and_wait(wait::until("the owner", || lab.owner_of(subscriber(1, 1)))?)?;
    (120..140).try_for_each(visit)?;
    kept.exchange()?;

    lab.keel(&["flows", "kill", "--external", &ended.external.to_string(), "--yes"])?;
    ended.client.write_all(b"?")?;
    assert_eq!(ended.client.read(&mut [0]).map_err(|it| it.kind()), Err(ErrorKind::ConnectionReset));

    let refusal = connect(&lab, Side::Inside, subscriber(2, 1), server(1, 25), Duration::from_secs(5));
    assert_eq!(refusal.unwrap_err().downcast::<std::io::Error>()?.kind(), ErrorKind::ConnectionRefused);
    let mail = udp(&lab, Side::Inside, subscriber(2, 2))?;
    mail.connect(server(1, 25))?;
    wait::until("an ICMP error", || match mail.send(b"?").and_then(|_| mail.recv(&mut [0])) {
        Err(error) if error.kind() == ErrorKind::HostUnreachable => Ok(()),
        other => anyhow::bail!("{other:?}"),
    })
}
