//! What the traffic carries: messages of one size, every byte of which the receiver can check.

pub(super) const SIZE: usize = 512;
const HEADER_SIZE: usize = 8;

/// The sequence number of the server's call back.
pub(super) const CALL_BACK: u32 = u32::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Message {
    pub flow: usize,
    pub sequence: u32,
}

impl Message {
    pub fn encode(self) -> [u8; SIZE] {
        let header = (self.flow as u64) << 32 | u64::from(self.sequence);
        let mut bytes = [0; SIZE];
        let mut word = header;
        for chunk in bytes.chunks_exact_mut(HEADER_SIZE) {
            chunk.copy_from_slice(&word.to_be_bytes());
            // Knuth's 64-bit linear congruential generator: each word follows from the header.
            word = word.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        }
        bytes
    }

    /// `None` if any byte is wrong, missing or extra.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let header = u64::from_be_bytes(*bytes.first_chunk::<HEADER_SIZE>()?);
        let message = Self { flow: (header >> 32) as usize, sequence: header as u32 };
        (message.encode() == bytes).then_some(message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_changed_byte_is_noticed() {
        let message = Message { flow: 7, sequence: 9 };
        assert_eq!(Message::decode(&message.encode()), Some(message));
        assert_eq!(Message::decode(&message.encode()[..SIZE - 1]), None);
        for index in 0..SIZE {
            let mut bytes = message.encode();
            bytes[index] ^= 1;
            assert_eq!(Message::decode(&bytes), None, "byte {index}");
        }
    }
}
