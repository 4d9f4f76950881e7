//! What must be true of how a worker treats its queues: nothing stale goes on, and none is starved.

use std::time::Duration;

use keel_state::{Channel, Member};

use super::sockets::{Flood, Sockets, Step};
use crate::spy::Deed;
use crate::{Promise, Verdict, broken};

/// The longest that an overloaded worker may go on with rounds that do not read the wire.
const WIRE_WAITS_AT_MOST: Duration = Duration::from_millis(155);

/// For the half of a round that reads.
pub fn check_reads(member: Member, sockets: &Sockets, step: &Step, deeds: &[Deed]) -> Verdict {
    let node = member.node;
    let taken_up = deeds.iter().filter(|deed| matches!(deed, Deed::Met(_) | Deed::Steered(..))).count();
    if taken_up > step.fresh_packets {
        return broken(
            Promise::FailClosed,
            format!("node {node} took a packet for new that had queued too long"),
        );
    }
    let may_wait = if sockets.flood == Some(Flood::Junk) { Duration::ZERO } else { WIRE_WAITS_AT_MOST };
    if sockets.now.since(sockets.wire_read_at) > may_wait || sockets.siblings_read_at != sockets.now {
        return broken(Promise::Recovery, format!("node {node} let its peers' socket starve another queue"));
    }
    Ok(())
}

/// For either half.
pub fn check_sends(member: Member, sockets: &Sockets, step: &Step, hold: Duration) -> Verdict {
    let mut handed_off = step.sent.iter().filter(|datagram| datagram.channel == Some(Channel::HandOff));
    match handed_off.any(|datagram| sockets.now.since(datagram.written_at) > hold) {
        true => {
            broken(Promise::FailClosed, format!("node {} handed off a packet after a stall", member.node))
        }
        false => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use keel_state::testing::member;
    use keel_state::{Side, Time};

    use super::super::sockets::{Arrival, Inbox};
    use super::*;
    use crate::Overrides;
    use crate::setup::Traffic;
    use crate::spy::Notebook;
    use crate::world::World;

    #[test]
    fn the_wire_is_served_in_an_endless_overload_however_short_the_hold() {
        for hold_ms in [20, 100, 200, 900] {
            let (mut world, notebook) =
                (World::new(0, Overrides::default(), Traffic::Plain), Notebook::default());
            world.setup.engine.hold = Duration::from_millis(hold_ms);
            let mut worker = world.new_worker(member(0), 0, 1, &notebook);
            worker.sockets.flood = Some(Flood::Overload);
            for millis in 1..=3000 {
                let now = Time::default() + Duration::from_millis(millis);
                worker.sockets.now = now;
                if millis % 100 == 0 && millis <= 2000 {
                    worker.sockets.queue_packet(
                        Arrival { came: now, stamped: now },
                        Side::Inside,
                        vec![0; 20],
                    );
                }
                worker.core.receive(&mut worker.sockets, &mut Inbox::default());
            }
            assert_eq!(notebook.take().len(), 20, "with a hold of {hold_ms} ms");
        }
    }
}
