//! Tells when input reached a socket, by the node's own clock.
//!
//! The kernel stamps datagrams by the calendar clock, which an operator or NTP may step either way at any moment. A
//! step must not make old input look new. Nor may it make new input look older than the socket's last empty moment.

use std::time::{Duration, SystemTime};

use crate::calendar_steps::CalendarSteps;
use crate::{Inbox, uptime};

/// Keep one for each socket, which must have [timestamps](crate::Socket::with_timestamps).
#[derive(Default)]
pub struct ArrivalClock {
    /// The [`uptime`] before the last read that emptied the socket.
    emptied_at: Duration,
    /// The furthest that the calendar has been ahead of the uptime since then.
    offset: Duration,
    /// The least that it has been.
    least_offset: Duration,
    /// `emptied_at` and `least_offset` as they held for the input of the last read.
    last_read: (Duration, Duration),
    steps: CalendarSteps,
}

/// The calendar and the [`uptime`]. In this order, a stall between the two makes the offset too small. That has no effect
/// on the furthest, and can only make input look newer by the least.
fn read_clocks() -> (Duration, Duration) {
    (SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(), uptime())
}

impl ArrivalClock {
    /// Calls `read`, which is [`Socket::receive`](crate::Socket::receive) or the like. Returns an [`uptime`] before which none of that input had arrived, and whether more
    /// may be waiting.
    pub fn receive(&mut self, inbox: &mut Inbox, read: impl FnOnce(&mut Inbox) -> bool) -> (Duration, bool) {
        let (calendar, now) = read_clocks();
        self.steps.keep_up(now);
        let more = read(inbox);
        (self.convert(inbox.oldest_timestamp(), calendar, now, more), more)
    }

    /// The opposite bound: turns the [stamp](crate::Train::stamp) of a train of the last read into an [`uptime`] by which it had arrived.
    pub fn arrived_by(&self) -> impl Fn(Duration) -> Duration {
        // The calendar may have been put back since just before the read, if the thread was stopped there.
        let (calendar, now) = read_clocks();
        // It may also have been put back and forward again, so no stamp is believed if it has been set at all.
        let is_steady = self.steps.none_since() < self.last_read.0;
        move |stamp| if is_steady { self.latest_arrival(stamp, calendar, now) } else { now }
    }

    fn latest_arrival(&self, stamp: Duration, calendar: Duration, now: Duration) -> Duration {
        let (emptied_at, least_offset) = self.last_read;
        let arrived = stamp.saturating_sub(least_offset.min(calendar.saturating_sub(now)));
        // Otherwise it has no stamp, or the calendar has been back and forth unseen.
        if arrived > emptied_at { arrived.min(now) } else { now }
    }

    fn convert(
        &mut self,
        stamp: Option<Duration>,
        calendar: Duration,
        now: Duration,
        more: bool,
    ) -> Duration {
        let offset = calendar.saturating_sub(now);
        (self.offset, self.least_offset) = (self.offset.max(offset), self.least_offset.min(offset));
        self.last_read = (self.emptied_at, self.least_offset);
        let arrived = stamp.map_or(now, |stamp| stamp.saturating_sub(self.offset)).max(self.emptied_at);
        if !more {
            (self.emptied_at, self.offset, self.least_offset) = (now, offset, offset);
        }
        arrived
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, SocketAddrV4};
    use std::os::fd::AsFd;

    use super::*;
    use crate::Socket;

    /// The socket is empty at an uptime of 10 s, gets a datagram at 11 s, and is read at 15 s. The calendar is stepped
    /// just before the read.
    fn arrival_with_step(step: i64) -> u64 {
        let (mut clock, s) = (ArrivalClock::default(), Duration::from_secs);
        clock.convert(None, s(1010), s(10), false);
        clock.convert(Some(s(1011)), s(1015u64.strict_add_signed(step)), s(15), false).as_secs()
    }

    #[test]
    fn no_step_of_the_calendar_makes_input_look_newer_or_older_than_it_can_be() {
        assert_eq!([0, -500, 500].map(arrival_with_step), [11, 11, 10]);
    }

    /// The socket is empty at 10 s, gets a train at 12 s, is read at 15 s, and the train is dated at 16 s. The calendar is so
    /// far ahead at each of those times.
    fn latest_arrival_with(offsets: [u64; 4]) -> u64 {
        let (mut clock, s) = (ArrivalClock::default(), Duration::from_secs);
        let [empty, stamp, read, dated] = offsets.map(s);
        clock.convert(None, empty + s(10), s(10), false);
        clock.convert(Some(stamp + s(12)), read + s(15), s(15), false);
        clock.latest_arrival(stamp + s(12), dated + s(16), s(16)).as_secs()
    }

    #[test]
    fn no_step_of_the_calendar_dates_a_train_before_it_came() {
        assert_eq!(latest_arrival_with([1000; 4]), 12);
        for (offsets, expected) in [
            // Put forward, before the train came and after.
            ([1000, 1001, 1001, 1001], 13),
            ([1000, 1500, 1500, 1500], 16),
            ([1000, 1000, 1500, 1500], 12),
            // Put back.
            ([1000, 999, 999, 999], 12),
            ([1000, 1000, 999, 999], 13),
            ([1000, 1000, 500, 500], 16),
            // Put back while the thread was stopped between its look at the clocks and its read.
            ([1000, 999, 1000, 999], 12),
            // Back and forth.
            ([1000, 999, 999, 1000], 12),
            ([1000, 500, 1000, 1000], 16),
        ] {
            assert_eq!(latest_arrival_with(offsets), expected, "{offsets:?}");
        }
    }

    /// By its stamp alone, such a train cannot be told from an earlier one with no step.
    #[test]
    fn a_train_that_comes_between_two_unseen_steps_is_not_dated_before_it_came() {
        let (mut clock, step) = (ArrivalClock::default(), Duration::from_millis(10));
        for is_stepped in [false, true, false] {
            let (calendar, now) = read_clocks();
            clock.convert(None, calendar, now, false);
            std::thread::sleep(2 * step);
            let (calendar, came) = read_clocks();
            if is_stepped {
                clock.steps.feign_step();
            }
            let (later, now) = read_clocks();
            clock.convert(Some(calendar - step), later, now, false);
            let (before, arrived_by) = (uptime(), clock.arrived_by()(calendar - step));
            match is_stepped {
                true => assert!(arrived_by >= came, "it looks older than it is"),
                false => assert!(clock.steps.none_since() < before, "a step was found where none was"),
            }
        }
    }

    #[test]
    fn input_is_as_old_as_its_arrival_and_not_as_its_reading() {
        let socket = Socket::bind(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 0), 1 << 16).unwrap();
        let (socket, mut inbox) = (socket.with_timestamps().unwrap(), Inbox::default());
        let mut clock = ArrivalClock::default();
        // The kernel takes a moment to begin stamping.
        let is_right = |_| {
            socket.send(socket.address().unwrap(), b"aaabbb", 3).unwrap();
            crate::wait_readable([socket.as_fd()], Duration::from_secs(10));
            let queued_by = uptime() + Duration::from_millis(5);
            std::thread::sleep(Duration::from_millis(50));
            let (arrived, _) = clock.receive(&mut inbox, |inbox| socket.receive(inbox));
            assert_eq!(inbox.trains().next().unwrap().datagrams.len(), 2);
            (queued_by - Duration::from_secs(1)..queued_by).contains(&arrived)
        };
        assert!((0..100).any(is_right));
    }
}
