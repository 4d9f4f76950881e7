//! Lays arrays side by side in the address space, so that they share huge pages.
//!
//! Most of a shard's tables are smaller than a huge page, and so would get none if each were mapped by itself. In a virtual
//! machine, a cache miss on a small page costs twice as much.

use std::cell::RefCell;
use std::ops::Range;
use std::ptr;
use std::sync::Mutex;

pub(crate) const PAGE: usize = 4096;
pub(crate) const HUGE_PAGE: usize = 2 << 20;
/// Address space that is taken at a time. It costs no memory until it is written.
const REGION: usize = 64 << 20;

/// The addresses that are mapped, and not given out yet.
static UNUSED: Mutex<Range<usize>> = Mutex::new(0..0);

thread_local! {
    /// Within [`Untouched::of`], what has been given out on huge pages.
    static GIVEN: RefCell<Option<Vec<Range<usize>>>> = const { RefCell::new(None) };
}

/// The pages of some arrays that are in use already, for another thread to fault in.
pub struct Untouched(Vec<Range<usize>>);

impl Untouched {
    /// Those of the [`Flat`](crate::Flat)s that `make` makes.
    pub fn of<T>(make: impl FnOnce() -> T) -> (T, Self) {
        GIVEN.set(Some(Vec::new()));
        (make(), Self(GIVEN.take().unwrap_or_default()))
    }

    /// The arrays may be written or freed meanwhile. Before Linux 5.14 it does nothing.
    pub fn touch(self) {
        // A page at a time, since nobody can map memory during the call.
        for (start, end) in self.0.iter().flat_map(|it| it.clone().step_by(HUGE_PAGE).map(|at| (at, it.end)))
        {
            let len = (end - start).min(HUGE_PAGE);
            // SAFETY: this advice changes no contents, whatever is mapped there by now.
            unsafe { libc::madvise(ptr::without_provenance_mut(start), len, libc::MADV_POPULATE_WRITE) };
        }
    }
}

/// Zeroed pages that are the caller's alone, for it to unmap: `bytes` on huge ones, and then `reserve` on small ones.
/// Returns null on failure.
pub(crate) fn map(bytes: usize, reserve: usize) -> *mut u8 {
    let len = (bytes + reserve).next_multiple_of(PAGE);
    if bytes == 0 {
        return map_anew(len, libc::MADV_NOHUGEPAGE)
            .map_or(ptr::null_mut(), ptr::with_exposed_provenance_mut);
    }
    let mut unused = UNUSED.lock().expect("nothing panics under this lock");
    if unused.len() < len {
        let size = len.next_multiple_of(HUGE_PAGE).max(REGION);
        let Some(start) = map_anew(size + HUGE_PAGE, libc::MADV_HUGEPAGE) else { return ptr::null_mut() };
        unmap(std::mem::replace(&mut unused, start..start + size + HUGE_PAGE));
        skip_to_huge_page(&mut unused);
    }
    let start = unused.start;
    unused.start += len;
    GIVEN.with_borrow_mut(|given| given.iter_mut().for_each(|given| given.push(start..start + bytes)));
    // Small pages begin at the boundary that is nearest to the reserve, which wastes less than a megabyte.
    let small = ((start + bytes + HUGE_PAGE / 2) / HUGE_PAGE * HUGE_PAGE).max(start)..unused.start;
    if reserve >= HUGE_PAGE {
        // SAFETY: advice on part of the pages that are being given out. If it is refused, the reserve costs more when used.
        unsafe {
            libc::madvise(ptr::with_exposed_provenance_mut(small.start), small.len(), libc::MADV_NOHUGEPAGE)
        };
        skip_to_huge_page(&mut unused);
    }
    ptr::with_exposed_provenance_mut(start)
}

fn skip_to_huge_page(unused: &mut Range<usize>) {
    let boundary = unused.start.next_multiple_of(HUGE_PAGE).min(unused.end);
    unmap(std::mem::replace(&mut unused.start, boundary)..boundary);
}

pub(crate) fn map_anew(bytes: usize, advice: libc::c_int) -> Option<usize> {
    let (protection, flags) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
    // SAFETY: a new anonymous mapping overlaps nothing.
    let start = unsafe { libc::mmap(ptr::null_mut(), bytes, protection, flags, -1, 0) };
    if start == libc::MAP_FAILED {
        return None;
    }
    // SAFETY: advice on the mapping just made. If it is refused, the pages are merely small.
    unsafe { libc::madvise(start, bytes, advice) };
    Some(start.expose_provenance())
}

/// For addresses that were mapped and never given out.
pub(crate) fn unmap(unused: Range<usize>) {
    if !unused.is_empty() {
        // SAFETY: these pages were never given out, and now never will be.
        unsafe { libc::munmap(ptr::with_exposed_provenance_mut(unused.start), unused.len()) };
    }
}
