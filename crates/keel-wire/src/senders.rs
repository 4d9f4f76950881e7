//! Finds which of the routers whose BFD or BGP is down still send a worker packets.

use std::time::Duration;

use keel_packet::{Mac, ethernet};
use keel_state::{Side, Time};

/// How often the control thread is woken for one of them.
const TOLD_EVERY: Duration = Duration::from_millis(20);

struct Sender {
    /// Its place among the [next hops](crate::NextHop).
    hop: usize,
    side: Side,
    is_ipv6: bool,
    mac: Mac,
    has_sent: bool,
    tell_at: Time,
}

#[derive(Default)]
pub(super) struct Senders(Vec<Sender>);

impl Senders {
    pub fn clear(&mut self) {
        self.0.clear();
    }

    pub fn watch(&mut self, hop: usize, side: Side, is_ipv6: bool, mac: Mac) {
        self.0.push(Sender { hop, side, is_ipv6, mac, has_sent: false, tell_at: Time::default() });
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Takes in a frame that has a packet to forward.
    #[inline]
    pub fn note(&mut self, side: Side, frame: &[u8]) {
        let Some(frame) = ethernet::parse(frame) else { return };
        let from = (frame.source, side, frame.ether_type == ethernet::IPV6);
        self.0.iter_mut().for_each(|it| it.has_sent |= (it.mac, it.side, it.is_ipv6) == from);
    }

    #[inline]
    pub fn take(&mut self, now: Time) -> impl Iterator<Item = usize> {
        self.0.iter_mut().filter_map(move |it| {
            (std::mem::take(&mut it.has_sent) && now >= it.tell_at).then(|| {
                it.tell_at = now + TOLD_EVERY;
                it.hop
            })
        })
    }
}
