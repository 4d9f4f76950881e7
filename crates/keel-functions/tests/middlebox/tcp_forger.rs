//! Two honest ends, and a forger who knows their windows but not their exact numbers. The ends ignore all that it sends, as
//! they do a segment with an old timestamp, though they may challenge it. The connection must not suffer.
//!
//! Hosts limit how often they challenge. So an end is only sure to challenge an RST ahead of the next number, and only if that
//! is the first forgery to reach it since the true sender's last segment.

use keel_state::Record;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::rig::{Connection, PASS};
use crate::wire::Tcp;

/// The ends are the client (0) and the server (1).
struct Story {
    tcp: Connection,
    random: StdRng,
    next: [u32; 2],
    has_closed: [bool; 2],
    /// Where the forger's last segment in each end's name ended.
    forged_end: [u32; 2],
    /// Whether a forgery in each end's name has passed since that end last sent a segment.
    was_forged: [bool; 2],
    /// Even an RST that must be challenged may not be. Only the subscriber's challenges are lost so.
    loses_challenges: bool,
    log: Vec<String>,
}

impl Story {
    fn send(&mut self, from: usize, segment: Tcp) -> bool {
        let Tcp { header, len } = &segment;
        let flags = [(header.syn, "SYN "), (header.fin, "FIN "), (header.rst, "RST ")];
        let kind = flags.into_iter().find(|(is_set, _)| *is_set).map_or("", |(_, name)| name);
        self.log.push(format!(
            "{from}: {kind}{} {} +{len}",
            header.sequence_number, header.acknowledgment_number
        ));
        PASS == if from == 1 { self.tcp.server(segment) } else { self.tcp.client(segment) }
    }

    fn send_honestly(&mut self, from: usize, segment: Tcp) {
        self.was_forged[from] = false;
        assert!(self.send(from, segment.ack(self.next[1 - from])), "the last is dropped: {:#?}", self.log);
    }

    fn acknowledge(&mut self, from: usize) {
        self.send_honestly(from, Tcp::at(self.next[from]));
    }

    /// Two segments, in either order. Their sizes are few, so that the forger's numbers often fall on their bounds.
    fn transfer(&mut self, from: usize) {
        let (first, len) = (self.next[from], self.random.random_range(1..4) * 100);
        let mut segments = [first, first + len].map(|number| Tcp::at(number).data(len as usize));
        segments.rotate_left(self.random.random_range(0..2));
        segments.into_iter().for_each(|segment| self.send_honestly(from, segment));
        self.next[from] += 2 * len;
        self.acknowledge(1 - from);
    }

    fn close(&mut self, from: usize) {
        self.send_honestly(from, Tcp::fin(self.next[from]));
        self.next[from] += 1;
        self.has_closed[from] = true;
        self.acknowledge(1 - from);
    }

    fn forge(&mut self, from: usize) {
        let (random, next) = (&mut self.random, self.next[from]);
        let number = match random.random_range(0..5) {
            0 | 1 => self.forged_end[from] - random.random_range(0..2),
            2 => next - 600 + random.random_range(0..12) * 100 - random.random_range(0..2),
            3 => next - 20_000 + random.random_range(0..30_000),
            _ => random.random_range(1..1 << 31),
        };
        let (acknowledged, len) =
            (self.next[1 - from] - 30_000, [0, 0, 200, 1400][random.random_range(0..4)]);
        let segment = match random.random_range(0..5) {
            0 => Tcp::rst(number),
            1 => Tcp::syn(number).data(len),
            2 => Tcp::syn(number).ack(acknowledged).data(len),
            3 => Tcp::fin(number).ack(acknowledged).data(len),
            _ => Tcp::at(number).ack(acknowledged).data(len),
        };
        // Linux obeys an RST that has the number of a FIN.
        if number != next && !(segment.header.rst && self.has_closed[from] && number == next - 1) {
            self.forged_end[from] =
                number + segment.len as u32 + u32::from(segment.header.syn | segment.header.fin);
            let must_challenge = segment.header.rst && number > next && !self.was_forged[from];
            if self.send(from, segment) {
                self.was_forged[from] = true;
                if self.random.random() || must_challenge && !self.loses_challenges {
                    self.acknowledge(1 - from);
                }
            }
        }
    }
}

fn tell(seed: u64, loses_challenges: bool) {
    let mut tcp = Connection::established(
        "nat.enabled = false\nfirewall.rules = [{ action = 'accept' }]\nflows.max = 8",
    );
    tcp.rig.pair.parks = seed.is_multiple_of(2);
    let (random, next) = (StdRng::seed_from_u64(seed), [1_000_001, 5_000_001]);
    let mut story = Story {
        tcp,
        random,
        next,
        has_closed: [false; 2],
        forged_end: next,
        was_forged: [false; 2],
        loses_challenges,
        log: Vec::new(),
    };
    let victim = usize::from(loses_challenges || !seed.is_multiple_of(3));
    for _ in 0..60 {
        let from = story.random.random_range(0..2);
        match story.random.random_range(0..20) {
            0 if story.has_closed == [false; 2] => story.close(from),
            1 => story.tcp.rig.take_over(),
            2..6 if !story.has_closed[from] => story.transfer(from),
            _ => story.forge(victim),
        }
        // This also compares the backup's record with the owner's.
        let state = story.tcp.state();
        let is_open = ["established", "closing"].contains(&state);
        assert!(is_open || loses_challenges, "seed {seed} is {state}: {:#?}", story.log);
        assert!(story.tcp.flow().deadline().0 > 7_200_000, "seed {seed} will time out: {:#?}", story.log);
    }
    story.tcp.rig.wait(7200.0);
    (0..2).for_each(|from| story.acknowledge(from));
}

#[test]
fn nothing_that_both_ends_ignore_ends_or_hinders_a_connection() {
    (0..1000).for_each(|seed| tell(seed, false));
}

#[test]
fn nothing_from_outside_shortens_its_timeout_though_the_challenges_are_lost() {
    (0..1000).for_each(|seed| tell(seed, true));
}
