//! A running cluster gives a subscriber a whole address, and another a range of ports.

use std::net::SocketAddrV4;
use std::time::Duration;

use anyhow::Result;
use keel_lab::addresses::Side;
use keel_lab::system::wait;

use crate::apply::apply;
use crate::support::programs::expect_output;
use crate::support::sockets::{UdpFlow, connect, deliver, expect_blocked, listen, udp};
use crate::support::{TestLab, server, subscriber};

#[test]
fn any_address_goes_to_any_subscriber_and_is_served_through_a_kill() -> Result<()> {
    let lab = TestLab::up(3, &["log.directory=blocks", "log.backlog=10000"])?;
    let open = |host, port| UdpFlow::open(&lab, subscriber(host, port), server(host, port));
    let (old, neighbour) = (open(1, 1)?, open(3, 1)?);
    let mut settings = vec![
        "nat.pools=[{name='static', addresses=['198.18.9.0/30']}]".to_owned(),
        "firewall.rules=[{action='drop', direction='in', destination_ports=23}]".to_owned(),
        format!(
            "nat.forwards=[{{protocol='udp', external='{}:500', inside='100.64.0.3:7000', ports=50}}]",
            neighbour.external.ip()
        ),
        "nat.one_to_one=[{external='198.18.9.2', inside='100.64.0.1'}]".to_owned(),
    ];
    let change =
        |settings: &[String], flag| apply(&lab, &Vec::from_iter(settings.iter().map(String::as_str)), flag);
    wait::until("a new address to be given", || change(&settings, "--yes"))?;
    let at = |port| SocketAddrV4::new([198, 18, 9, 2].into(), port);
    let own = open(1, 53)?;
    assert_eq!(own.external, at(53));

    lab.kill_and_wait(wait::until("the owner", || lab.owner_of(own.inside))?)?;
    [&old, &own].into_iter().try_for_each(UdpFlow::expect_alive)?;
    let (stranger, web) =
        (udp(&lab, Side::Outside, server(9, 9))?, listen(&lab, Side::Inside, subscriber(1, 80))?);
    connect(&lab, Side::Outside, server(9, 1), at(80), Duration::from_secs(9))?;
    assert_eq!(web.accept()?.1, server(9, 1).into());
    expect_output(&lab.host(Side::Outside), "ping -c 1 -W 1 -I 198.19.0.9 198.18.9.2", &["1 received"])?;
    expect_blocked(&stranger, at(23), &udp(&lab, Side::Inside, subscriber(1, 23))?)?;
    deliver(
        &stranger,
        SocketAddrV4::new(*neighbour.external.ip(), 549),
        &udp(&lab, Side::Inside, subscriber(3, 7049))?,
    )?;
    lab.expect_answer(&["who", "198.18.9.2:40000"], "100.64.0.1 had 198.18.9.2:0-65535 from")?;

    // The address stays in its shard, so its next subscriber goes there.
    let shard_of = |flow: &UdpFlow| lab.keel(&["subscriber", &flow.inside.ip().to_string(), "--json"]);
    let shard_of =
        |flow| anyhow::Ok(serde_json::from_str::<serde_json::Value>(&shard_of(flow)?)?["shard"].clone());
    let next = open(4, 1)?;
    assert_ne!(shard_of(&next)?, shard_of(&own)?);
    settings[3] = settings[3].replace("100.64.0.1", "100.64.0.4");
    let error = change(&settings, "--yes").expect_err("it ends flows").to_string();
    assert!(error.contains("--rejudge"), "{error}");
    wait::until("the address to change hands", || change(&settings, "--yes --rejudge"))?;
    assert_eq!(open(4, 2222)?.external, at(2222));
    lab.expect_answer(&["who", "198.18.9.2:2222", "--tolerance", "0"], "100.64.0.4 had")?;
    lab.expect_answer(&["who", "198.18.9.2:53", "--tolerance", "0"], "100.64.0.1 had")
}
