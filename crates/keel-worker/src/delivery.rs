//! Adds up what a worker has got done, for its node to compare with its peers.

use keel_cluster::Delivery;
use keel_state::{BurstFunction, Engine, Event};

/// A refusal is work too. Without those, a worker that is flooded would seem slow.
const HANDLED: [Event; 7] = [
    Event::PacketsReleased,
    Event::PacketsHandedOff,
    Event::PacketsReplaced,
    Event::PacketsConsumed,
    Event::DropOverloaded,
    Event::DropOverShare,
    Event::DropShardResting,
];
const DROPPED_FOR_TIME: [Event; 3] = [Event::DropShed, Event::DropQueuedInStall, Event::DropStale];

/// Adds the engine's counts to what the rounds have `measured`.
pub(crate) fn delivery<F: BurstFunction>(engine: &Engine<F>, measured: Delivery) -> Delivery {
    let sum = |events: &[Event]| events.iter().map(|&event| engine.events().get(event)).sum::<u64>();
    let forbidden: u64 = engine.drops().iter().map(|(_, count)| count).sum();
    Delivery { handled: sum(&HANDLED) + forbidden, dropped: sum(&DROPPED_FOR_TIME), ..measured }
}
