//! A packet on its way through a worker, which may come with the right to keep its buffer.

use std::marker::PhantomData;
use std::ops::{Deref, Range};
use std::ptr::NonNull;

use crate::Buffer;

/// Dereferences to a packet's bytes. They are either borrowed, or in a [`Buffer`] that may be rewritten and [taken](Self::take).
///
/// Reading costs the same either way, so one packet path serves wires with and without such buffers.
pub struct PacketRef<'a> {
    /// If there is a `home`, these are the frame of the buffer that is in it.
    bytes: NonNull<[u8]>,
    home: Option<&'a mut Option<Buffer>>,
    borrowed: PhantomData<&'a [u8]>,
}

impl<'a> From<&'a [u8]> for PacketRef<'a> {
    #[inline(always)]
    fn from(bytes: &'a [u8]) -> Self {
        Self { bytes: bytes.into(), home: None, borrowed: PhantomData }
    }
}

impl<'a> From<&'a mut Option<Buffer>> for PacketRef<'a> {
    /// The buffer stays where it is unless it is taken, so that its owner can free it cheaply.
    #[inline(always)]
    fn from(home: &'a mut Option<Buffer>) -> Self {
        match home {
            Some(buffer) => Self { bytes: (&mut **buffer).into(), home: Some(home), borrowed: PhantomData },
            None => Self::from(&[][..]),
        }
    }
}

impl PacketRef<'_> {
    /// Keeps only this part of it, and of the frame in its buffer.
    ///
    /// # Panics
    /// If that is out of bounds.
    #[inline(always)]
    pub fn narrow(&mut self, part: Range<usize>) {
        let len = self[part.clone()].len();
        // SAFETY: indexing has just checked that the start is within the bytes.
        self.bytes = NonNull::slice_from_raw_parts(unsafe { self.bytes.cast::<u8>().add(part.start) }, len);
        if let Some(Some(buffer)) = &mut self.home {
            buffer.cut_to(part);
        }
    }

    /// Whether it has a buffer that can be taken.
    #[inline(always)]
    pub fn has_buffer(&self) -> bool {
        self.home.is_some()
    }

    /// Whether it has one, and [the card has verified its checksum](Buffer::vouch_for_checksum).
    #[inline(always)]
    pub fn is_vouched_for(&self) -> bool {
        matches!(&self.home, Some(Some(buffer)) if buffer.is_vouched_for())
    }

    /// The bytes to rewrite, if it has a buffer.
    #[inline(always)]
    pub fn in_place(&mut self) -> Option<&mut [u8]> {
        self.home.as_ref()?;
        // SAFETY: they are in a buffer to which this has the only reference, and the pointer came from a mutable one.
        Some(unsafe { self.bytes.as_mut() })
    }

    /// Takes its buffer, if it has one. It is then empty.
    #[inline(always)]
    pub fn take(&mut self) -> Option<Buffer> {
        let buffer = self.home.take()?.take();
        self.bytes = NonNull::slice_from_raw_parts(self.bytes.cast(), 0);
        buffer
    }
}

impl Deref for PacketRef<'_> {
    type Target = [u8];

    #[inline(always)]
    fn deref(&self) -> &[u8] {
        // SAFETY: they are borrowed for as long as this lives, or else are in a buffer that only this can reach. A
        // buffer's memory does not move, and `take` forgets it.
        unsafe { self.bytes.as_ref() }
    }
}

impl std::fmt::Debug for PacketRef<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        (**self).fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Cache, Pool};

    #[test]
    fn a_part_is_rewritten_and_taken_where_it_lies() {
        let mut home = Cache::new(Pool::new(1, 100).unwrap()).allocate();
        home.as_mut().unwrap().append(b"head body tail").unwrap();
        let mut packet = PacketRef::from(&mut home);
        packet.narrow(5..9);
        packet.in_place().unwrap()[0] = b'B';
        let mut buffer = packet.take().unwrap();
        assert!(
            packet.is_empty() && packet.in_place().is_none() && packet.take().is_none() && home.is_none()
        );
        assert_eq!(*buffer, *b"Body");
        buffer.resize(5, 0).unwrap();
        assert_eq!(*buffer, *b"head Body");
    }

    #[test]
    fn borrowed_bytes_can_only_be_read() {
        let mut packet = PacketRef::from(&b"body"[..]);
        assert!(packet.in_place().is_none() && packet.take().is_none() && *packet == *b"body");
    }
}
