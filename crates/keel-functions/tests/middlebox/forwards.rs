//! Static port forwards.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddrV4};

use keel_functions::DropReason::{self, NoFlow, PoolFull, Rule};
use keel_functions::Happening::{self, Assigned, Released};
use keel_functions::{Outcome, Plan, Policy, Sinks};
use keel_state::Side::{Inside, Outside};
use keel_state::{ShardId, Slot};

use crate::block_log::deliver;
use crate::explain::explain;
use crate::rig::{Rig, settings};
use crate::wire::{CLIENT, SERVER, Tcp, ends, subscriber, udp, with_port};

/// Three blocks of four ports, from 65523, and one port left over.
const FEW_PORTS: &str = "nat.first_port = 65523\n nat.port_block = 4\n log.directory = 'unused'\n";
/// Below the blocks, in one, and above them.
const PORTS: [u16; 3] = [80, 65524, 65535];

pub fn external(port: u16) -> SocketAddrV4 {
    SocketAddrV4::new(Ipv4Addr::new(198, 18, 0, 1), port)
}

pub fn listing(forwards: &[(&str, SocketAddrV4, SocketAddrV4)]) -> String {
    let entries = forwards.iter().map(|(protocol, external, inside)| {
        format!("{{ protocol = '{protocol}', external = '{external}', inside = ' {inside} ' }},")
    });
    format!("{FEW_PORTS} nat.forwards = [{}]\n", String::from_iter(entries))
}

fn to(port: u16, inside: SocketAddrV4) -> String {
    listing(&[("udp", external(port), inside)])
}

/// As the node does by itself.
fn take_up(rig: &mut Rig) {
    for forward in rig.pair.owner().function().plan().forwards().to_vec() {
        rig.pair.transact(ShardId(0), |function, state| _ = function.take_up(state, &forward));
    }
}

pub fn logged(rig: &mut Rig) -> Vec<(Happening, String, u16)> {
    deliver(rig, Sinks::DISK)
        .iter()
        .map(|it| (it.happening, it.subscriber.to_string(), it.block.port()))
        .collect()
}

pub fn wait(rig: &mut Rig, seconds: usize) {
    (0..seconds).for_each(|_| rig.wait(1.0));
}

#[test]
fn anybody_reaches_a_forward_also_after_a_takeover() {
    for (port, mapping) in
        PORTS.into_iter().flat_map(|port| [(port, "per-flow"), (port, "endpoint-independent")])
    {
        let forwards = listing(&[("TCP", external(port), CLIENT), ("tcp", external(81), CLIENT)]);
        let mut rig = Rig::new(&format!("{forwards} nat.mapping = '{mapping}'"));
        assert_eq!(rig.inbound(&udp(SERVER, external(port))), Err(NoFlow));
        assert_eq!(rig.inbound(&Tcp::syn(1).between(SERVER, external(port))), Ok(CLIENT));
        rig.take_over();
        assert_eq!(rig.outbound(&Tcp::syn(9).ack(2).between(CLIENT, SERVER)), Ok(external(port)));
        assert_eq!(rig.inbound(&Tcp::syn(1).between(with_port(SERVER, 1), external(81))), Ok(CLIENT));
        assert_eq!(rig.outbound(&Tcp::syn(9).ack(2).between(CLIENT, with_port(SERVER, 1))), Ok(external(81)));
        assert_eq!(
            rig.inbound(&Tcp::syn(1).between(SERVER, external(81))),
            Err(NoFlow),
            "the answers would look alike"
        );
        assert_eq!(rig.outbound(&Tcp::syn(1).between(CLIENT, with_port(SERVER, 2))), Ok(external(port)));
        let (left, _) = rig.outcome(Inside, &Tcp::syn(1).between(subscriber(9, 9), external(port)));
        assert_eq!((left[0].0, ends(&left[0].1).1), (Inside, CLIENT));
    }
}

#[test]
fn no_other_flow_gets_a_port_of_its_block_even_before_it_has_a_record() {
    for (is_taken_up, user) in [(false, 9), (false, 7), (true, 9), (true, 7)] {
        let mut rig = Rig::new(&(to(65524, CLIENT) + "nat.block_limit = 3"));
        is_taken_up.then(|| take_up(&mut rig));
        let ports = BTreeSet::from_iter((1..=8).map(|port| rig.open(subscriber(user, port)).unwrap().port()));
        assert_eq!((ports, rig.open(subscriber(user, 9))), ((65527..=65534).collect(), Err(PoolFull)));
        assert_eq!(rig.inbound(&udp(SERVER, external(65524))), Ok(CLIENT));
    }
}

#[test]
fn a_forward_waits_for_the_flows_in_its_block_and_ends_none() {
    let (mut rig, other) = (Rig::new(FEW_PORTS), subscriber(9, 9));
    let taken = rig.open(other).unwrap();
    let plan = rig.apply(&to(taken.port(), CLIENT));
    let (block, knock) = (plan.block_around(taken.port()), udp(with_port(SERVER, 1), taken));
    take_up(&mut rig);
    assert_eq!([rig.inbound(&knock), rig.inbound(&udp(SERVER, taken))], [Err(NoFlow), Ok(other)]);
    assert!(explain(&mut rig, Outside, &knock).forward.unwrap().waits);
    assert_ne!(plan.block_around(rig.open(with_port(other, 1)).unwrap().port()), block);
    rig.wait(301.0);
    assert_ne!(plan.block_around(rig.open(other).unwrap().port()), block, "not even its own resting port");
    assert_eq!(rig.inbound(&knock), Err(NoFlow));
    rig.wait(121.0);
    let explanation = explain(&mut rig, Outside, &knock);
    assert!(!explanation.forward.unwrap().waits && matches!(explanation.outcome, Outcome::Forwarded { .. }));
    assert_eq!([rig.inbound(&knock), rig.inbound(&udp(SERVER, taken))], [Ok(CLIENT); 2]);
}

#[test]
fn a_port_changes_hands_only_after_its_flows_and_its_rest_and_the_log_says_so() {
    for (port, block) in PORTS.into_iter().zip([80, 65523, 65535]) {
        let (mut rig, heir) = (Rig::new(&to(port, CLIENT)), subscriber(9, 9));
        let event = |happening, end: SocketAddrV4| (happening, end.ip().to_string(), block);
        take_up(&mut rig);
        assert_eq!(logged(&mut rig), [event(Assigned, CLIENT)]);
        wait(&mut rig, 500);
        let (old, new) = (udp(SERVER, external(port)), udp(with_port(SERVER, 1), external(port)));
        assert_eq!(rig.inbound(&old), Ok(CLIENT));
        rig.apply(&to(port, heir));
        rig.take_over();
        wait(&mut rig, 200);
        assert_eq!([rig.inbound(&new), rig.inbound(&old)], [Err(NoFlow), Ok(CLIENT)]);
        wait(&mut rig, 419);
        assert_eq!(
            (rig.inbound(&new), rig.inbound(&old), logged(&mut rig)),
            (Err(NoFlow), Err(NoFlow), vec![])
        );
        wait(&mut rig, 12);
        assert_eq!(rig.inbound(&old), Ok(heir));
        assert_eq!(logged(&mut rig), [event(Released, CLIENT), event(Assigned, heir)]);
    }
}

#[test]
fn a_forward_that_is_put_back_works_at_once_and_another_subscriber_waits_in_any_protocol() {
    for port in PORTS {
        let mut rig = Rig::new(&to(port, CLIENT));
        take_up(&mut rig);
        rig.apply(&listing(&[("tcp", external(port), subscriber(9, 9))]));
        wait(&mut rig, 10);
        assert_eq!(rig.inbound(&udp(SERVER, external(port))), Err(NoFlow));
        assert_eq!(rig.inbound(&Tcp::syn(1).between(SERVER, external(port))), Err(NoFlow));
        rig.apply(&to(port, CLIENT));
        assert_eq!(rig.inbound(&udp(SERVER, external(port))), Ok(CLIENT));
        rig.apply(FEW_PORTS);
        wait(&mut rig, 440);
        logged(&mut rig);
        assert_eq!(rig.records(), []);
    }
}

#[test]
fn its_subscribers_new_flows_have_its_address_which_is_not_released_under_it() {
    let pool = "nat.pool = ['198.18.0.0/31']\n";
    let mut rig = Rig::new(&format!("{FEW_PORTS}{pool}"));
    let old = rig.open(with_port(CLIENT, 1)).unwrap();
    let forwarded = SocketAddrV4::new((old.ip().to_bits() ^ 1).into(), 80);
    rig.apply(&(listing(&[("udp", forwarded, CLIENT)]) + pool));
    assert_eq!(
        (rig.open(with_port(CLIENT, 1)), rig.open(with_port(CLIENT, 2)).unwrap().ip()),
        (Ok(old), forwarded.ip())
    );
    wait(&mut rig, 430);
    assert_eq!(rig.inbound(&udp(SERVER, forwarded)), Ok(CLIENT));
    rig.apply(&format!("{FEW_PORTS} nat.pool = ['{}']", old.ip()));
    assert_eq!(rig.release().draining().len(), 1);
    wait(&mut rig, 440);
    assert_eq!(rig.release().draining(), []);
}

#[test]
fn a_log_that_begins_later_has_the_forwards_too() {
    let mut rig = Rig::new(&(to(80, CLIENT) + "log.enabled = false"));
    take_up(&mut rig);
    let plan = rig.apply(&to(80, CLIENT));
    let left = |rig: &Rig| rig.pair.owner().store(ShardId(0)).unwrap().derived().left_of_log_switch(&plan);
    let (slot, _) = rig.pair.owner().store(ShardId(0)).unwrap().records_from(Slot(0)).next().unwrap();
    assert_eq!(left(&rig), 1);
    rig.pair.transact(ShardId(0), |function, state| function.switch_log(state, slot).unwrap());
    assert_eq!((left(&rig), logged(&mut rig)), (0, vec![(Assigned, CLIENT.ip().to_string(), 80)]));
}

#[test]
fn rules_judge_what_comes_to_a_forward() {
    let rule = "firewall.rules = [{ action = 'drop', direction = 'in', source_ports = 443, destination = '100.64.0.7' }]";
    let mut rig = Rig::new(&(to(80, CLIENT) + rule));
    assert_eq!(rig.pair.owner().function().plan().dead_rules(), [""; 0]);
    assert_eq!(
        [SERVER, with_port(SERVER, 1)].map(|it| rig.inbound(&udp(it, external(80)))),
        [Err(Rule), Ok(CLIENT)]
    );
}

#[test]
fn a_forward_that_cannot_work_is_refused() {
    let (first, elsewhere) = (("udp", external(65524), CLIENT), |text: &str| text.parse().unwrap());
    for (second, words) in [
        (
            ("udp", external(65524), with_port(CLIENT, 1)),
            "is udp 198.18.0.1:65524 to 100.64.0.7:5000; choose another port",
        ),
        (("tcp", external(65526), subscriber(9, 9)), "ports 65523-65526 go to one subscriber"),
        (("udp", elsewhere("198.18.0.0:80"), CLIENT), "a subscriber has one external address"),
        (
            ("udp", elsewhere("198.18.9.9:80"), subscriber(9, 9)),
            r#"has the pool "default", which does not give that out"#,
        ),
        (("udp", external(80), SERVER), "which is not in `subscribers.prefixes`"),
    ] {
        let error = Plan::new(settings(&(listing(&[first, second]) + "nat.pool = ['198.18.0.0/31']")), 1)
            .unwrap_err()
            .to_string();
        assert!(error.starts_with("`nat.forwards[1].") && error.contains(words), "{error}");
    }
    let plan = |forwards: &[_]| {
        Plan::new(settings(&(listing(forwards) + "nat.pool = ['198.18.0.0/30']")), 2).unwrap()
    };
    let (running, wanted) = (plan(&[]), plan(&[("udp", elsewhere("198.18.0.3:80"), subscriber(0, 1))]));
    let error = Policy::steps(&running, &wanted).unwrap_err().to_string();
    assert!(error.ends_with("is not in the shard of 100.64.0.0; use an address in 198.18.0.0/31"), "{error}");
    assert!([0, 1].iter().all(|&shard| wanted.forwards_in(ShardId(shard)).is_empty()));
}

#[test]
fn the_ports_of_an_old_connection_let_no_new_one_through_a_forward_that_is_gone() {
    let forward_to = |inside| listing(&[("tcp", external(80), inside)]);
    for (policy, opens) in
        [(forward_to(CLIENT), true), (FEW_PORTS.to_owned(), false), (forward_to(subscriber(9, 9)), false)]
    {
        let mut rig = Rig::new(&forward_to(CLIENT));
        rig.inbound(&Tcp::syn(1).between(SERVER, external(80))).unwrap();
        rig.outbound(&Tcp::syn(9).ack(2).between(CLIENT, SERVER)).unwrap();
        rig.apply(&policy);
        for segment in [Tcp::at(2).ack(10), Tcp::rst(2).ack(10)] {
            assert_eq!(rig.inbound(&segment.between(SERVER, external(80))), Ok(CLIENT));
        }
        let again = rig.inbound(&Tcp::syn(1_000_000).between(SERVER, external(80)));
        assert_eq!(again.is_ok(), opens, "{policy}");
    }
}

#[test]
fn a_free_port_in_its_own_subscribers_block_works_at_once() {
    let mut rig = Rig::new(FEW_PORTS);
    let own = rig.open(CLIENT).unwrap();
    rig.apply(&listing(&[("tcp", own, CLIENT)]));
    assert_eq!(rig.inbound(&Tcp::syn(1).between(SERVER, own)), Ok(CLIENT));
}

/// Makes a whole connection between the client and the server, and returns its external end. The server opens it if it is `called`.
pub fn converse(rig: &mut Rig, called: Option<SocketAddrV4>, first: u32) -> Result<SocketAddrV4, DropReason> {
    let (opener, external) = match called {
        Some(external) => {
            (Outside, rig.inbound(&Tcp::syn(first).between(SERVER, external)).map(|_| external)?)
        }
        None => (Inside, rig.outbound(&Tcp::syn(first).between(CLIENT, SERVER))?),
    };
    let (next, last) = (first + 1, first + 2);
    let rest = [
        Tcp::syn(first).ack(next),
        Tcp::fin(next).ack(next),
        Tcp::fin(next).ack(last),
        Tcp::at(last).ack(last),
    ];
    for (segment, side) in rest.into_iter().zip([opener.opposite(), opener].repeat(2)) {
        let (from, to) = if side == Inside { (CLIENT, SERVER) } else { (SERVER, external) };
        rig.send(side, &segment.between(from, to))?;
    }
    Ok(external)
}

#[test]
fn an_ended_flow_does_not_keep_its_ends_from_a_new_forward() {
    for mapping in ["per-flow", "endpoint-independent"].map(|it| format!("nat.mapping = '{it}'")) {
        for is_called in [true, false] {
            let mut rig = Rig::new(&format!("{FEW_PORTS}{mapping}"));
            rig.open(CLIENT).unwrap();
            rig.end_flows(|_| true);
            converse(&mut rig, None, 1).unwrap();
            rig.apply(&(listing(&[("udp", external(80), CLIENT), ("tcp", external(80), CLIENT)]) + &mapping));
            if is_called {
                assert_eq!(rig.inbound(&udp(SERVER, external(80))), Ok(CLIENT));
            }
            assert_eq!(rig.open(CLIENT), Ok(external(80)));
            assert_eq!(converse(&mut rig, is_called.then_some(external(80)), 1_000_000), Ok(external(80)));
            assert_eq!(rig.records().iter().filter(|it| it.is_resting()).count(), 2, "the old ports rest");
        }
    }
}

#[test]
fn a_removed_forward_gives_its_port_to_no_new_connection_of_its_subscriber() {
    for mapping in ["per-flow", "endpoint-independent"].map(|it| format!("nat.mapping = '{it}'")) {
        let (mut rig, heir) =
            (Rig::new(&(listing(&[("tcp", external(80), CLIENT)]) + &mapping)), subscriber(9, 9));
        assert_eq!(converse(&mut rig, None, 1), Ok(external(80)));
        rig.apply(&(listing(&[("tcp", external(80), heir)]) + &mapping));
        assert_ne!(converse(&mut rig, None, 1_000_000).unwrap(), external(80));
        wait(&mut rig, 130);
        assert_eq!(rig.inbound(&Tcp::syn(1).between(SERVER, external(80))), Ok(heir));
    }
}

#[test]
fn former_connections_that_have_expired_keep_no_port() {
    let mut rig = Rig::new(&listing(&[("tcp", external(80), CLIENT)]));
    // Its last FIN is never acknowledged, so the next connection keeps it as a former one.
    rig.outbound(&Tcp::syn(1).between(CLIENT, SERVER)).unwrap();
    rig.inbound(&Tcp::syn(1).ack(2).between(SERVER, external(80))).unwrap();
    rig.outbound(&Tcp::fin(2).ack(2).between(CLIENT, SERVER)).unwrap();
    rig.inbound(&Tcp::fin(2).ack(3).between(SERVER, external(80))).unwrap();
    let is_refused_at = |rig: &mut Rig, first: u32| {
        let external = rig.outbound(&Tcp::syn(first).between(CLIENT, SERVER)).unwrap();
        rig.inbound(&Tcp::rst(0).ack(first + 1).between(SERVER, external)).unwrap();
        external
    };
    rig.apply(FEW_PORTS);
    wait(&mut rig, 200);
    assert_eq!(is_refused_at(&mut rig, 1_000_000), external(80));
    wait(&mut rig, 50);
    assert!(rig.records().iter().any(|it| it.is_flow() && it.has_former()));
    assert_ne!(is_refused_at(&mut rig, 2_000_000), external(80));
}

#[test]
fn a_caller_whose_connection_is_over_reaches_another_forward_to_the_same_port() {
    let mut rig = Rig::new(&listing(&[("tcp", external(80), CLIENT), ("tcp", external(443), CLIENT)]));
    for (first, port) in [(5_000_000, 80), (9_000_000, 443), (1, 80)] {
        assert_eq!(converse(&mut rig, Some(external(port)), first), Ok(external(port)));
    }
    rig.apply(FEW_PORTS);
    wait(&mut rig, 380);
    logged(&mut rig);
    assert_eq!(rig.records(), []);
}

/// The subscriber's FIN came after so many bytes, and the caller has acknowledged none of that.
pub fn closed_but_for(len: usize) -> Rig {
    let mut rig = Rig::new(&listing(&[("tcp", external(80), CLIENT), ("tcp", external(443), CLIENT)]));
    rig.inbound(&Tcp::syn(0).between(SERVER, external(80))).unwrap();
    rig.outbound(&Tcp::syn(0).ack(1).between(CLIENT, SERVER)).unwrap();
    rig.inbound(&Tcp::fin(1).ack(1).between(SERVER, external(80))).unwrap();
    send_and_close(&mut rig, len);
    rig
}

pub fn send_and_close(rig: &mut Rig, len: usize) {
    let data = (0..len).step_by(1024).map(|at| Tcp::at(1 + at as u32).data((len - at).min(1024)));
    for segment in data.chain([Tcp::fin(1 + len as u32)]) {
        assert_eq!(rig.outbound(&segment.ack(2).between(CLIENT, SERVER)), Ok(external(80)));
    }
}

#[test]
fn a_caller_of_another_forward_lets_the_last_data_be_sent_again_and_answered() {
    let answers = |len| [(len, Tcp::at(2).ack(len as u32 + 2)), (len, Tcp::rst(2))];
    for (len, answer) in [9, 2048, 4096].into_iter().flat_map(answers) {
        let (mut rig, syn) = (closed_but_for(len), Tcp::syn(9_000_000).between(SERVER, external(443)));
        assert_eq!(rig.inbound(&syn), Ok(CLIENT));
        send_and_close(&mut rig, len);
        rig.inbound(&answer.between(SERVER, external(80))).unwrap();
        assert_eq!(rig.inbound(&syn), Ok(CLIENT));
    }
}

#[test]
fn a_syn_that_passes_just_before_a_closed_connection_times_out_can_be_answered() {
    let mut rig = closed_but_for(0);
    rig.inbound(&Tcp::at(2).ack(2).between(SERVER, external(80))).unwrap();
    rig.wait(239.5);
    rig.inbound(&Tcp::syn(9_000_000).between(SERVER, external(80))).unwrap();
    rig.wait(2.0);
    let answer = Tcp::syn(7_000_000).ack(9_000_001).between(CLIENT, SERVER);
    assert_eq!(rig.outbound(&answer), Ok(external(80)), "the record has gone meanwhile");
}

#[test]
fn a_rejudge_ends_what_came_in_by_a_forward_that_is_gone() {
    let open = "nat.mapping = 'endpoint-independent'\n nat.filtering = 'endpoint-independent'";
    for port in PORTS {
        for (policy, ended) in
            [(to(port, CLIENT), 0), (FEW_PORTS.to_owned(), 1), (to(port, with_port(CLIENT, 1)), 1)]
        {
            let (mut rig, other) = (Rig::new(&(to(port, CLIENT) + open)), subscriber(9, 9));
            let knocks = [external(port), rig.open(other).unwrap()].map(|it| udp(with_port(SERVER, 1), it));
            assert_eq!(knocks.each_ref().map(|it| rig.inbound(it)), [Ok(CLIENT), Ok(other)]);
            rig.apply(&(policy + open));
            assert_eq!(rig.rejudge(), ended);
            assert_eq!(knocks.map(|it| rig.inbound(&it).is_ok()), [ended == 0, true]);
        }
    }
}
