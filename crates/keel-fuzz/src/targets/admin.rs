//! A command's request, decoded and then applied to a shard as a node would.

use std::hint::black_box;

use keel::admin::Filter;
use keel_functions::Protocol;
use keel_node::admin::Request;
use keel_state::{ShardId, Side, Slot};

use crate::rigs::middlebox::{self, BOTH, CLIENT, SERVER};

pub fn run(input: &[u8]) {
    let Ok(Request::Flows { shard, from, selection, .. }) = postcard::from_bytes(input) else { return };
    let Some(filter) = Filter::of(&selection) else { return };
    let mut pair = middlebox::pair(&BOTH, 1);
    pair.send(Side::Inside, &middlebox::udp(CLIENT));
    if let Some(store) = pair.owner().store(shard) {
        black_box(store.records_from(from).filter(|(_, flow)| filter.admits(&BOTH, shard, flow)).count());
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let filter = Filter {
        forwards: true,
        forbidden: true,
        subscriber: Some(std::net::IpAddr::V4(*CLIENT.ip()).into()),
        external: Some(([198, 18, 0, 1].into(), None)),
        remote: Some(((*SERVER.ip()).into(), Some(SERVER.port()))),
        protocol: Some(Protocol::Udp),
        resting: false,
    };
    let requests = [
        Request::Status,
        Request::Flows { shard: ShardId(0), from: Slot(0), selection: filter.selection(), kill: false },
    ];
    requests.iter().map(|request| postcard::to_allocvec(request).expect("a request can be encoded")).collect()
}
