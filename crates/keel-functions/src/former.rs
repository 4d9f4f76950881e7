//! The TCP connection that another has replaced on the same ports, although it had not ended.
//!
//! Late copies of an earlier handshake look just like a new one, and only the ends know which connection they have. So the
//! one that was replaced is kept in a record of its own, for as long as it would have lasted in the flow's. A segment that
//! fits only the former connection makes the two change places. No single segment then decides anything for good.

use keel_packet::tcp::{Kind, Segment};
use keel_packet::{Headers, Transport};
use keel_state::{Side, Slot};

use crate::flow::Class;
use crate::tcp::Verdict;
use crate::{Flow, State, mapping};

/// The record of `class` with the ends of `record`, and nothing else.
fn beside(record: &Flow, class: Class) -> Flow {
    Flow::aside(class, record.protocol_number(), [record.inside(), record.external(), record.remote()])
}

fn of(state: &mut State<'_>, flow: &Flow) -> Option<(Slot, Flow)> {
    flow.has_former().then(|| mapping::find(state, Side::Inside, &beside(flow, Class::Former))).flatten()
}

/// Whether the `former` connection may be the true one. Once the flow's has opened, only a segment that is believed says so.
fn may_be_true(state: &State<'_>, former: &Flow, flow: &Flow) -> bool {
    !state.is_overdue(former) && (former.is_contested() || !flow.tcp.has_opened())
}

/// The flow with its former connection, and that one's slot, if the packet belongs there. Unless it `is_believed`, that
/// connection must still be in question.
#[cold]
pub(crate) fn resumed(
    state: &mut State<'_>,
    flow: &Flow,
    side: Side,
    headers: &Headers,
    is_believed: bool,
) -> Option<(Slot, Flow)> {
    let Transport::Tcp(segment) = &headers.transport else { return None };
    let fits = |mut record: Flow| !state.is_overdue(&record) && record.track(side, segment) == Verdict::Fits;
    let is_syn = segment.acknowledgement.is_none() && segment.kind != Kind::Rst;
    if is_syn || fits(*flow) && !flow.tcp.is_ambiguous() {
        return None;
    }
    let (slot, former) = of(state, flow)?;
    let may_resume = if is_believed { !state.is_overdue(&former) } else { may_be_true(state, &former, flow) };
    let mut resumed = flow.with_connection_of(&former);
    resumed.set_has_former(true);
    (may_resume && { resumed }.track(side, segment) == Verdict::Fits).then_some((slot, resumed))
}

/// Puts the connection of `flow` in the `slot` of the one that has been [resumed], and that one in `flow`.
pub(crate) fn give_way(state: &mut State<'_>, slot: Slot, flow: &mut Flow, resumed: Flow) {
    let former = state.get(slot).with_connection_of(flow);
    // To take one of two answers is only to complete the handshake.
    let is_contested = flow.tcp.has_opened() || resumed.tcp.has_opened();
    state.update(slot, &former.contested(is_contested));
    *flow = resumed;
}

/// Undoes [`give_way`] if the `segment` that made `flow` of `resumed` had no new data, as a late copy has not.
///
/// The flow's own record so has the connection that last made progress, and that is the one to keep if a third comes.
#[cold]
pub(crate) fn settle(
    state: &mut State<'_>,
    mut resumed: Flow,
    flow: &mut Flow,
    side: Side,
    segment: &Segment,
) {
    let has_moved = segment.payload_len > 0 && flow.tcp.end_of(side) != resumed.tcp.end_of(side);
    if let Some((slot, former)) = of(state, flow).filter(|_| !has_moved)
        && former.tcp.carries_data()
        && former.tcp.is_past_syn()
        && !state.is_overdue(&former)
    {
        let displaced = flow.with_connection_of(&former);
        give_way(state, slot, flow, displaced);
        flow.set_has_former(true);
    }
}

/// Keeps what is worth keeping now that `new` has taken the record of `old`. That is `old` itself only if `keeps_old`, for
/// which there must be room. A former connection is not given up for one that never opened, or has ended.
#[cold]
pub(crate) fn replace(state: &mut State<'_>, old: &Flow, new: &mut Flow, keeps_old: bool) {
    let earlier = of(state, old);
    let keeps_earlier = earlier.is_some_and(|(_, former)| {
        may_be_true(state, &former, old) && !former.tcp.has_ended() && !old.tcp.carries_data()
    });
    if keeps_old && !keeps_earlier {
        let mut former = beside(old, Class::Former).with_connection_of(old).charged_like(new);
        former.tcp.forget_syn();
        state.put(earlier.map(|(slot, _)| slot), &former).expect("the caller has checked for room");
    } else if let Some((slot, _)) = earlier.filter(|_| !keeps_earlier) {
        state.remove(slot);
    }
    new.set_has_former(keeps_old || keeps_earlier);
}

/// Forgets the former connection of the flow in `slot`, which is about to end.
pub(crate) fn discard(state: &mut State<'_>, slot: Slot) {
    let flow = state.get(slot);
    if let Some((slot, _)) = of(state, &flow) {
        expire(state, slot);
    }
}

/// Removes the former connection in `slot`.
#[cold]
pub(crate) fn expire(state: &mut State<'_>, slot: Slot) {
    let sought = beside(&state.get(slot), Class::Flow);
    state.remove(slot);
    let (slot, mut flow) = mapping::find(state, Side::Inside, &sought).expect("it does not outlive its flow");
    flow.set_has_former(false);
    state.update(slot, &flow);
}

/// For a flow whose connection has timed out: lets it go on with its former one, and returns whether that may be true.
#[cold]
pub(crate) fn fall_back(state: &mut State<'_>, slot: Slot, flow: &Flow) -> bool {
    let former = of(state, flow).map(|(_, former)| former);
    let former = former.filter(|former| may_be_true(state, former, flow) && !former.tcp.has_ended());
    former.inspect(|former| {
        let mut resumed = flow.with_connection_of(former);
        resumed.set_has_former(true);
        state.update(slot, &resumed);
    });
    discard(state, slot);
    former.is_some()
}
