//! Firewall rules: the first that matches decides, on whichever node owns the flow.

use std::io::{self, ErrorKind};

use anyhow::Result;
use keel_lab::addresses::Side;

use crate::support::sockets::{TcpFlow, UdpFlow, connect, deliver, expect_blocked, listen, udp};
use crate::support::{QUIET, TestLab, server, subscriber};

const OUTBOUND_RULES: &str = r#"firewall.rules=[
    { action = "drop", direction = "out", protocol = "tcp", destination_ports = "25" },
    { action = "accept", protocol = "udp", source = "100.64.0.2/32", destination_ports = "6000-6063" },
    { action = "drop", protocol = "udp", destination_ports = "6000-6063" },
    { action = "drop", destination = "198.19.0.66/32" },
]"#;
const INBOUND_RULES: &str =
    r#"firewall.rules=[{ action = "accept", direction = "in", protocol = "udp", destination_ports = "53" }]"#;

#[test]
fn drop_rules_stop_only_what_they_match() -> Result<()> {
    let lab = TestLab::up(3, &[OUTBOUND_RULES])?;
    let excepted = UdpFlow::open(&lab, subscriber(2, 5000), server(1, 6000))?;
    UdpFlow::open(&lab, subscriber(1, 5000), server(1, 6064))?;
    let other_protocol = UdpFlow::open(&lab, subscriber(1, 5001), server(1, 25))?;
    TcpFlow::open(&lab, subscriber(1, 5002), server(1, 26))?.exchange()?;
    expect_drops(&lab)?;

    let owner = lab.owner_of(other_protocol.inside)?;
    lab.cluster().kill(owner)?;
    lab.cluster().wait_until_protected_without(owner)?;
    excepted.expect_alive()?;
    other_protocol.expect_alive()?;
    expect_drops(&lab)
}

#[test]
fn an_accept_rule_lets_flows_open_from_outside() -> Result<()> {
    let lab = TestLab::calm(3, &["nat.enabled=false", INBOUND_RULES])?;
    let (open, closed, remote) = (subscriber(1, 53), subscriber(1, 54), server(1, 5000));
    let (caller, service) = (udp(&lab, Side::Outside, remote)?, udp(&lab, Side::Inside, open)?);
    assert_eq!(deliver(&caller, open, &service)?, remote);
    assert_eq!(deliver(&service, remote, &caller)?, open);
    expect_blocked(&caller, closed, &udp(&lab, Side::Inside, closed)?)
}

fn expect_drops(lab: &TestLab) -> Result<()> {
    let client = udp(lab, Side::Inside, subscriber(1, 0))?;
    for remote in [server(1, 6063), server(66, 53)] {
        expect_blocked(&client, remote, &udp(lab, Side::Outside, remote)?)?;
    }
    let _listener = listen(lab, Side::Outside, server(1, 25))?;
    let error =
        connect(lab, Side::Inside, subscriber(1, 0), server(1, 25), QUIET).expect_err("port 25 is open");
    assert_eq!(error.downcast_ref::<io::Error>().map(io::Error::kind), Some(ErrorKind::TimedOut), "{error}");
    Ok(())
}
