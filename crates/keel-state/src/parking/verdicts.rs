//! Lets parked packets go as their verdicts say, and gives up those that get none.

use std::time::Duration;

use keel_memory::Buffer;
use keel_stages::Stage;

use super::lot::{Parked, Stored};
use super::{Parking, WORKER_SHIFT};
use crate::decode::Malformed;
use crate::engine::way_out::WayOut;
use crate::owner::Verdict;
use crate::{BurstFunction, Event, Output, ShardId, Tally, Time};

/// Verdicts on headers that went the same way come in order, unless the network reorders them. So a packet is given up once one that
/// was parked this much later has been answered. Otherwise a flood that the owner drops would take all the room for a whole hold.
const REORDERING: Duration = Duration::from_millis(20);
/// An owner takes a burst's packets a kind at a time. So a packet leaves the window only once one of its shard that was parked this much
/// later has been answered.
const SHUFFLED: Duration = Duration::from_micros(250);
/// Or else once so many more have been parked, as when its shard has stalled.
const LONGEST_WINDOW: usize = 1 << 14;
/// A read's verdicts are for packets that were parked at about one time. Each is on another page, and misses of the TLB overlap only in a
/// short loop. So the first verdict has so many packets prefetched.
const AHEAD: usize = 256;
/// So many packets go to the wire together, while they are in the cache.
const APPROVED_AT_ONCE: usize = 128;
/// The most buffers that are kept for use again.
const SPARE_BUFFERS: usize = 4096;

impl Parking {
    /// Takes the verdicts off the front of a datagram, and obeys them. Some packets may wait for [`finish_verdicts`](Self::finish_verdicts).
    #[inline(never)]
    pub fn obey_all(
        &mut self,
        now: Time,
        datagram: &mut &[u8],
        tally: &mut Tally<Event>,
        mut way_out: WayOut<'_, impl BurstFunction>,
        output: &mut impl Output,
    ) -> Result<(), Malformed> {
        let _stage = Stage::Verdict.enter();
        if !std::mem::replace(&mut self.has_had_verdicts, true)
            && let Ok(Some(first)) = Verdict::read(&mut { *datagram })
        {
            self.window.prefetch_beyond(first.number, AHEAD);
        }
        while Verdict::is_next(datagram) {
            if let Some((verdict, frame, stale_at)) = self.approve_usual(now, datagram, tally, &way_out) {
                self.send(verdict, frame, stale_at, tally, &mut way_out, output);
            } else if let Some(verdict) = Verdict::read(datagram)? {
                self.obey_other(now, verdict, tally, &mut way_out, output);
            }
        }
        if self.approved.count() >= APPROVED_AT_ONCE {
            self.approved.transmit(output);
        }
        Ok(())
    }

    /// Call this once some datagrams have been read.
    #[inline]
    pub fn finish_verdicts(&mut self, tally: &mut Tally<Event>, output: &mut impl Output) {
        if std::mem::take(&mut self.has_had_verdicts) {
            let _stage = Stage::Verdict.enter();
            self.approved.transmit(output);
            self.pass_over(Time::default(), tally);
        }
    }

    /// Gives up every packet that has gone stale.
    pub fn sweep(&mut self, now: Time, tally: &mut Tally<Event>) {
        self.pass_over(now, tally);
        self.window.shrink();
        (0..self.accounts.len()).for_each(|shard| self.give_up(ShardId(shard as u16), now, tally));
    }

    /// Takes verdicts off a datagram for as long as their packets are in the window, in their buffers, fresh and uncounted. Rewrites those,
    /// and leaves them among the `approved`. It stops at one that then does not fit the wire, and returns it.
    #[inline(never)]
    fn approve_usual<'a>(
        &mut self,
        now: Time,
        datagram: &mut &'a [u8],
        tally: &mut Tally<Event>,
        way_out: &WayOut<'_, impl BurstFunction>,
    ) -> Option<(Verdict<'a>, Buffer, Time)> {
        let ((mut places, has), accounts) = (self.window.places(), &mut self.accounts[..]);
        let (mut rest, mut earliest, mut count) = (*datagram, Time::NEVER, 0);
        let misfit = loop {
            let mut after = rest;
            let Ok(Some(verdict)) = Verdict::read(&mut after) else { break None };
            let place = places.at(verdict.number);
            let Some(parked @ Parked { flow: None, .. }) = place else { break None };
            let Parked { stale_at, shard, headers_len, .. } = *parked;
            if !has(verdict.number) || now > stale_at {
                break None;
            }
            let Some(mut frame) = Parked::take_buffer(place) else { break None };
            let account = &mut accounts[shard.index()];
            (account.bytes, account.buffers) = (account.bytes - frame.len(), account.buffers - 1);
            (account.answered, earliest, rest, count) = (stale_at, earliest.min(stale_at), after, count + 1);
            verdict.rewrite(&mut frame, headers_len.into());
            if !way_out.fits(&frame) {
                std::hint::cold_path();
                break Some((verdict, frame, stale_at));
            }
            self.approved.push(verdict, frame);
        };
        self.approved.expect(earliest);
        (*datagram, self.count, self.buffers) = (rest, self.count - count, self.buffers - count);
        tally.add(Event::VerdictsReceived, count);
        misfit
    }

    /// For a packet that its verdict has rewritten.
    fn send(
        &mut self,
        verdict: Verdict<'_>,
        frame: Buffer,
        stale_at: Time,
        tally: &mut Tally<Event>,
        way_out: &mut WayOut<'_, impl BurstFunction>,
        output: &mut impl Output,
    ) {
        if way_out.fits(&frame) {
            self.approved.expect(stale_at);
            self.approved.push(verdict, frame);
        } else {
            self.approved.transmit(output);
            way_out.transmit(verdict.release((&mut Some(frame)).into(), stale_at), tally, output);
        }
    }

    /// Sends any packet as its verdict says, unless it is stale (rule 10).
    #[inline(never)]
    fn obey_other(
        &mut self,
        now: Time,
        verdict: Verdict<'_>,
        tally: &mut Tally<Event>,
        way_out: &mut WayOut<'_, impl BurstFunction>,
        output: &mut impl Output,
    ) {
        tally.count(Event::VerdictsReceived);
        let Some(parked) = self.take(verdict) else { return self.pass_on(verdict, tally, output) };
        self.vacate(&parked);
        let Parked { packet, stale_at, shard, headers_len, .. } = parked;
        self.accounts[shard.index()].answered = stale_at;
        match packet {
            _ if now > stale_at => {
                tally.count(Event::DropStale);
                self.recycle(packet);
            }
            Stored::InBuffer(mut frame) => {
                verdict.rewrite(&mut frame, headers_len.into());
                self.send(verdict, frame, stale_at, tally, way_out, output);
            }
            Stored::Copied(mut copy) => {
                verdict.rewrite_copy(&mut copy, headers_len.into());
                if self.approved.count() > 0 {
                    self.approved.transmit(output);
                }
                way_out.transmit(verdict.release(copy[..].into(), stale_at), tally, output);
                self.recycle(Stored::Copied(copy));
            }
        }
    }

    #[inline(always)]
    fn take(&mut self, Verdict { shard, number, .. }: Verdict<'_>) -> Option<Parked> {
        let (mut places, has) = self.window.places();
        has(number).then(|| places.at(number).take()).flatten().or_else(|| {
            let aside = self.aside.get_mut(shard.index())?;
            aside.passed_over.take(number).or_else(|| aside.earlier.take(number))
        })
    }

    /// For a verdict on a packet that another worker parked before its shard moved here, or that has been given up.
    #[cold]
    fn pass_on(&self, verdict: Verdict<'_>, tally: &mut Tally<Event>, output: &mut impl Output) {
        let parked_by = (verdict.number >> WORKER_SHIFT) as usize;
        if parked_by != self.worker && parked_by < self.workers {
            tally.count(Event::VerdictsSent);
            verdict.pass_to(parked_by, output);
        } else {
            // Its owner let it pass, so nobody else has counted it as dropped.
            tally.count(Event::VerdictsUnmatched);
            tally.count(Event::DropStale);
        }
    }

    /// Moves aside the window's first packets for as long as they are out of turn, or stale by `now`.
    #[inline(never)]
    fn pass_over(&mut self, now: Time, tally: &mut Tally<Event>) {
        while let Some((number, parked)) = self.window.take_first_if(|parked, number, later| {
            let account = &self.accounts[parked.shard.index()];
            account.answered.since(parked.stale_at) > SHUFFLED
                || number < account.routed_from
                || later > LONGEST_WINDOW
                || now > parked.stale_at
        }) {
            let (shard, aside) = (parked.shard, &mut self.aside[parked.shard.index()]);
            match number < self.accounts[shard.index()].routed_from {
                true => aside.earlier.push(number, parked),
                false => aside.passed_over.push(number, parked),
            }
            self.give_up(shard, now, tally);
        }
    }

    /// Gives up those of a shard's stragglers that are stale by `now`, or long overdue.
    fn give_up(&mut self, shard: ShardId, now: Time, tally: &mut Tally<Event>) {
        let answered = self.accounts[shard.index()].answered.as_nanos();
        let overdue = Time::from_nanos(answered.saturating_sub(REORDERING.as_nanos() as u64));
        while let Some(aside) = self.aside.get_mut(shard.index())
            && let Some(parked) = aside
                .earlier
                .take_oldest_before(now)
                .or_else(|| aside.passed_over.take_oldest_before(now.max(overdue)))
        {
            self.vacate(&parked);
            tally.count(Event::PacketsUnanswered);
            self.recycle(parked.packet);
        }
    }

    /// Frees the room of a packet that has been taken out.
    #[inline(always)]
    fn vacate(&mut self, parked: &Parked) {
        let (account, (bytes, buffers)) = (&mut self.accounts[parked.shard.index()], parked.packet.size());
        (account.bytes, account.buffers) = (account.bytes - bytes, account.buffers - buffers);
        if let Some(flow) = parked.flow {
            self.of_flows[usize::from(flow)] -= 1;
        }
        (self.count, self.buffers) = (self.count - 1, self.buffers - buffers);
    }

    #[inline(always)]
    fn recycle(&mut self, packet: Stored) {
        if matches!(packet, Stored::Copied(_)) && self.spare.len() < SPARE_BUFFERS {
            self.spare.push(packet);
        }
    }
}
