//! Sealed datagrams from one endpoint to another.
//!
//! A datagram is a header in the clear, the encrypted payload, and a tag that covers both.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::error::Unspecified;
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::ClusterKey;
use crate::replay::Window;

/// The format in which the sealing or the greeting of a connection last changed. Programs that differ in it
/// cannot talk at all, so a release that is to be rolled out leaves it alone, and raises `keel_state::Formats::RUNTIME`.
pub const FORMAT: u8 = 14;
/// The bytes before the payload.
pub const HEADER_LEN: usize = size_of::<Header>();
/// The bytes before and after the payload.
pub const OVERHEAD: usize = HEADER_LEN + TAG_LEN;
/// Where in a datagram its [`runs`] are.
pub const RUNS_OFFSET: usize = std::mem::offset_of!(Header, runs);
const TAG_LEN: usize = 16;
/// A key seals 2^22 datagrams, at most 275 GB, which is within what TLS 1.3 allows for this cipher.
const GENERATION_SHIFT: u32 = 22;

/// One socket of one run of one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Endpoint {
    /// The node's number.
    pub node: u16,
    /// Must never repeat for a node.
    pub incarnation: u64,
    /// Which of the node's sockets.
    pub lane: u8,
}

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Header {
    format: u8,
    lane: u8,
    node: U16,
    /// So that a datagram from or for another run, or from a stranger, can be told without decrypting it.
    runs: U32,
    counter: U64,
}

/// Why a datagram was ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rejected {
    /// It is in another version of the format.
    Format,
    /// Its sender is not a member, or it was meant for an earlier run of the receiver.
    Stranger,
    /// It was not sealed with the cluster key for this receiver, or was changed on the way.
    Forged,
    /// It is genuine, but has been seen before.
    Replayed,
}

/// The node and lane that a datagram claims to be from.
pub fn sender(datagram: &[u8]) -> Result<(u16, u8), Rejected> {
    header(datagram).map(|header| (header.node.get(), header.lane))
}

/// How many datagrams a datagram claims were sealed before it in its stream.
pub fn sequence(datagram: &[u8]) -> Result<u64, Rejected> {
    header(datagram).map(|header| header.counter.get())
}

/// What the header of every datagram between two incarnations has in it, in either direction.
pub fn runs(one: u64, other: u64) -> [u8; 4] {
    ((one ^ other) as u32).to_le_bytes()
}

fn header(datagram: &[u8]) -> Result<Header, Rejected> {
    match Header::read_from_prefix(datagram) {
        Ok((header, _)) if header.format != FORMAT => Err(Rejected::Format),
        Ok((header, rest)) if rest.len() >= TAG_LEN => Ok(header),
        _ => Err(Rejected::Forged),
    }
}

/// The keys of one direction between two endpoints.
struct Keys {
    cluster: ClusterKey,
    from: Endpoint,
    to: Endpoint,
    current: Option<(u64, LessSafeKey)>,
}

impl Keys {
    fn runs(&self) -> U32 {
        U32::from_bytes(runs(self.from.incarnation, self.to.incarnation))
    }

    /// Runs `operation` with the key for `counter`, and keeps that key if it succeeds.
    fn with<T, E>(
        &mut self,
        counter: u64,
        operation: impl FnOnce(&LessSafeKey, Nonce) -> Result<T, E>,
    ) -> Result<T, E> {
        let mut nonce = [0; 12];
        nonce[..8].copy_from_slice(&counter.to_le_bytes());
        let (nonce, generation) = (Nonce::assume_unique_for_key(nonce), counter >> GENERATION_SHIFT);
        if let Some((_, key)) = self.current.as_ref().filter(|(current, _)| *current == generation) {
            return operation(key, nonce);
        }
        let end = |end: Endpoint| [end.node.into(), end.incarnation, end.lane.into()];
        let context = [end(self.from), end(self.to), [FORMAT.into(), generation, 0]];
        let secret = self.cluster.derive("datagrams", context.as_bytes());
        let key = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &secret).expect("the secret is 32 bytes"));
        let result = operation(&key, nonce)?;
        self.current = Some((generation, key));
        Ok(result)
    }
}

/// Seals datagrams for one receiver. There must only ever be one for each pair of endpoints.
pub struct Sealer {
    keys: Keys,
    counter: u64,
}

impl Sealer {
    /// The sending half of a stream.
    pub fn new(cluster: &ClusterKey, from: Endpoint, to: Endpoint) -> Self {
        Self { keys: Keys { cluster: cluster.clone(), from, to, current: None }, counter: 0 }
    }

    /// How many datagrams it has sealed.
    pub fn sealed(&self) -> u64 {
        self.counter
    }

    /// Seals in place a datagram whose payload lies [`HEADER_LEN`] bytes in, with [`OVERHEAD`] bytes around it.
    pub fn seal(&mut self, datagram: &mut [u8]) {
        self.seal_with(datagram, |key, nonce, header, payload, tag| {
            key.seal_in_place_separate_tag(nonce, header, payload)
                .map(|made| tag.copy_from_slice(made.as_ref()))
        });
    }

    /// The same, but leaves `datagram` as it is, and writes all of `sealed`, which is as long.
    pub fn seal_into(&mut self, datagram: &[u8], sealed: &mut [u8]) {
        let plain = &datagram[HEADER_LEN..datagram.len() - TAG_LEN];
        self.seal_with(sealed, |key, nonce, header, payload, tag| {
            key.seal_out_of_place_scatter(nonce, header, plain, payload, &[], tag)
        });
    }

    /// Writes the header. `encrypt` is given that, and the room for the payload and for the tag.
    fn seal_with(
        &mut self,
        datagram: &mut [u8],
        encrypt: impl FnOnce(&LessSafeKey, Nonce, Aad<&[u8]>, &mut [u8], &mut [u8]) -> Result<(), Unspecified>,
    ) {
        let Endpoint { node, lane, .. } = self.keys.from;
        let (runs, counter) = (self.keys.runs(), self.counter.into());
        let header = Header { format: FORMAT, lane, node: node.into(), runs, counter };
        let (for_header, rest) = datagram.split_at_mut(HEADER_LEN);
        for_header.copy_from_slice(header.as_bytes());
        let (payload, tag) = rest.split_at_mut(rest.len() - TAG_LEN);
        self.keys
            .with(self.counter, |key, nonce| encrypt(key, nonce, Aad::from(header.as_bytes()), payload, tag))
            .expect("a datagram is not too long to seal");
        // The counter is the nonce, which must never come round again.
        self.counter = self.counter.strict_add(1);
    }
}

/// Opens datagrams from one sender.
pub struct Opener {
    keys: Keys,
    window: Window,
}

impl Opener {
    /// The receiving half of a stream.
    pub fn new(cluster: &ClusterKey, from: Endpoint, to: Endpoint) -> Self {
        Self { keys: Keys { cluster: cluster.clone(), from, to, current: None }, window: Window::default() }
    }

    /// Decrypts in place, and returns the payload.
    pub fn open<'a>(&mut self, datagram: &'a mut [u8]) -> Result<&'a [u8], Rejected> {
        let Header { runs, counter, .. } = header(datagram)?;
        if runs != self.keys.runs() {
            return Err(Rejected::Stranger);
        }
        let (header, rest) = datagram.split_at_mut(HEADER_LEN);
        let opened =
            self.keys.with(counter.get(), |key, nonce| key.open_in_place(nonce, Aad::from(&*header), rest));
        let payload = opened.map_err(|_| Rejected::Forged)?;
        // Only now: a forged counter must not move the window.
        if self.window.admit(counter.get()) { Ok(payload) } else { Err(Rejected::Replayed) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: Endpoint = Endpoint { node: 0, incarnation: 7, lane: 1 };
    const B: Endpoint = Endpoint { node: 1, incarnation: 9, lane: 1 };

    fn key(digit: &str) -> ClusterKey {
        digit.repeat(64).parse().unwrap()
    }

    fn sealed(sealer: &mut Sealer) -> Vec<u8> {
        let mut datagram = [&[0; HEADER_LEN][..], b"subscriber", &[0; TAG_LEN]].concat();
        sealer.seal(&mut datagram);
        assert!(!datagram.windows(10).any(|window| window == b"subscriber"));
        datagram
    }

    #[test]
    fn opens_each_datagram_once_in_any_order_and_across_a_change_of_key() {
        let (mut sealer, mut opener) = (Sealer::new(&key("a"), A, B), Opener::new(&key("a"), A, B));
        for power in 8..64 {
            sealer.counter = (1 << power) - 2;
            let datagrams: Vec<_> = (0..200).map(|_| sealed(&mut sealer)).collect();
            for at in [2, 0, 3, 1, 199] {
                assert_eq!(opener.open(&mut datagrams[at].clone()), Ok(&b"subscriber"[..]));
                assert_eq!(opener.open(&mut datagrams[at].clone()), Err(Rejected::Replayed));
            }
            assert_eq!(opener.open(&mut datagrams[3].clone()), Err(Rejected::Replayed));
        }
    }

    #[test]
    fn sealing_into_another_buffer_gives_the_same_datagrams() {
        let [mut in_place, mut apart] = [(); 2].map(|()| Sealer::new(&key("a"), A, B));
        let datagram = [&[0; HEADER_LEN][..], b"subscriber", &[0; TAG_LEN]].concat();
        for stale in [0, 0xff] {
            let mut buffer = vec![stale; datagram.len()];
            apart.seal_into(&datagram, &mut buffer);
            assert_eq!(buffer, sealed(&mut in_place));
        }
    }

    /// Equal ciphertexts would mean that a key and a nonce had been used twice.
    #[test]
    fn every_bit_of_the_counter_changes_the_ciphertext() {
        let mut sealer = Sealer::new(&key("a"), A, B);
        let mut ciphertexts = std::collections::HashSet::new();
        for counter in (0..64).map(|power| 1 << power).chain([0]) {
            sealer.counter = counter;
            let datagram = sealed(&mut sealer);
            assert!(ciphertexts.insert(datagram[HEADER_LEN..datagram.len() - TAG_LEN].to_vec()), "{counter}");
        }
    }

    #[test]
    fn any_changed_or_missing_byte_is_noticed() {
        let datagram = sealed(&mut Sealer::new(&key("a"), A, B));
        let mut opener = Opener::new(&key("a"), A, B);
        for at in 0..datagram.len() {
            let mut changed = datagram.clone();
            changed[at] ^= 0x40;
            assert!(opener.open(&mut changed).is_err());
            assert!(opener.open(&mut datagram[..at].to_vec()).is_err());
        }
        assert!(opener.open(&mut datagram.clone()).is_ok());
    }

    #[test]
    fn only_the_run_it_was_meant_for_can_open_it() {
        let datagram = sealed(&mut Sealer::new(&key("a"), A, B));
        let restarted = Endpoint { incarnation: B.incarnation + (1 << 32), ..B };
        for (key, to) in [(key("b"), B), (key("a"), restarted), (key("a"), Endpoint { lane: 2, ..B })] {
            assert_eq!(Opener::new(&key, A, to).open(&mut datagram.clone()), Err(Rejected::Forged));
        }
    }

    #[test]
    fn format_sample() {
        keel_samples::check("sealing", |_| {
            keel_samples::bytes("datagram", &sealed(&mut Sealer::new(&key("a"), A, B)))
        });
    }
}
