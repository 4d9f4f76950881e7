//! Where the [`Stream`]s of a control connection's flow are kept.
//!
//! A late copy of a handshake looks like a new connection, so the flow may have [former] ones that live. Each has a stream of its own,
//! and a segment belongs to the one whose numbers are nearest.

use std::time::Duration;

use keel_packet::Protocol;
use keel_packet::tcp::Segment;
use keel_state::{Format, ShardTime, Side, Slot};
use zerocopy::transmute;

use super::stream::Stream;
use crate::flow::{Class, Typed, contents};
use crate::{Flow, Layout, State, former, mapping};

/// How many a stream takes.
pub(crate) const RECORDS: usize = 2;
/// They have their flow's ends, a permit's class, and one of these pairs of numbers for a protocol: the stream's *place*.
const PLACES: [[u8; RECORDS]; 1 + former::PLACES] = [[2, 3], [130, 131], [132, 133], [134, 135], [136, 137]];
/// They look this often whether their flow is still there.
const REVIEW: Duration = Duration::from_secs(60);
/// No client has so many bytes of commands on their way.
const FARTHEST: u32 = 1 << 20;

contents! {
    /// Half of a [`Stream`].
    struct Half {
        front: [u8; 16],
        deadline: ShardTime,
        back: [u8; 24],
    }
}

impl<L: Layout> Flow<L> {
    /// Whether the record has half of a stream of FTP's commands.
    pub(crate) fn is_half_of_stream(&self) -> bool {
        self.class() == Class::Permit && PLACES.as_flattened().contains(&self.protocol_number())
    }
}

impl Half {
    fn new(bytes: [u8; 40], deadline: ShardTime) -> Self {
        let [a, b, c, d, e]: [[u8; 8]; 5] = transmute!(bytes);
        Self { front: transmute!([a, b]), deadline, back: transmute!([c, d, e]) }
    }

    fn bytes(self) -> [u8; 40] {
        let ([a, b], [c, d, e]): ([[u8; 8]; 2], [[u8; 8]; 3]) =
            (transmute!(self.front), transmute!(self.back));
        transmute!([a, b, c, d, e])
    }
}

/// The streams of a `flow`, each after its place.
fn all<L: Layout>(state: &mut State<'_, L>, flow: &Flow<L>) -> Vec<(usize, Stream)> {
    let mut half = |number| {
        let (_, record) = Typed::<Half, L>::find(state, Side::Inside, &flow.beside(Class::Permit, number))?;
        (record.external() == flow.external()).then(|| record.contents().bytes())
    };
    let streams = PLACES.into_iter().enumerate();
    streams
        .filter_map(|(place, [first, second])| Some((place, transmute!([half(first)?, half(second)?]))))
        .collect()
}

/// The one that is nearest to a `number` of the client's bytes, as the end on `side` counts them, and how far it is.
fn nearest(streams: &[(usize, Stream)], side: Side, number: u32) -> Option<(u32, (usize, Stream))> {
    streams.iter().map(|&it| (it.1.distance_to(side, number), it)).min_by_key(|&(distance, _)| distance)
}

/// The stream that a `segment` from `side` belongs to, after its place, if the gateway has seen that connection open.
pub(crate) fn find<L: Layout>(
    state: &mut State<'_, L>,
    flow: &Flow<L>,
    side: Side,
    segment: &Segment,
) -> Option<(usize, Stream)> {
    let number = if side == Side::Inside { segment.sequence } else { segment.acknowledgement? };
    let (distance, found) = nearest(&all(state, flow), side, number)?;
    (distance <= FARTHEST || !flow.has_former()).then_some(found)
}

/// A new one needs room.
pub(crate) fn store<L: Layout>(state: &mut State<'_, L>, flow: &Flow<L>, place: usize, stream: Stream) {
    let halves: [[u8; 40]; RECORDS] = transmute!(stream);
    for (half, bytes) in PLACES[place].into_iter().zip(halves) {
        let keys = flow.beside(Class::Permit, half);
        let found = mapping::find(state, Side::Inside, &keys);
        let deadline = found.map_or(state.now().after(REVIEW), |(_, it)| it.deadline);
        let record = Typed::new(keys, Half::new(bytes, deadline));
        state.put(found.map(|(slot, _)| slot), &record).expect("the caller has checked for room");
    }
}

/// For a `flow` whose connection is opening: removes the streams that have either of its keys, but for those of its former connections.
/// Returns the places that are then vacant.
pub(crate) fn clear<L: Layout>(state: &mut State<'_, L>, flow: &Flow<L>, format: Format) -> Vec<usize> {
    let (streams, formers) = (all(state, flow), Vec::from_iter(former::slots(state, flow)));
    let ends = formers.into_iter().map(|slot| state.get(slot).tcp.end_of(Side::Inside));
    let kept = ends.filter_map(|end| nearest(&streams, Side::Outside, end).filter(|it| it.0 <= FARTHEST));
    let kept = Vec::from_iter(kept.map(|(_, (place, _))| place));
    let vacant = match format.runtime {
        // That format has one place.
        ..17 => vec![0],
        _ => Vec::from_iter((0..PLACES.len()).filter(|place| !kept.contains(place))),
    };
    for half in vacant.iter().flat_map(|&place| PLACES[place]) {
        for side in [Side::Inside, Side::Outside] {
            if let Some((slot, _)) = mapping::find(state, side, &flow.beside(Class::Permit, half)) {
                state.remove(slot);
            }
        }
    }
    vacant
}

/// For half of a stream that is due.
pub(crate) fn review<L: Layout>(state: &mut State<'_, L>, slot: Slot, record: Flow<L>) {
    match mapping::find(state, Side::Inside, &record.beside(Class::Flow, Protocol::Tcp as u8)) {
        Some((_, flow)) if !flow.is_resting() => {
            state.update(slot, &record.with_deadline(state.now().after(REVIEW)))
        }
        _ => state.remove(slot),
    }
}
