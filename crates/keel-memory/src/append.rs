//! Appending a packet to a buffer, which every packet meets with three or four times.

use std::mem::MaybeUninit;

/// Appends `head` and then `body`, and returns the copy of both.
///
/// `Vec`'s own way checks for room twice, and calls `memcpy` for the body. For a small packet that is five times the work.
#[inline(always)]
pub fn append<'a>(buffer: &'a mut Vec<u8>, head: &[u8], body: &[u8]) -> &'a mut [u8] {
    buffer.reserve(head.len() + body.len());
    // SAFETY: that made the room.
    unsafe { append_in_room(buffer, head, body) }
}

/// Appends a packet's headers between a head and a tail. It has no branch on lengths from 16 to 64, which come mixed at random.
#[inline(always)]
pub fn append_between<const HEAD: usize, const TAIL: usize>(
    buffer: &mut Vec<u8>,
    (head, body, tail): ([u8; HEAD], &[u8], [u8; TAIL]),
) {
    const STEP: usize = 16;
    let len = HEAD + body.len() + TAIL;
    buffer.reserve(len);
    // SAFETY: there is room for the three parts, and all of it is written. Each step lies within the body, and together they cover it.
    unsafe {
        let (room, end) = (buffer.as_mut_ptr().add(buffer.len()), buffer.len() + len);
        room.cast::<[u8; HEAD]>().write(head);
        room.add(HEAD + body.len()).cast::<[u8; TAIL]>().write(tail);
        if let last @ ..=48 = body.len().wrapping_sub(STEP) {
            for at in [0, last.min(STEP), last.min(2 * STEP), last] {
                room.add(HEAD + at).copy_from_nonoverlapping(body.as_ptr().add(at), STEP);
            }
        } else {
            std::hint::cold_path();
            room.add(HEAD).copy_from_nonoverlapping(body.as_ptr(), body.len());
        }
        buffer.set_len(end);
    }
}

/// The same as [`append`], after as many zeros as bring the buffer's length up to `start`.
#[inline(always)]
pub fn append_at(buffer: &mut Vec<u8>, start: usize, head: &[u8], body: &[u8]) {
    const ZEROS: usize = 32;
    if start.wrapping_sub(buffer.len()) > ZEROS {
        buffer.resize(start, 0);
    }
    buffer.reserve(ZEROS + head.len() + body.len());
    // SAFETY: `start` is now at most `ZEROS` beyond the end, and there is room for those and then for both parts. A fixed
    // number of zeros needs no call, and no branch that is hard to predict.
    unsafe {
        buffer.as_mut_ptr().add(buffer.len()).write_bytes(0, ZEROS);
        buffer.set_len(start);
        append_in_room(buffer, head, body);
    }
}

/// # Safety
/// The buffer must have room for both parts.
#[inline(always)]
unsafe fn append_in_room<'a>(buffer: &'a mut Vec<u8>, head: &[u8], body: &[u8]) -> &'a mut [u8] {
    let (start, len) = (buffer.len(), head.len() + body.len());
    // SAFETY: there is room for `len` bytes after `start`, and all of them are written before they count as the buffer's.
    unsafe {
        let room =
            std::slice::from_raw_parts_mut(buffer.as_mut_ptr().add(start).cast::<MaybeUninit<u8>>(), len);
        let (for_head, for_body) = room.split_at_mut_unchecked(head.len());
        for_head.write_copy_of_slice(head);
        copy(for_body, body);
        buffer.set_len(start + len);
        buffer.get_unchecked_mut(start..)
    }
}

/// Lets `write` fill in the first of `N` zeros, and appends as many of them as it returns.
#[inline(always)]
pub fn append_with<const N: usize>(buffer: &mut Vec<u8>, write: impl FnOnce(&mut [u8; N]) -> usize) {
    let start = buffer.len();
    buffer.reserve(N);
    // SAFETY: there is room for `N` bytes after `start`, and they are zeroed before any of them is lent or counted.
    unsafe {
        let room = buffer.as_mut_ptr().add(start).cast::<[u8; N]>();
        room.write([0; N]);
        let written = write(&mut *room).min(N);
        buffer.set_len(start + written);
    }
}

/// Like `Vec::truncate`, but with no branch.
#[inline(always)]
pub fn shorten(buffer: &mut Vec<u8>, len: usize) {
    // SAFETY: it grows no longer.
    unsafe { buffer.set_len(len.min(buffer.len())) }
}

/// Copies `from` over the first bytes of `to`, as quickly.
///
/// # Panics
/// If `to` is shorter.
#[inline(always)]
pub fn overwrite(to: &mut [u8], from: &[u8]) {
    let to = std::ptr::from_mut(&mut to[..from.len()]) as *mut [MaybeUninit<u8>];
    // SAFETY: the two types have one layout, and `copy` writes only bytes that are initialised.
    copy(unsafe { &mut *to }, from);
}

/// The two have the same length.
#[inline(always)]
fn copy(to: &mut [MaybeUninit<u8>], from: &[u8]) {
    if (32..=64).contains(&from.len()) {
        copy_ends::<32>(to, from);
    } else if (16..32).contains(&from.len()) {
        copy_ends::<16>(to, from);
    } else if (65..=128).contains(&from.len()) {
        copy_ends::<64>(to, from);
    } else if !from.is_empty() {
        to.write_copy_of_slice(from);
    }
}

/// The two ends overlap as much as they must. A load that spans two stores waits for both, so whichever end has the whole of an
/// IPv4 header's addresses is written last.
#[inline(always)]
fn copy_ends<const N: usize>(to: &mut [MaybeUninit<u8>], from: &[u8]) {
    let second = from.len() - N;
    for at in if N < 32 { [0, second] } else { [second, 0] } {
        to[at..][..N].write_copy_of_slice(&from[at..][..N]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn appends_bodies_of_every_length() {
        let (bytes, mut buffer, mut expected) = (Vec::from_iter(1..=200), Vec::new(), Vec::new());
        for len in 0..bytes.len() {
            let both = [&bytes[..len % 5], &bytes[200 - len..]];
            assert_eq!(append(&mut buffer, both[0], both[1]), both.concat());
            append_between(&mut buffer, ([7; 2], both[1], [8; 3]));
            expected.extend([both[0], both[1], &[7; 2], both[1], &[8; 3]].concat());
        }
        assert_eq!(buffer, expected);
    }

    #[test]
    fn pads_with_zeros_whatever_the_memory_held() {
        for padding in 0..100 {
            let mut buffer = vec![0xff; 200];
            buffer.truncate(3);
            append_at(&mut buffer, 3 + padding, b"head", b"body");
            assert_eq!(buffer, [&[0xff; 3][..], &vec![0; padding], b"headbody"].concat());
        }
    }
}
