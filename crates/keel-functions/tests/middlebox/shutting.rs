//! Commands shut a port for good, however fast new callers come.

use std::net::SocketAddrV4;
use std::ops::ControlFlow;

use keel_functions::{Flow, FormerFlows, Handover};
use keel_state::{ShardId, Slot};

use crate::pcp;
use crate::rig::Rig;
use crate::wire::{self, CLIENT, SERVER, Tcp};

fn sharing(filtering: &str) -> String {
    format!("nat.mapping = 'endpoint-independent'\nnat.filtering = '{filtering}'")
}

/// Each call is from a new port of the server's address.
struct Callers {
    rig: Rig,
    port: SocketAddrV4,
    calls: u16,
}

impl Callers {
    fn of(mut rig: Rig, open: impl Fn(&mut Rig) -> SocketAddrV4) -> Self {
        let port = open(&mut rig);
        let mut callers = Self { rig, port, calls: 1000 };
        assert!((0..20).all(|_| callers.call()));
        callers
    }

    fn at_mapping(settings: &str) -> Self {
        Self::of(Rig::new(settings), |rig| rig.open(CLIENT).unwrap())
    }

    fn call(&mut self) -> bool {
        self.calls += 1;
        self.rig.inbound(&wire::udp(wire::with_port(SERVER, self.calls), self.port)).is_ok()
    }

    fn kill(&mut self, is_chosen: impl Fn(&Flow) -> bool, takeover_at: usize) {
        let store = self.rig.pair.owner().store(ShardId(0)).unwrap();
        let page = Vec::from_iter(store.records_from(Slot(0)).map(|(_, it)| *it).filter(is_chosen));
        self.end_page(page, takeover_at);
    }

    /// As a node does, with two calls before each of its first steps.
    fn end_page(&mut self, page: Vec<Flow>, takeover_at: usize) {
        let mut steps = 0;
        for record in page {
            for step in 0.. {
                (0..2).filter(|_| steps < 100).for_each(|_| _ = self.call());
                if steps == takeover_at {
                    self.rig.take_over();
                }
                steps += 1;
                let mut next = ControlFlow::Break(());
                self.rig.pair.transact(ShardId(0), |function, state| {
                    if step == 0 {
                        function.end(state, &record);
                    }
                    next = function.next_flow_of(state, &record, step);
                    if let ControlFlow::Continue(Some(flow)) = next {
                        assert!(function.end(state, &flow));
                    }
                });
                if next.is_break() {
                    break;
                }
            }
        }
    }
}

#[test]
fn a_kill_shuts_a_port_that_callers_keep_open_for_each_other() {
    for takeover_at in [0, 3, usize::MAX] {
        let leased =
            Callers::of(Rig::new(pcp::ON), |rig| pcp::granted(rig, &pcp::map(CLIENT, 0, 600)).unwrap().0);
        let mapped =
            ["endpoint-independent", "address-dependent"].map(|it| Callers::at_mapping(&sharing(it)));
        for mut callers in mapped.into_iter().chain([leased]) {
            callers.kill(|it| it.is_flow() || it.counts_flows() && !it.is_permit(), takeover_at);
            assert_eq!((callers.call(), callers.rig.live_flows()), (false, 0));
        }
    }
}

#[test]
fn the_subscribers_next_flow_opens_the_port_again() {
    let mut callers = Callers::at_mapping(&sharing("endpoint-independent"));
    callers.kill(|it| it.is_flow() || it.counts_flows(), usize::MAX);
    callers.port = callers.rig.open(CLIENT).unwrap();
    assert!(callers.call());
}

#[test]
fn a_kill_of_one_remote_address_shuts_only_that_out() {
    let mut callers = Callers::at_mapping(&sharing("address-dependent"));
    let other = |port| SocketAddrV4::new([203, 0, 113, 9].into(), port);
    callers.rig.outbound(&wire::udp(CLIENT, other(1))).unwrap();
    assert!((2..50).all(|port| callers.rig.inbound(&wire::udp(other(port), callers.port)).is_ok()));
    callers.kill(|it| (it.is_flow() || it.counts_flows()) && it.remote().ip() == SERVER.ip(), usize::MAX);
    assert_eq!((callers.call(), callers.rig.live_flows()), (false, 49));
    assert_eq!(callers.rig.inbound(&wire::udp(other(50), callers.port)), Ok(CLIENT));
}

#[test]
fn a_callers_closed_connection_ends_with_its_port() {
    let mut rig = Rig::new(&sharing("endpoint-independent"));
    let port = rig.outbound(&Tcp::syn(1).between(CLIENT, SERVER)).unwrap();
    let listed = rig.records();
    let caller = wire::with_port(SERVER, 7);
    rig.inbound(&Tcp::syn(100).between(caller, port)).unwrap();
    rig.outbound(&Tcp::syn(500).ack(101).between(CLIENT, caller)).unwrap();
    rig.inbound(&Tcp::fin(101).ack(501).between(caller, port)).unwrap();
    rig.outbound(&Tcp::fin(501).ack(102).between(CLIENT, caller)).unwrap();
    rig.inbound(&Tcp::at(102).ack(502).between(caller, port)).unwrap();
    let mut callers = Callers { rig, port, calls: 0 };
    callers.kill(|it| listed.iter().any(|known| known.remote() == it.remote()), usize::MAX);
    assert!(callers.rig.inbound(&Tcp::syn(9).between(wire::with_port(SERVER, 8), port)).is_err());
}

#[test]
fn no_caller_outlasts_a_rejudge_that_forbids_it() {
    for change in [
        "firewall.rules = [{ action = 'drop', direction = 'in' }]",
        "subscribers.prefixes = ['100.65.0.0/16']",
    ] {
        let Callers { mut rig, port, mut calls } = Callers::at_mapping(&sharing("endpoint-independent"));
        rig.apply(&format!("{}\n{change}", sharing("endpoint-independent")));
        rig.rejudge_amid(|rig, _| {
            calls += 1;
            assert!(rig.inbound(&wire::udp(wire::with_port(SERVER, calls), port)).is_err());
        });
        assert_eq!(rig.rejudge(), 0);
    }
}

#[test]
fn a_flood_of_callers_does_not_outrun_a_change_of_customer() {
    let mut callers =
        Callers::at_mapping(&format!("subscribers.max_sessions = 9\n{}", sharing("endpoint-independent")));
    let mut handover = Handover::new((*CLIENT.ip()).into(), FormerFlows::All);
    for _ in 0..100 {
        callers.rig.hand_over(ShardId(0), &mut handover, 1);
        (0..2).for_each(|_| _ = callers.call());
    }
    assert!(handover.is_done() && !callers.call());
}

#[test]
fn what_was_listed_on_one_address_ends_nothing_that_the_port_has_since_opened_on_another() {
    let settings =
        |more| format!("{}\nnat.pool = ['198.18.0.0/31']\n{more}", sharing("endpoint-independent"));
    let mut callers = Callers::at_mapping(&settings(String::new()));
    let (old, page) = (callers.port, callers.rig.records());
    callers.rig.apply(&settings(format!("nat.exclude = ['{}']", old.ip())));
    callers.kill(|it| it.is_flow() || it.counts_flows(), usize::MAX);
    callers.port = callers.rig.open(CLIENT).unwrap();
    assert_ne!(callers.port.ip(), old.ip());
    for is_mapping in [true, false] {
        let before = callers.rig.records();
        callers.end_page(
            page.iter().copied().filter(|it| it.counts_flows() == is_mapping).collect(),
            usize::MAX,
        );
        let is_live = |it: &&Flow| it.is_flow() && !it.is_resting();
        let after = callers.rig.records();
        assert!(before.iter().filter(is_live).all(|it| after.contains(it)), "{is_mapping}");
    }
    assert!(callers.call());
}
