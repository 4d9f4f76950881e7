//! Blocks of memory for queues that must be able to grow by megabytes in the middle of a failover.
//!
//! A worker has no time to fault so much in, so chunks come from a pool of the process's own.
//! Another thread keeps some touched in advance, and any beyond those fault in a small page at a time.

use std::ops::{Deref, DerefMut};
use std::sync::{Mutex, MutexGuard};

use crate::Flat;

/// Small, so that a queue which stays short cycles through little of the cache.
pub const CHUNK_BYTES: usize = 16 << 10;
/// Chunks that the pool gains at a time.
const GROWTH: usize = 256;

type Bytes = &'static mut [u8; CHUNK_BYTES];

/// The most recently used come last. The pool never gives memory back, since it would only have to be faulted in again.
static POOL: Mutex<Vec<Bytes>> = Mutex::new(Vec::new());

/// [`CHUNK_BYTES`] that hold whatever their last user left. They return to the pool when this is dropped.
pub struct Chunk(Option<Bytes>);

impl Chunk {
    /// Takes one from the pool, which grows if it must.
    pub fn take() -> Self {
        let mut pool = pool();
        if pool.is_empty() {
            pool.extend(leak(Flat::with_reserve(0, GROWTH)));
        }
        Self(pool.pop())
    }

    /// Has at least `bytes` free in the pool, and faults in whatever it adds for that.
    pub fn prepare(bytes: usize) {
        let lacking @ 1.. = bytes.div_ceil(CHUNK_BYTES).saturating_sub(pool().len()) else { return };
        let mut chunks = Flat::zeroed(lacking.max(GROWTH));
        chunks.touch();
        pool().extend(leak(chunks));
    }
}

fn pool() -> MutexGuard<'static, Vec<Bytes>> {
    POOL.lock().expect("nothing panics under this lock")
}

fn leak(chunks: Flat<[u8; CHUNK_BYTES]>) -> impl Iterator<Item = Bytes> {
    Box::leak(Box::new(chunks)).iter_mut().rev()
}

impl Drop for Chunk {
    fn drop(&mut self) {
        pool().extend(self.0.take());
    }
}

impl Deref for Chunk {
    type Target = [u8; CHUNK_BYTES];

    #[inline]
    fn deref(&self) -> &Self::Target {
        self.0.as_ref().expect("only a chunk that is being dropped has no bytes")
    }
}

impl DerefMut for Chunk {
    #[inline]
    fn deref_mut(&mut self) -> &mut Self::Target {
        self.0.as_mut().expect("only a chunk that is being dropped has no bytes")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chunks_that_are_in_use_never_overlap() {
        Chunk::prepare(3 * CHUNK_BYTES);
        let filled = |number: usize| {
            let mut chunk = Chunk::take();
            chunk.fill(number as u8);
            (number as u8, chunk)
        };
        let mut chunks: Vec<_> = (0..2 * GROWTH).map(filled).collect();
        chunks.retain(|(number, _)| number % 3 == 0);
        chunks.extend((0..2 * GROWTH).map(filled));
        assert!(chunks.iter().all(|(number, chunk)| chunk.iter().all(|byte| byte == number)));
    }
}
