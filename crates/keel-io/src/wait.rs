//! Sleeping until there is something to do.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags};
use nix::sys::eventfd::{EfdFlags, EventFd};
use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};

/// Wakes a thread that is in [`wait_readable`].
pub struct Bell(EventFd);

impl Bell {
    /// A bell that has not rung.
    pub fn new() -> io::Result<Self> {
        Ok(Self(EventFd::from_flags(EfdFlags::EFD_NONBLOCK | EfdFlags::EFD_CLOEXEC)?))
    }

    /// Makes the bell readable until it is silenced.
    pub fn ring(&self) {
        // It can fail only if it has been rung 2^64 times already.
        let _ = self.0.write(1);
    }

    /// Call this before looking for what the ringer left, so that no ring is missed.
    pub fn silence(&self) {
        let _ = self.0.read();
    }
}

impl AsFd for Bell {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

/// Wakes a thread that is in [`wait_readable`] after a while.
pub struct Timer(TimerFd);

impl Timer {
    /// A timer that is not running.
    pub fn new() -> io::Result<Self> {
        Ok(Self(TimerFd::new(ClockId::CLOCK_MONOTONIC, TimerFlags::TFD_NONBLOCK | TimerFlags::TFD_CLOEXEC)?))
    }

    /// Makes it unreadable for so long, and then readable until it is next set.
    pub fn set(&self, delay: Duration) {
        // It can fail only for a time that is out of range.
        let _ = self.0.set(Expiration::OneShot(delay.into()), TimerSetTimeFlags::empty());
    }
}

impl AsFd for Timer {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

/// Stands for any number of sources in [`wait_readable`]: it is readable when one of them is.
pub struct Watch(Epoll);

impl Watch {
    /// The sources must be kept open.
    pub fn new(sources: &[impl AsFd]) -> io::Result<Self> {
        let watch = Self(Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?);
        sources.iter().try_for_each(|source| watch.add(source)).map(|()| watch)
    }

    /// It counts at once, even for a thread that is waiting.
    pub fn add(&self, source: impl AsFd) -> io::Result<()> {
        Ok(self.0.add(source, EpollEvent::new(EpollFlags::EPOLLIN, 0))?)
    }

    /// Forgets a source, if it has that.
    pub fn remove(&self, source: impl AsFd) {
        let _ = self.0.delete(source);
    }
}

impl AsFd for Watch {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.0.as_fd()
    }
}

/// Waits up to `timeout` for any of `sources` to have input, and says which do.
pub fn wait_readable<const N: usize>(sources: [BorrowedFd<'_>; N], timeout: Duration) -> [bool; N] {
    let mut polled = sources.map(|source| PollFd::new(source, PollFlags::POLLIN));
    // An interrupted wait reports nothing readable, and the caller's loop comes round again.
    let _ = ppoll(&mut polled, Some(timeout.into()), None);
    polled.map(|source| source.any().unwrap_or(false))
}
