//! A client's stream of commands, as it is edited on its way to the server.
//!
//! The stream is read once, in order, however it is cut into segments. The bytes of an argument are kept back until its line ends, and
//! the last of them then stands for the whole new argument. That is an *edit*. It is remembered until the server has acknowledged it, so
//! that whatever is sent again comes out the same. Only then may the next begin, so one edit and one shift are all there is to remember.

use keel_state::Side;
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use super::argument::Verb;

/// The longest sound argument, which is EPRT's with IPv6, has 55 bytes.
const LONGEST: usize = 63;
/// Values of [`Stream::phase`].
const IDLE: u8 = 0;
const COLLECTING: u8 = 1;
const EDITED: u8 = 2;

/// Numbers are the client's, unless they are said to be the server's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Stream {
    /// That of the first byte which has not been read.
    next: u32,
    /// What the server's numbers are ahead by, up to the edit.
    shift: u32,
    /// Where the edit begins, and how many bytes it has taken.
    start: u32,
    taken: u8,
    phase: u8,
    /// How much of the present line has been read, up to a verb's length, and a bit for each of [`Verb::ALL`] that it is not.
    column: u8,
    ruled_out: u8,
    /// Those bytes while they are collected, and then what stands for them.
    text_len: u8,
    text: [u8; LONGEST],
}

/// What a segment becomes.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Edited {
    /// In the server's numbers.
    pub sequence: u32,
    pub data: Vec<u8>,
    /// False if its end has been cut off, for the client to send again.
    pub is_whole: bool,
}

/// How far one number is after another.
fn distance(from: u32, to: u32) -> i64 {
    (to.wrapping_sub(from) as i32).into()
}

impl Stream {
    /// One whose first byte has this number.
    pub fn beginning_at(next: u32) -> Self {
        Self { next, ..Self::new_zeroed() }
    }

    /// Reads what is new in a segment, and says what it becomes. `None` if bytes before it are missing, and it has anything to say.
    ///
    /// `replace` is shown each argument once. It gives what is to stand in its place, if that is not the same.
    pub fn pass(
        &mut self,
        sequence: u32,
        data: &[u8],
        has_fin: bool,
        mut replace: impl FnMut(Verb, &[u8]) -> Option<String>,
    ) -> Option<Edited> {
        let Ok(known) = usize::try_from(distance(sequence, self.next)) else {
            let bare = Edited { sequence: self.for_server(sequence), data: Vec::new(), is_whole: true };
            return (data.is_empty() && !has_fin).then_some(bare);
        };
        let first_new = self.next;
        let new =
            data.iter().skip(known).take_while(|&&byte| self.read(byte, first_new, &mut replace)).count();
        let read = &data[..known.min(data.len()) + new];
        let mut edited = Edited {
            sequence: self.for_server(sequence),
            data: Vec::new(),
            is_whole: read.len() == data.len(),
        };
        for (at, &byte) in (0..).zip(read) {
            match distance(self.start, sequence.wrapping_add(at)) + 1 {
                place if self.phase == IDLE || !(1..=self.taken.into()).contains(&place) => {
                    edited.data.push(byte)
                }
                place if self.phase == EDITED && place == i64::from(self.taken) => {
                    edited.data.extend(self.text())
                }
                _ => {}
            }
        }
        if edited.data.is_empty() && !read.is_empty() && !has_fin {
            // The client may wait for an acknowledgement before it sends the rest. The verb's space, sent again, draws one.
            (edited.sequence, edited.data) = (edited.sequence.wrapping_sub(1), vec![b' ']);
        }
        Some(edited)
    }

    /// Takes the next byte, unless that would begin a second edit. No byte from `first_new` on has been sent on yet.
    fn read(
        &mut self,
        byte: u8,
        first_new: u32,
        replace: &mut impl FnMut(Verb, &[u8]) -> Option<String>,
    ) -> bool {
        if let Some(verb) = self.verb() {
            match self.phase {
                EDITED => return false,
                IDLE => (self.phase, self.start, self.text_len) = (COLLECTING, self.next, 0),
                _ => {}
            }
            self.text[usize::from(self.text_len)] = byte;
            self.text_len += 1;
            self.taken = self.text_len;
            if matches!(byte, b'\r' | b'\n') || self.text().len() == LONGEST {
                self.finish(verb, distance(first_new, self.start) >= 0, replace);
            }
        } else if usize::from(self.column) < Verb::LEN {
            for (bit, (_, word)) in Verb::ALL.into_iter().enumerate() {
                self.ruled_out |=
                    u8::from(word[usize::from(self.column)] != byte.to_ascii_uppercase()) << bit;
            }
            self.column += 1;
        }
        if byte == b'\n' {
            (self.column, self.ruled_out) = (0, 0);
        }
        self.next = self.next.wrapping_add(1);
        true
    }

    /// The verb whose argument the next byte belongs to.
    fn verb(&self) -> Option<Verb> {
        let left = Verb::ALL.get(self.ruled_out.trailing_ones() as usize);
        left.filter(|_| usize::from(self.column) == Verb::LEN).map(|&(verb, _)| verb)
    }

    /// An argument has ended, or is too long to be one. If it stays as it is and `has_come_whole`, there is no edit to remember.
    fn finish(
        &mut self,
        verb: Verb,
        has_come_whole: bool,
        replace: &mut impl FnMut(Verb, &[u8]) -> Option<String>,
    ) {
        let (&last, argument) = self.text().split_last().expect("a byte has just been added");
        let new = matches!(last, b'\r' | b'\n').then(|| replace(verb, argument)).flatten();
        (self.phase, self.ruled_out) = (if new.is_none() && has_come_whole { IDLE } else { EDITED }, !0);
        if let Some(new) = new {
            self.text[..=new.len()].copy_from_slice(&[new.as_bytes(), &[last]].concat());
            self.text_len = new.len() as u8 + 1;
        }
    }

    fn text(&self) -> &[u8] {
        &self.text[..self.text_len.into()]
    }

    /// How many bytes the edit has taken from the client, and how many it gives the server.
    fn lengths(&self) -> [u32; 2] {
        match self.phase {
            IDLE => [0, 0],
            COLLECTING => [self.taken.into(), 0],
            _ => [self.taken, self.text_len].map(u32::from),
        }
    }

    /// How far a `number` is from the first byte that has not been read, as the end on `side` counts.
    pub fn distance_to(&self, side: Side, number: u32) -> u32 {
        let next = if side == Side::Inside { self.next } else { self.for_server(self.next) };
        distance(next, number).unsigned_abs() as u32
    }

    fn for_server(&self, number: u32) -> u32 {
        let [taken, given] = self.lengths();
        let unshifted = match distance(self.start, number) {
            ..0 => number,
            within if within < taken.into() => self.start,
            _ => number.wrapping_sub(taken).wrapping_add(given),
        };
        unshifted.wrapping_add(self.shift)
    }

    /// What it means to the client that the server has all before its own `number`. The bytes that are kept here have arrived, but for
    /// the one that brings the edit again.
    pub fn for_client(&self, number: u32) -> u32 {
        let ([taken, given], unshifted) = (self.lengths(), number.wrapping_sub(self.shift));
        match distance(self.start, unshifted) {
            ..0 => unshifted,
            within if within < given.into() => self.start.wrapping_add(taken - 1),
            _ => unshifted.wrapping_sub(given).wrapping_add(taken),
        }
    }

    /// Forgets the edit if the server has acknowledged it by this `number` of its own.
    pub fn note_acknowledgement(&mut self, number: u32) {
        let [taken, given] = self.lengths();
        if self.phase == EDITED && distance(self.start.wrapping_add(self.shift), number) >= given.into() {
            (self.phase, self.shift) = (IDLE, self.shift.wrapping_add(given).wrapping_sub(taken));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::prelude::*;

    use super::*;

    fn replacement(argument: &[u8]) -> Option<String> {
        match argument {
            [b'<', ..] => Some("1".to_owned()),
            [b'>', ..] => Some("198,118,100,100,255,255".to_owned()),
            _ => None,
        }
    }

    /// Some lines, and what the server must get.
    fn dialogue(random: &mut StdRng) -> (Vec<u8>, Vec<u8>) {
        let (mut sent, mut due) = (Vec::new(), Vec::new());
        for _ in 0..20 {
            let verb = *["PORT ", "eprt ", "EPSV ", "PASS ", " PORT ", "PORT", ""].choose(random).unwrap();
            let mut argument =
                Vec::from_iter((0..random.random_range(0..90)).map(|_| random.random_range(b'a'..=255)));
            argument.insert(0, *b"<>?".choose(random).unwrap());
            let end = ["\r\n", "\n"].choose(random).unwrap().as_bytes();
            let is_read = ["PORT ", "eprt ", "EPSV "].contains(&verb) && argument.len() < LONGEST;
            sent.extend([verb.as_bytes(), &argument, end].concat());
            let argument = replacement(&argument).filter(|_| is_read).map_or(argument, String::into_bytes);
            due.extend([verb.as_bytes(), &argument, end].concat());
        }
        (sent, due)
    }

    /// A client sends any part of what is not acknowledged, and segments and acknowledgements are lost, repeated and late.
    #[test]
    fn the_server_gets_the_edited_stream_however_it_is_cut_and_sent_again() {
        for seed in 0..3000 {
            let random = &mut StdRng::seed_from_u64(seed);
            let ((sent, due), first) = (dialogue(random), 0u32.wrapping_sub(random.random_range(0..2000)));
            let (mut stream, mut acknowledged, mut steps) = (Stream::beginning_at(first), 0, 0);
            let (mut segments, mut answers, mut got, mut early) =
                (Vec::new(), Vec::new(), Vec::new(), BTreeMap::new());
            let longest = *[1, 7, 300].choose(random).unwrap();
            while acknowledged < sent.len() {
                steps += 1;
                assert!(steps < 200_000, "seed {seed} is stuck");
                let from = (acknowledged + random.random_range(0..2) * random.random_range(0..40))
                    .min(sent.len() - 1);
                segments.push(from..(from + random.random_range(1..=longest)).min(sent.len()));
                let late = |random: &mut StdRng, len: usize| {
                    len - 1 - random.random_range(0..len) * usize::from(random.random_bool(0.2))
                };
                let range = segments[late(random, segments.len())].clone();
                let edited =
                    stream.pass(first.wrapping_add(range.start as u32), &sent[range], false, |_, it| {
                        replacement(it)
                    });
                let Some(Edited { sequence, data, .. }) = edited.filter(|_| random.random_bool(0.8)) else {
                    continue;
                };
                for (at, byte) in (distance(first, sequence)..).zip(data.iter().copied()) {
                    early.entry(at).or_insert(byte);
                }
                while let Some(byte) = early.remove(&(got.len() as i64)) {
                    got.push(byte);
                }
                // A server answers only a segment that has data.
                answers.extend((!data.is_empty()).then_some(first.wrapping_add(got.len() as u32)));
                if !answers.is_empty() && random.random_bool(0.8) {
                    let answer = answers[late(random, answers.len())];
                    acknowledged =
                        acknowledged.max(distance(first, stream.for_client(answer)).max(0) as usize);
                    stream.note_acknowledgement(answer);
                }
            }
            assert!(got == due && acknowledged == sent.len(), "seed {seed}");
        }
    }
}
