//! Every packet that a worker has read is sent, still held, or counted as dropped (rule 21).

use keel_state::Member;

use crate::parts::core::either;
use crate::parts::node::Worker;
use crate::parts::sockets::Passed;
use crate::{Promise, Verdict, broken};

/// For the end of any round. What came from the wire and went to it is counted by the sockets, and not by the engine.
pub fn check(member: Member, worker: &Worker) -> Verdict {
    let Passed { from_wire, to_wire } = worker.sockets.passed;
    match either!(&worker.core, it => it.engine.unaccounted(from_wire, to_wire)) {
        0 => Ok(()),
        packets => {
            let counts: Vec<_> = either!(&worker.core, it => {
                it.engine.events().iter().chain(it.engine.drops().iter()).filter(|&(_, n)| n > 0).collect()
            });
            broken(
                Promise::Accounting,
                format!(
                    "node {} cannot account for {packets} packets: it read {from_wire}, sent {to_wire}, and counted {counts:?}",
                    member.node
                ),
            )
        }
    }
}
