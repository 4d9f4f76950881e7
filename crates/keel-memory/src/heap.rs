//! Keeps the heap on small pages.
//!
//! In a virtual machine the first write to a huge page can stop a thread for 5 to 40 ms, which is longer than a ring lasts. A
//! worker's queues grow just when it has least time, and nobody can touch the heap's pages for it beforehand.

use std::io;
use std::ops::Range;

/// From now on the heap is faulted in a small page at a time. Call this before any [`Flat`](crate::Flat) is made, which could
/// share the heap's mapping.
///
/// The allocator maps a gigabyte at once, and asks for huge pages. Its only setting against that takes them from the tables too.
pub fn keep_heap_on_small_pages() -> io::Result<()> {
    let on_heap = Box::new(0u8);
    let heap = mapping_of(&std::fs::read_to_string("/proc/self/maps")?, (&raw const *on_heap).addr())
        .ok_or_else(|| io::Error::other("/proc/self/maps does not list the heap"))?;
    // SAFETY: this advice changes no contents. A kernel that refuses it has no huge pages.
    unsafe { libc::madvise(std::ptr::without_provenance_mut(heap.start), heap.len(), libc::MADV_NOHUGEPAGE) };
    Ok(())
}

fn mapping_of(maps: &str, address: usize) -> Option<Range<usize>> {
    let addresses = |line: &str| {
        let (start, end) = line.split(' ').next()?.split_once('-')?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    maps.lines().filter_map(addresses).find(|mapping| mapping.contains(&address))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_heaps_whole_mapping_is_found() {
        let maps = "55d0c000-55d0d000 r--p 00000000 fe:00 12 /usr/bin/keel\n\
                    20000000000-20040000000 rw-p 00000000 00:00 0 [anon:mimalloc]\n\
                    20040000000-20040001000 rw-p 00000000 00:00 0\n";
        assert_eq!(mapping_of(maps, 0x200_3fff_ffff), Some(0x200_0000_0000..0x200_4000_0000));
        assert_eq!(mapping_of(maps, 0x55d0_d000), None);
    }
}
