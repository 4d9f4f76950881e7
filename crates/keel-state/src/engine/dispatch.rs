//! Takes a burst's packets down their paths, in a loop for each [turn](BurstFunction::TURNS).
//!
//! Different flows may so change places within a burst. The packets of one record never do: those that find it by one index have one
//! key and so one turn. No packet passes one for another index that has [the same tie](BurstFunction::tie), or one that has no kind, such as a fragment.

use std::hint::select_unpredictable;

use keel_stages::Stage;

use super::burst::{BURST, Staged};
use super::{Engine, Role, Shard};
use crate::owner::{Owner, Packet};
use crate::run::Run;
use crate::{BurstFunction, ClassifiedBy, Event, KINDS, Output, Record, Slot, Time};

/// The last turn is that of the packets which seem to have no record, or whose kind has no turn.
const LAST: usize = KINDS;

/// Packets for one index come in runs if they are from rings. After a shorter run than this, they are taken to come mixed.
const LONG_RUN: usize = 24;

/// It is given the places of the packets that it is to take.
type Loop<F> = for<'p, 'a> fn(&mut Engine<F>, Time, &mut [Staged<'p, 'a, F>], &[u8]);

/// For each turn, the places of its packets.
struct Turns {
    places: [[u8; BURST]; LAST + 1],
    lens: [usize; LAST + 1],
}

/// Tells when two packets that are sorted together might find one record by different indexes.
struct Ties {
    /// By a hash of a packet's tie: the `stretch` of the last such packet, with its index in the low bits.
    marks: [u16; 1 << Self::BITS],
    stretch: u16,
}

impl Ties {
    const BITS: u32 = 10;
    const INDEX_BITS: u32 = 7;

    fn begin_stretch(&mut self) {
        self.stretch += 1 << Self::INDEX_BITS;
    }

    /// Notes a packet, and returns whether it may join the stretch.
    #[inline(always)]
    fn admit(&mut self, index: usize, tie: u32) -> bool {
        let mark = self.stretch | index as u16;
        let last = std::mem::replace(
            &mut self.marks[(tie.wrapping_mul(0x9e37_79b1) >> (u32::BITS - Self::BITS)) as usize],
            mark,
        );
        (last ^ mark).wrapping_sub(1) >= (1 << Self::INDEX_BITS) - 1
    }
}

impl<'a, F: BurstFunction> Staged<'_, 'a, F> {
    #[inline(always)]
    fn parts(&mut self) -> (Packet<'_, 'a>, &ClassifiedBy<F>) {
        (Packet { bytes: self.bytes, is_parked: self.is_parked }, &self.class)
    }
}

impl<F: BurstFunction> Engine<F> {
    #[inline(never)]
    pub(super) fn dispatch(
        &mut self,
        now: Time,
        mut burst: &mut [Staged<'_, '_, F>],
        output: &mut impl Output,
    ) {
        let _stage = Stage::Dispatch.enter();
        // Packets with buffers come in runs. Any in a burst that begins without one are copied.
        let in_buffers = burst.first().is_some_and(|first| first.bytes.has_buffer());
        if in_buffers {
            let (packets, bytes) = (burst.len(), burst.iter().map(|staged| staged.bytes.len()).sum());
            self.tell_owners(|owner| owner.begin_burst(packets, bytes));
        }
        let loops = if in_buffers { const { &loops::<F, true>() } } else { const { &loops::<F, false>() } };
        let mut turns = Turns { places: [[0; BURST]; LAST + 1], lens: [0; LAST + 1] };
        let mut ties = None;
        while let [first, ..] = burst {
            let mut taken = 1;
            if self.function.ordinary_kind(&first.class.parsed).is_none() {
                self.process(now, first);
            } else {
                if ties.is_none() {
                    let index = first.class.index;
                    taken = self.sort_into_turns(burst, &mut turns, |class| class.index == index);
                    if taken < LONG_RUN && burst.get(taken).is_some_and(|next| next.class.index != index) {
                        ties = Some(Ties { marks: [0; _], stretch: 0 });
                    }
                }
                if let Some(ties) = &mut ties {
                    const { assert!(F::Record::INDEXES <= 1 << Ties::INDEX_BITS) };
                    ties.begin_stretch();
                    taken = self.sort_into_turns(burst, &mut turns, |class| {
                        ties.admit(class.index, self.function.tie(class))
                    });
                }
                for ((take, places), len) in loops.iter().zip(&turns.places).zip(turns.lens) {
                    if len > 0 {
                        take(self, now, &mut burst[..taken], &places[..len]);
                    }
                }
            }
            burst = &mut burst[taken..];
        }
        if in_buffers {
            let _stage = Stage::Release.enter();
            self.tell_owners(|owner| owner.end_burst(output));
        }
    }

    #[inline(always)]
    fn tell_owners(&mut self, mut tell: impl FnMut(&mut Owner<F::Record, F::Derived>)) {
        for id in &self.active {
            if let Role::Owner(owner) = &mut self.shards[id.index()].role {
                tell(owner);
            }
        }
    }

    /// Sorts the packets up to the first that has no kind or that it may not `admit`, and returns how many they are.
    #[inline(never)]
    fn sort_into_turns(
        &self,
        burst: &[Staged<'_, '_, F>],
        turns: &mut Turns,
        mut admit: impl FnMut(&ClassifiedBy<F>) -> bool,
    ) -> usize {
        let of_kinds: &[u8; KINDS] = const {
            let (mut of_kinds, mut kind) = ([LAST as u8; KINDS], 0);
            while kind < KINDS {
                if let Some(turn) = F::TURNS[kind] {
                    assert!(
                        matches!(F::TURNS[turn], Some(own) if own == turn),
                        "a turn is named by a kind that takes it"
                    );
                    of_kinds[kind] = turn as u8;
                }
                kind += 1;
            }
            &{ of_kinds }
        };
        turns.lens = [0; LAST + 1];
        for (at, Staged { class, guess, .. }) in burst.iter().enumerate() {
            let Some(kind) = self.function.ordinary_kind(&class.parsed) else { return at };
            if !admit(class) {
                return at;
            }
            let turn =
                select_unpredictable(guess.slot().is_some(), usize::from(of_kinds[kind % KINDS]), LAST);
            turns.places[turn][turns.lens[turn] % BURST] = at as u8;
            turns.lens[turn] += 1;
        }
        burst.len()
    }

    /// One of the [`loops`], which has the registers to itself.
    fn take_turn<const KIND: usize, const IN_BUFFERS: bool>(
        &mut self,
        now: Time,
        burst: &mut [Staged<'_, '_, F>],
        mut places: &[u8],
    ) {
        if const { !matches!(F::TURNS[KIND], Some(turn) if turn == KIND) } {
            unreachable!("no packet is given the turn of a kind that is never plain");
        }
        let _stage = Stage::FastPath.enter();
        let mut run = Run::default();
        while let [at, rest @ ..] = places {
            let at = usize::from(*at);
            places = rest;
            if !self.process_plain::<KIND, IN_BUFFERS>(&mut burst[at], &mut run) {
                std::hint::cold_path();
                run.end();
                places = &rest[self.process_other(now, &mut burst[at..]) - 1..];
            }
        }
    }

    fn take_last_turn(&mut self, now: Time, burst: &mut [Staged<'_, '_, F>], mut places: &[u8]) {
        while let [at, ..] = places {
            let packets = &mut burst[usize::from(*at)..];
            let mut taken = 1;
            match packets[0].guess.slot() {
                None => self.process_inline(now, &mut packets[0]),
                Some(_) => taken = self.process_other(now, packets),
            }
            places = &places[taken..];
        }
    }

    /// Returns whether the packet was plain.
    #[inline(always)]
    fn process_plain<const KIND: usize, const IN_BUFFERS: bool>(
        &mut self,
        staged: &mut Staged<'_, '_, F>,
        run: &mut Run,
    ) -> bool {
        let (function, role) = (&mut self.function, &mut self.shards[staged.shard.index()].role);
        let (Some(slot), Role::Owner(owner)) = (staged.guess.slot(), role) else { return false };
        let (packet, class) = staged.parts();
        function.ordinary_kind(&class.parsed) == Some(KIND)
            && owner.process_plain(
                (slot, KIND),
                packet,
                IN_BUFFERS,
                run,
                #[inline(always)]
                |found, bytes| {
                    if !found.record.has_key(class.index, class.key, KIND) {
                        return None;
                    }
                    let (side, added) = function.process_plain(found, &class.parsed, bytes)?;
                    Some((side, added, function.take_splice()))
                },
            )
    }

    /// For a first packet that is not plain. It changes its record in place if it can, and so may those of its flow and kind that come
    /// straight after it. Otherwise it takes the general path. Returns how many have been dealt with.
    #[inline(never)]
    fn process_other(&mut self, now: Time, packets: &mut [Staged<'_, '_, F>]) -> usize {
        let [first, rest @ ..] = &*packets else { unreachable!("there is a packet at each place") };
        let (function, role) = (&mut self.function, &mut self.shards[first.shard.index()].role);
        if let (Some(slot), Some(kind), Role::Owner(owner)) =
            (first.guess.slot(), function.ordinary_kind(&first.class.parsed), role)
        {
            let _stage = Stage::FastPath.enter();
            let follows = |next: &&Staged<'_, '_, F>| {
                (next.guess, next.shard) == (first.guess, first.shard)
                    && function.ordinary_kind(&next.class.parsed) == Some(kind)
            };
            let followers = rest.iter().take_while(follows).count();
            let run = packets[..=followers].iter_mut().map(Staged::parts);
            let done = owner.process_in_place(
                (slot, kind),
                run,
                #[inline(always)]
                |found, class, bytes| {
                    let is_right = found.record.key(class.index) == class.key;
                    let side =
                        if is_right { function.process_in_place(found, &class.parsed, bytes) } else { None };
                    Some((side?, function.take_splice()))
                },
            );
            if done > 0 {
                return done;
            }
        }
        self.process(now, &mut packets[0]);
        1
    }

    /// The general path.
    #[inline(never)]
    fn process(&mut self, now: Time, staged: &mut Staged<'_, '_, F>) {
        self.process_inline(now, staged);
    }

    #[inline(always)]
    fn process_inline(&mut self, now: Time, staged: &mut Staged<'_, '_, F>) {
        let (shard, guess) = (staged.shard, staged.guess.slot());
        let _stage = if guess.is_none() { Stage::Opening } else { Stage::General }.enter();
        let (packet, class) = staged.parts();
        let Shard { role: Role::Owner(owner), refuses_until, .. } = &mut self.shards[shard.index()] else {
            return;
        };
        if let Err(event) = owner.admit(packet.bytes) {
            return self.events.count(event);
        }
        let store = &owner.store;
        let is_right =
            |slot: &Slot| store.get(*slot).is_some_and(|record| record.key(class.index) == class.key);
        let found = match guess.filter(is_right) {
            None => store.find(class.index, class.key, store.hash(class.key)),
            guessed => guessed,
        };
        if found.is_none()
            && let Some(side) = self.function.origin_of_new_flow(&class.parsed)
            && !self.refusal.admits(&self.function, side, packet.bytes, now < *refuses_until)
        {
            self.function.note_refused(side, packet.bytes);
            return self.events.count(Event::DropOverloaded);
        }
        let held = owner.process(
            now,
            packet,
            #[inline(always)]
            |state, copy| {
                Ok((self.function.process(state, &class.parsed, found, copy)?, self.function.take_splice()))
            },
        );
        held.unwrap_or_else(|reason| match reason {
            Some(reason) => self.drops.count(reason),
            None => self.events.count(Event::DropRefused),
        });
    }
}

/// By turn. They are compiled twice, so that packets in buffers do not pay for what copies need.
const fn loops<F: BurstFunction, const IN_BUFFERS: bool>() -> [Loop<F>; LAST + 1] {
    macro_rules! of_kinds {
        ($($kind:literal)*) => {
            [$(Engine::take_turn::<$kind, IN_BUFFERS>,)* Engine::take_last_turn]
        };
    }
    of_kinds!(0 1 2 3 4 5 6 7)
}
