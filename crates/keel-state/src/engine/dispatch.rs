//! Takes a burst's packets down their paths, in a loop for each kind of packet.
//!
//! Kinds come mixed at random, so a branch on each packet's would be mispredicted half of the time. Different flows may so change
//! places within a burst. The packets of one record never do, and none passes a packet that has no kind, such as a fragment.

use std::hint::select_unpredictable;

use arrayvec::ArrayVec;
use keel_stages::Stage;

use super::burst::{BURST, Staged};
use super::{Engine, Role, Shard};
use crate::owner::Packet;
use crate::{BurstFunction, ClassifiedBy, Event, KINDS, Record, Slot, Time};

/// Each [plain kind](BurstFunction::PLAIN_KINDS) has a loop for runs of one flow, and one for packets that come alone, which do not pay for a run's loop. They take
/// their turns by their numbers. Last, under this number, come the remaining packets in the order that they came.
const IN_ORDER: usize = 2 * KINDS;
/// Records share so many notes of the latest loop that has one of their packets.
const NOTES: usize = 8 * BURST;

/// It is given the place of the first packet of each run that it is to take.
type Loop<F> = for<'p, 'a> fn(&mut Engine<F>, Time, &mut [Staged<'p, 'a, F>], &[u8]);
/// Such places, for each turn.
type Turns = [ArrayVec<u8, BURST>; IN_ORDER + 1];

impl<'a, F: BurstFunction> Staged<'_, 'a, F> {
    #[inline(always)]
    fn parts<const ANY_PARKED: bool>(&mut self) -> (Packet<'_, 'a>, &ClassifiedBy<F>) {
        (Packet { bytes: self.bytes, is_parked: ANY_PARKED && self.is_parked }, &self.class)
    }
}

impl<F: BurstFunction> Engine<F> {
    /// The `heads` are the first packets of its runs.
    #[inline(always)]
    pub(super) fn dispatch<const ANY_PARKED: bool>(
        &mut self,
        now: Time,
        burst: &mut [Staged<'_, '_, F>],
        heads: &[u8],
    ) {
        let _stage = Stage::Dispatch.enter();
        // Packets with buffers come in runs, from one ring. Any in a burst that begins without one may be copied.
        let loops = match burst.first() {
            None => return,
            Some(first) if !ANY_PARKED && first.bytes.has_buffer() => const { &loops::<F, false, true>() },
            Some(_) => const { &loops::<F, ANY_PARKED, false>() },
        };
        let mut turns = Turns::default();
        self.sort_by_kind(burst, heads, &mut turns);
        for (run, heads) in loops.iter().zip(&turns).filter(|(_, heads)| !heads.is_empty()) {
            run(self, now, burst, heads);
        }
        for &at in &turns[IN_ORDER] {
            match self.loop_for(&burst[usize::from(at)]).and_then(|number| loops.get(number)) {
                Some(run) => run(self, now, burst, &[at]),
                None => self.process_run(now, run_at(burst, at)),
            }
        }
    }

    /// The number of a run's own loop, if it has a kind. Without a guess, or if its kind is never plain, that is [`IN_ORDER`].
    #[inline(always)]
    fn loop_for(&self, Staged { class, guess, followers, .. }: &Staged<'_, '_, F>) -> Option<usize> {
        let kind = self.function.ordinary_kind(&class.parsed)?;
        let has_loop = (F::PLAIN_KINDS >> kind & 1 != 0) & guess.slot().is_some();
        Some(select_unpredictable(has_loop, 2 * kind + usize::from(*followers == 0), IN_ORDER))
    }

    /// Gives each run the turn of its own loop, unless it would then overtake a packet that it must not.
    #[inline(never)]
    fn sort_by_kind(&self, burst: &[Staged<'_, '_, F>], heads: &[u8], turns: &mut Turns) {
        let mut latest = [0u8; NOTES];
        for (sorted, &at) in heads.iter().enumerate() {
            let staged = &burst[usize::from(at)];
            let Some(own) = self.loop_for(staged) else {
                return turns[IN_ORDER].extend(heads[sorted..].iter().copied());
            };
            let latest = &mut latest[(staged.guess.to_bits() as usize + 37 * staged.shard.index()) % NOTES];
            *latest = select_unpredictable(own as u8 >= *latest, own as u8, IN_ORDER as u8);
            turns[usize::from(*latest)].push(at);
        }
    }

    /// One of the [`loops`], which has the registers to itself.
    fn fast_path<const KIND: usize, const IS_RUN: bool, const ANY_PARKED: bool, const IN_BUFFERS: bool>(
        &mut self,
        now: Time,
        burst: &mut [Staged<'_, '_, F>],
        heads: &[u8],
    ) {
        if F::PLAIN_KINDS >> KIND & 1 == 0 {
            unreachable!("no run is given to a kind that is never plain");
        }
        let _stage = Stage::FastPath.enter();
        for &at in heads {
            let run =
                if IS_RUN { run_at(burst, at) } else { std::slice::from_mut(&mut burst[usize::from(at)]) };
            let [first, rest @ ..] = run else { continue };
            let (Some(slot), Role::Owner(owner)) =
                (first.guess.slot(), &mut self.shards[first.shard.index()].role)
            else {
                unreachable!("it has a guess, and no role changes in the middle of a burst")
            };
            let function = &mut self.function;
            let done = owner.process_plain(
                slot,
                KIND,
                IN_BUFFERS,
                first.parts::<ANY_PARKED>(),
                rest.iter_mut().map(Staged::parts::<ANY_PARKED>),
                #[inline(always)]
                |found, class, copy| {
                    if !found.record.has_key(class.index, class.key, KIND) {
                        return None;
                    }
                    let (side, added) = function.process_plain(found, &class.parsed, copy)?;
                    Some((side, added, function.take_splice()))
                },
            );
            if done < run.len() {
                std::hint::cold_path();
                self.process_run(now, &mut run[done..]);
            }
        }
    }

    /// For a run that is not plain. Each packet changes its record in place if it can, and else takes the general path.
    #[inline(never)]
    fn process_run(&mut self, now: Time, mut run: &mut [Staged<'_, '_, F>]) {
        while !run.is_empty() {
            let done = self.process_in_place(run);
            if done == 0 {
                self.process(now, &mut run[0]);
            }
            run = &mut run[done.max(1)..];
        }
    }

    /// Returns how many of a run's first packets it has dealt with.
    #[inline(always)]
    fn process_in_place(&mut self, run: &mut [Staged<'_, '_, F>]) -> usize {
        let [first, rest @ ..] = run else { return 0 };
        let (function, role) = (&mut self.function, &mut self.shards[first.shard.index()].role);
        let (Some(slot), Some(kind), Role::Owner(owner)) =
            (first.guess.slot(), function.ordinary_kind(&first.class.parsed), role)
        else {
            return 0;
        };
        let _stage = Stage::FastPath.enter();
        owner.process_in_place(
            slot,
            kind,
            first.parts::<true>(),
            rest.iter_mut().map(Staged::parts::<true>),
            #[inline(always)]
            |found, class, copy| {
                let is_right = found.record.has_key(class.index, class.key, kind);
                let side =
                    if is_right { function.process_in_place(found, &class.parsed, copy) } else { None };
                Some((side?, function.take_splice()))
            },
        )
    }

    /// The general path.
    #[inline(never)]
    fn process(&mut self, now: Time, staged: &mut Staged<'_, '_, F>) {
        let (shard, guess) = (staged.shard, staged.guess.slot());
        let _stage = if guess.is_none() { Stage::Opening } else { Stage::General }.enter();
        let (packet, class) = staged.parts::<true>();
        let Shard { role: Role::Owner(owner), refuses_until, .. } = &mut self.shards[shard.index()] else {
            return;
        };
        if let Err(event) = owner.admit(packet.bytes) {
            return self.events.count(event);
        }
        let store = &owner.store;
        let is_right =
            |slot: &Slot| store.get(*slot).is_some_and(|record| record.key(class.index) == class.key);
        let found =
            guess.filter(is_right).or_else(|| store.find(class.index, class.key, store.hash(class.key)));
        if found.is_none()
            && let Some(side) = self.function.origin_of_new_flow(&class.parsed)
            && !self.refusal.admits(&self.function, side, packet.bytes, now < *refuses_until)
        {
            self.function.note_refused(side, packet.bytes);
            return self.events.count(Event::DropOverloaded);
        }
        let held = owner.process(now, packet, |state, copy| {
            Ok((self.function.process(state, &class.parsed, found, copy)?, self.function.take_splice()))
        });
        held.unwrap_or_else(|reason| match reason {
            Some(reason) => self.drops.count(reason),
            None => self.events.count(Event::DropRefused),
        });
    }
}

/// By their numbers. They are compiled three times, so that plain copies do not pay for what parked packets need, nor those in
/// buffers for either.
const fn loops<F: BurstFunction, const ANY_PARKED: bool, const IN_BUFFERS: bool>() -> [Loop<F>; IN_ORDER] {
    macro_rules! of_kinds {
        ($($kind:literal)*) => {
            [$(
                Engine::fast_path::<$kind, true, ANY_PARKED, IN_BUFFERS>,
                Engine::fast_path::<$kind, false, ANY_PARKED, IN_BUFFERS>,
            )*]
        };
    }
    of_kinds!(0 1 2 3 4 5 6 7)
}

/// The packet at this place, and its followers.
#[inline(always)]
fn run_at<'b, 'p, 'a, F: BurstFunction>(
    burst: &'b mut [Staged<'p, 'a, F>],
    at: u8,
) -> &'b mut [Staged<'p, 'a, F>] {
    let from_here = &mut burst[usize::from(at)..];
    let followers = usize::from(from_here[0].followers);
    &mut from_here[..=followers]
}
