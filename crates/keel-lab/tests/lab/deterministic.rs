//! A migration from nftables, as docs/operate/migrating.md has it.

use std::fs;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::process::Command;

use anyhow::Result;
use keel_lab::addresses::Side;
use keel_lab::system::wait;

use crate::apply::apply;
use crate::support::sockets::{TcpFlow, UdpFlow};
use crate::support::{TestLab, server, subscriber};

const RATIO: u8 = 32;
const PORTS: u16 = 2016;
const HOSTS: [u8; 4] = [1, 40, 70, 127];

/// Where the old box has a subscriber of 100.64.0.0/25.
fn place_of(host: u8) -> (Ipv4Addr, u16) {
    (Ipv4Addr::new(198, 18, 8, host / RATIO), 1024 + u16::from(host % RATIO) * PORTS)
}

fn is_in_place(host: u8, external: SocketAddrV4) -> bool {
    let (address, first) = place_of(host);
    *external.ip() == address && external.port().checked_sub(first).is_some_and(|it| it < PORTS)
}

/// The inside router becomes the old box, with a link of its own to the outside router.
fn start_old_box(lab: &TestLab) -> Result<()> {
    let [inside, outside] = [Side::Inside, Side::Outside].map(|side| lab.router(side));
    inside.ip(&format!(
        "link add old up type veth peer name old netns {}
         address add 169.254.8.1/30 dev old
         route add default via 169.254.8.2 table 8
         rule add from 100.64.0.0/26 to 198.19.0.0/16 table 8
         rule add from 100.64.0.64/26 to 198.19.0.0/16 table 8",
        outside.name()
    ))?;
    outside.ip("link set old up
                address add 169.254.8.2/30 dev old
                route add 198.18.8.0/31 via 169.254.8.1
                route add 198.18.8.2/31 via 169.254.8.1")?;
    let rules = String::from_iter((0..128).map(|host| {
        let (address, first) = place_of(host);
        let last = first + (PORTS - 1);
        format!("oifname old ip saddr 100.64.0.{host} meta l4proto {{ tcp, udp }} snat to {address}:{first}-{last}\n")
    }));
    let table =
        format!("table ip old {{ chain out {{ type nat hook postrouting priority srcnat\n{rules} }}; }}");
    inside.run(Command::new("nft").arg(table)).map(drop)
}

#[test]
fn prefixes_move_from_nftables_with_their_ports_and_are_named_through_a_kill_and_a_new_layout() -> Result<()>
{
    let lab = TestLab::up(3, &["log.directory=blocks", "log.backlog=10000", "nat.port_rest_s=1"])?;
    start_old_box(&lab)?;
    let open = |host, port| UdpFlow::open(&lab, subscriber(host, port), server(host, port));
    let on_old_box = HOSTS.map(|host| open(host, 1)).into_iter().collect::<Result<Vec<_>>>()?;
    assert!(HOSTS.iter().zip(&on_old_box).all(|(&host, flow)| is_in_place(host, flow.external)));

    let rows = (0..128).map(|host| (host, place_of(host)));
    let rows = rows.map(|(host, (address, first))| {
        format!("100.64.0.{host},{address},{first},{}\r\n", first + (PORTS - 1))
    });
    fs::write(
        lab.cluster().site().path("old.csv"),
        format!("inside,external,first_port,last_port\r\n{}", String::from_iter(rows)),
    )?;
    let lay_out = |prefix, addresses, layout| {
        let pools = format!("nat.pools=[{{name='old', addresses=['{addresses}']}}]");
        let class =
            format!("subscribers.classes=[{{name='old', prefixes=['{prefix}'], pool='old', {layout}}}]");
        wait::until("the layout to be in force", || apply(&lab, &[&pools, &class], "--yes --rejudge"))
    };
    let hand_over = |prefix, addresses| {
        lab.router(Side::Outside).ip(&format!("route delete {addresses}"))?;
        lab.router(Side::Inside).ip(&format!("rule delete from {prefix} to 198.19.0.0/16 table 8"))
    };
    lay_out("100.64.0.0/26", "198.18.8.0/31", "deterministic_table='old.csv'")?;
    hand_over("100.64.0.0/26", "198.18.8.0/31")?;
    let first = TcpFlow::open(&lab, subscriber(40, 2), server(40, 2))?;
    assert!(is_in_place(40, first.external));
    on_old_box[2].expect_alive()?;

    let formula = "deterministic=[{inside='100.64.0.0/25', external='198.18.8.0/30'}]";
    lay_out("100.64.0.0/25", "198.18.8.0/30", formula)?;
    hand_over("100.64.0.64/26", "198.18.8.2/31")?;
    let flows = HOSTS.map(|host| open(host, 3)).into_iter().collect::<Result<Vec<_>>>()?;
    lab.kill_and_wait(wait::until("the owner", || lab.owner_of(subscriber(40, 2)))?)?;
    first.exchange()?;
    for (host, flow) in HOSTS.into_iter().zip(&flows) {
        flow.expect_alive()?;
        assert!(is_in_place(host, flow.external) && is_in_place(host, open(host, 4)?.external));
        let (address, first) = place_of(host);
        let had = format!("100.64.0.{host} had {address}:{first}-{} from", first + (PORTS - 1));
        lab.expect_answer(&["who", &flow.external.to_string()], &had)?;
        lab.expect_answer(&["who", "--subscriber", &format!("100.64.0.{host}")], &had)?;
    }
    let idle = SocketAddrV4::new(place_of(9).0, place_of(9).1 + 100).to_string();
    let before = jiff::Timestamp::now().to_string();
    lab.expect_answer(&["who", &idle, "--at", &before, "--tolerance", "0"], "100.64.0.9 had")?;

    lay_out("100.64.0.0/25", "198.18.8.0/30", &formula.replace("}]", ", ports=1024}]"))?;
    let moved = open(40, 5)?.external;
    assert_eq!(((moved.port() - 1024) / 1024, *moved.ip()), (8, place_of(40).0));
    first.exchange()?;
    lab.expect_answer(&["who", &first.external.to_string(), "--tolerance", "0"], "100.64.0.40 had")?;
    // An address takes up its new layout when the last flow that is in the way has gone.
    lab.keel(&["flows", "kill", "--subscriber", "100.64.0.1", "--yes"])?;
    lab.expect_answer(&["who", &idle, "--tolerance", "0"], "100.64.0.17 had")?;
    let archive = lab.cluster().site().path("blocks").display().to_string();
    lab.expect_answer(
        &["who", &idle, "--at", &before, "--tolerance", "0", "--archive", &archive],
        "100.64.0.9 had",
    )
}

#[test]
fn who_names_a_layouts_subscribers_as_soon_as_apply_has_ended() -> Result<()> {
    let lab = TestLab::calm(3, &["log.directory=blocks", "log.backlog=10000"])?;
    for steps in 1..=4 {
        let list = |each: fn(u8) -> String| Vec::from_iter((0..steps).map(each)).join(", ");
        let (prefixes, addresses) = (
            list(|step| format!("'100.64.{step}.0/24'")),
            list(|step| format!("'198.18.8.{}/29'", 8 * step)),
        );
        let layout =
            "{inside='100.64.0.0/16', external='198.18.8.0-198.18.15.255', subscribers_per_address=32}";
        let class = format!(
            "subscribers.classes=[{{name='old', prefixes=[{prefixes}], pool='old', deterministic=[{layout}]}}]"
        );
        apply(
            &lab,
            &[&format!("nat.pools=[{{name='old', addresses=[{addresses}]}}]"), &class],
            "--yes --rejudge",
        )?;
        let mut keel = lab.cluster().keel()?;
        keel.args(["who", "--json", "--subscriber", &format!("100.64.{}.255", steps - 1)]);
        let answer = crate::support::json_of(&lab.cluster().admin().enter(|| Ok(keel.output()?))?)?;
        assert_eq!(answer["holders"][0]["address"], format!("198.18.8.{}", 8 * steps - 1), "{answer}");
    }
    Ok(())
}
