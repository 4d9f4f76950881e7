//! Tells when input reached a socket, by the node's own clock.
//!
//! The kernel stamps datagrams by the calendar clock, which an operator or NTP may step either way at any moment. A
//! step must not make old input look new. Nor may it make new input look older than the socket's last empty moment.

use std::time::{Duration, SystemTime};

use crate::{Inbox, uptime};

/// Keep one for each socket, which must have [timestamps](crate::Socket::with_timestamps).
#[derive(Default)]
pub struct ArrivalClock {
    /// The [`uptime`] before the last read that emptied the socket.
    emptied_at: Duration,
    /// The furthest that the calendar has been ahead of the uptime since then.
    offset: Duration,
}

impl ArrivalClock {
    /// Calls `read`, which is [`Socket::receive`](crate::Socket::receive) or the like. Returns an [`uptime`] before which none of that input had arrived, and whether more
    /// may be waiting.
    pub fn receive(&mut self, inbox: &mut Inbox, read: impl FnOnce(&mut Inbox) -> bool) -> (Duration, bool) {
        // In this order, a stall between the two makes the offset too small, and so has no effect.
        let (calendar, now) = (SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(), uptime());
        let more = read(inbox);
        (self.convert(inbox.oldest_timestamp(), calendar, now, more), more)
    }

    fn convert(
        &mut self,
        stamp: Option<Duration>,
        calendar: Duration,
        now: Duration,
        more: bool,
    ) -> Duration {
        let offset = calendar.saturating_sub(now);
        self.offset = self.offset.max(offset);
        let arrived = stamp.map_or(now, |stamp| stamp.saturating_sub(self.offset)).max(self.emptied_at);
        if !more {
            (self.emptied_at, self.offset) = (now, offset);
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
