//! The packets and the questions that come after a policy is in force, and before each page of its `--rejudge`.

use std::net::Ipv6Addr;

use keel_functions::{Flow, Note, Protocol, Wide};
use keel_state::ShardId;
use keel_state::Side::Outside;

use crate::packet::{Packet, Segment, Step, has_ports};
use crate::rig::{Rig, explain};

/// No story has so many.
const NEW_CONNECTION: u32 = 2000;

/// Returns how many flows were ended, and whether any of the subscribers that have `moved` to another shard was called on an old port.
pub fn rejudge(rig: &mut Rig<Wide>, moved: &[String]) -> (usize, bool) {
    let mut was_called = false;
    let ended = rig.rejudge_amid(|rig, waiting| {
        for flow in waiting.iter().filter(|it| it.is_flow() && !it.is_resting()) {
            ask_about(rig, flow);
            if flow.external() != flow.inside() && moved.contains(&flow.inside().ip().to_string()) {
                was_called |= call(rig, flow);
            }
        }
    });
    (ended, was_called)
}

fn from_far_end(flow: &Flow<Wide>, step: Step) -> Packet {
    let ([_, to, from], protocol) = (flow.listed_ends(), flow.protocol());
    let segment = Segment { step, connection: NEW_CONNECTION, is_clients: step == Step::Syn };
    Packet { protocol, realm: None, from, to, segment: (protocol == Protocol::Tcp).then_some(segment) }
}

/// A command may have an older policy than the node, and so ask any shard. Only the subscriber's own answers.
fn ask_about(rig: &mut Rig<Wide>, flow: &Flow<Wide>) {
    let (plan, address) = (rig.pair.owner().function().plan().clone(), flow.inside().ip());
    for shard in (0..plan.shards()).map(ShardId) {
        rig.pair.transact(shard, |function, state| {
            let is_answered = function.account_of(state, address).is_some();
            if let Some(its_own) = plan.shard_of_inside(address).filter(|_| address.is_ipv4()) {
                assert_eq!(is_answered, shard == its_own, "whether shard {shard} tells of {address}");
            }
        });
    }
    for packet in [Step::Syn, Step::SynAck, Step::Ack].map(|step| from_far_end(flow, step)) {
        if packet.from.is_ipv4() == packet.to.is_ipv4() {
            explain(rig, Outside, &packet.bytes(Ipv6Addr::UNSPECIFIED));
        }
    }
}

/// The far end tries to open a flow from another port. Returns whether it could try.
fn call(rig: &mut Rig<Wide>, flow: &Flow<Wide>) -> bool {
    let opened = |rig: &Rig<Wide>| rig.pair.owner().function().notes().get(Note::FlowsOpened);
    let (mut packet, before) = (from_far_end(flow, Step::Syn), opened(rig));
    packet.from.set_port(9);
    rig.pair.parks = false;
    if has_ports(packet.protocol) {
        let (left, _) = rig.outcome(Outside, &packet.bytes(Ipv6Addr::UNSPECIFIED));
        assert_eq!((left, opened(rig)), (vec![], before), "a shard opens a flow for another's subscriber");
    }
    has_ports(packet.protocol)
}
