//! Receive-side scaling: a card hashes some of a packet's fields with a key, and looks the low bits up in a table of queues.

use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// The longest key that a card takes. One whose own is shorter takes the start of it.
pub const KEY_BYTES: usize = 52;
/// Two IPv6 addresses and two ports.
const LONGEST_INPUT: usize = 36;

/// A Toeplitz key. It is written as `ethtool` does: `6d:5a:56` and so on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Key(pub [u8; KEY_BYTES]);

impl Key {
    /// It hashes everything to zero.
    pub const BLIND: Self = Self([0; KEY_BYTES]);

    /// That of Microsoft's specification, which most cards begin with. It spreads flows evenly.
    pub fn usual() -> Self {
        let specified = *b"\x6d\x5a\x56\xda\x25\x5b\x0e\xc2\x41\x67\x25\x3d\x43\xa3\x8f\xb0\xd0\xca\x2b\xcb\
                           \xae\x7b\x30\xb4\x77\xcb\x2d\xa3\x80\x30\xf2\x0c\x6a\x42\xb7\x3b\xbe\xac\x01\xfa";
        Self(std::array::from_fn(|at| specified[at % specified.len()]))
    }

    /// The same key, which also XORs so many `bits` of the input into the hash's lowest, in reverse order. They are those just before
    /// bit `end`, counting from the top of the input's first byte.
    pub fn copying(mut self, bits: u32, end: u32) -> Self {
        let at = (end - bits + 31) as usize;
        self.0[at / 8] ^= 0x80 >> (at % 8);
        self
    }

    /// The 32 bits from bit `at` on.
    fn window(&self, at: usize) -> u32 {
        let bytes = self.0[at / 8..].first_chunk().expect("the key outlasts every input");
        (u64::from_be_bytes(*bytes) << (at % 8) >> 32) as u32
    }
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0.map(|byte| format!("{byte:02x}")).join(":"))
    }
}

impl FromStr for Key {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let bytes: Option<Vec<_>> = text.split(':').map(|byte| u8::from_str_radix(byte, 16).ok()).collect();
        let key = bytes.and_then(|bytes| bytes.try_into().ok()).map(Self);
        key.ok_or_else(|| format!("a key is {KEY_BYTES} bytes in hexadecimal, with colons between them"))
    }
}

impl TryFrom<String> for Key {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Key> for String {
    fn from(key: Key) -> Self {
        key.to_string()
    }
}

/// What a card hashes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
#[repr(C)]
pub enum Fields {
    /// Both addresses, and the ports of TCP and UDP.
    All,
    /// The source address alone.
    Source,
    /// The destination address alone.
    Destination,
}

/// What a card can be told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Abilities {
    /// Its table has two to the power of this many entries.
    pub table_bits: u32,
    /// Whether it offers other [`Fields`] than all.
    pub hashes_one_address: bool,
}

/// A way to hash by which the hash's low `bits` depend on one address alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lanes {
    /// For the card.
    pub key: Key,
    /// Likewise.
    pub fields: Fields,
    /// No more than index its table.
    pub bits: u32,
}

/// All that a card is told.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rss {
    /// For its hash.
    pub key: Key,
    /// Likewise.
    pub fields: Fields,
    /// A queue for each value of the hash's low bits. A longer table has this over and over.
    pub table: Vec<u16>,
}

/// Computes what a card does.
pub struct Toeplitz {
    fields: Fields,
    /// What each byte of the input adds to the hash, by its place and its value.
    by_byte: Box<[[u32; 256]; LONGEST_INPUT]>,
}

impl Toeplitz {
    /// It takes some microseconds.
    pub fn new(key: &Key, fields: Fields) -> Self {
        let mut by_byte = Box::new([[0; 256]; LONGEST_INPUT]);
        for (place, hashes) in by_byte.iter_mut().enumerate() {
            for value in 1..hashes.len() {
                let lowest = value.trailing_zeros() as usize;
                hashes[value] = hashes[value & (value - 1)] ^ key.window(8 * place + 7 - lowest);
            }
        }
        Self { fields, by_byte }
    }

    /// The hash of a packet between two ends of one family. One that has no ports has zero for them.
    #[inline]
    pub fn hash(&self, source: SocketAddr, destination: SocketAddr) -> u32 {
        match self.fields {
            Fields::Source => self.of_address(0, source.ip()),
            Fields::Destination => self.of_address(0, destination.ip()),
            Fields::All => {
                let len = if source.is_ipv4() { 4 } else { 16 };
                let ports = u32::from(source.port()) << 16 | u32::from(destination.port());
                self.of_address(0, source.ip())
                    ^ self.of_address(len, destination.ip())
                    ^ self.of_bytes(2 * len, &ports.to_be_bytes())
            }
        }
    }

    #[inline(always)]
    fn of_address(&self, place: usize, address: IpAddr) -> u32 {
        match address {
            IpAddr::V4(address) => self.of_bytes(place, &address.octets()),
            IpAddr::V6(address) => self.of_bytes(place, &address.octets()),
        }
    }

    #[inline(always)]
    fn of_bytes(&self, place: usize, bytes: &[u8]) -> u32 {
        self.by_byte[place..]
            .iter()
            .zip(bytes)
            .fold(0, |hash, (hashes, &byte)| hash ^ hashes[usize::from(byte)])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// From "Verifying the RSS Hash Calculation" in Microsoft's specification.
    #[test]
    fn the_usual_key_gives_the_specified_hashes() {
        let toeplitz = Toeplitz::new(&Key::usual(), Fields::All);
        for (source, destination, hash) in [
            ("66.9.149.187:2794", "161.142.100.80:1766", 0x51cc_c178),
            ("66.9.149.187:0", "161.142.100.80:0", 0x323e_8fc2),
            ("[3ffe:2501:200:1fff::7]:2794", "[3ffe:2501:200:3::1]:1766", 0x4020_7d3d),
        ] {
            assert_eq!(toeplitz.hash(source.parse().unwrap(), destination.parse().unwrap()), hash);
        }
    }

    #[test]
    fn a_key_copies_the_bits_that_it_is_told_to_and_no_others() {
        let toeplitz = Toeplitz::new(&Key::BLIND.copying(8, 64), Fields::All);
        let hash =
            toeplitz.hash("255.255.255.255:65535".parse().unwrap(), "255.255.255.3:65535".parse().unwrap());
        assert_eq!(hash as u8, 3u8.reverse_bits());
    }

    #[test]
    fn a_key_is_read_as_it_is_written() {
        assert_eq!(Key::usual().to_string().parse(), Ok(Key::usual()));
        assert!("6d:5a".parse::<Key>().is_err());
    }
}
