//! Which of a shard's [strays](Stray) a flood has left. Any other may be a live flow that needs no answer, such as that of a sender of syslog.
//!
//! A flood is an unbroken run of many different callers that goes on until some are refused, and for as long as they are. Its flows opened in that
//! run, and have had no packet since its end. Of the time before it had the shard, an owner knows no refusals, and takes a burst of strays for a flood.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use keel_functions::{InboundRoom, Refusals, Stray};
use keel_state::ShardTime;

/// A flow has this long after a packet to become an exchange.
pub(super) const SILENCE: Duration = Duration::from_secs(3);
const SILENCE_MS: i32 = SILENCE.as_millis() as i32;
/// So many different callers are a flood, if they are refused in one [`Spell`],
const FLOOD: usize = 10;
/// or have no longer gap than this between them.
const GAP_MS: i32 = 100;
/// A slower flood may have gaps of so many times its mean.
const MEAN_GAPS: i32 = 4;
/// So many strays that opened within [`GAP_MS`] are a burst.
const BURST: usize = 32;
/// A server repeats its answer to a forged SYN for so long.
const ANSWERS_MS: i32 = 64_000;
/// The spells that are told apart for each room, and how long each is remembered after its end.
const MOST_SPELLS: usize = 256;
const REMEMBERED_MS: i32 = 3_600_000;
/// No time that is kept is older, so that none goes round.
const OLDEST_MS: i32 = 86_400_000;
/// A room that had nothing to end is not searched for so long, unless a flood may have come.
const PAUSE_MS: i32 = 3000;

/// Refusals with no more than a [`SILENCE`] between them.
#[derive(Clone, Copy)]
struct Spell {
    refusals: Refusals,
    /// The longest gap that its callers may have, once the refused ones alone have been a flood.
    gap_ms: Option<i32>,
}

impl Spell {
    fn of(refusals: Refusals) -> Self {
        let (callers, lasted_ms) = (refusals.callers() as i32, refusals.last.millis_since(refusals.first));
        let mean_ms = (callers >= FLOOD as i32).then(|| lasted_ms / callers).filter(|&it| it <= SILENCE_MS);
        Self { refusals, gap_ms: mean_ms.map(|it| (MEAN_GAPS * it).clamp(GAP_MS, SILENCE_MS)) }
    }

    /// Whether the refusals of the `next` second belong to it. The few clients that follow a flood are no part of that, nor those who were
    /// refused long before it.
    fn goes_on_with(&self, next: &Refusals) -> bool {
        next.first.millis_since(self.refusals.last) <= SILENCE_MS
            && match self.gap_ms {
                Some(gap_ms) => next.callers() as i32 * gap_ms >= 1000,
                None => {
                    (next.callers() as usize) < FLOOD
                        || next.first.millis_since(self.refusals.first) <= SILENCE_MS
                }
            }
    }

    fn append(&mut self, later: &Refusals) {
        self.refusals.append(later);
        self.gap_ms = self.gap_ms.or(Self::of(self.refusals).gap_ms);
    }
}

#[derive(Clone)]
struct History {
    spells: VecDeque<Spell>,
    /// When a flood was last refused, or anybody after a second with no refusal.
    news_at: ShardTime,
    searched_in_vain_at: Option<ShardTime>,
}

impl History {
    /// Joins the last two if they have turned out to be one flood, and the closest two if there are too many. None is forgotten, since the
    /// oldest may be the one whose flows have the room.
    fn join_spells(&mut self) {
        let (spells, places) = (&self.spells, 1..self.spells.len());
        let apart = |&at: &usize| spells[at].refusals.first.millis_since(spells[at - 1].refusals.last);
        let is_one =
            |at: &usize| apart(at) <= SILENCE_MS && spells.range(at - 1..).all(|it| it.gap_ms.is_some());
        let closest = || places.clone().filter(|_| spells.len() > MOST_SPELLS).min_by_key(apart);
        let Some(at) = places.clone().next_back().filter(is_one).or_else(closest) else { return };
        let Some(Spell { refusals, gap_ms }) = self.spells.remove(at) else { return };
        self.spells[at - 1].refusals.append(&refusals);
        self.spells[at - 1].gap_ms = self.spells[at - 1].gap_ms.or(gap_ms);
    }
}

/// A flood's times, from [`Traces::known_from`].
#[derive(Clone, Copy)]
struct Flood {
    began: i64,
    /// When it was first refused.
    refused: i64,
    /// None of its flows opened later,
    opened_by: i64,
    /// or had a packet later than this.
    heard_by: i64,
}

/// Finds the first of some `floods`, in the order in which they began, that has a time between its beginning and this `end`.
fn finder(floods: &[Flood], end: impl Fn(&Flood) -> i64) -> impl Fn(i64) -> Option<Flood> {
    let latest = Vec::from_iter(floods.iter().scan(i64::MIN, |latest, it| {
        *latest = end(it).max(*latest);
        Some(*latest)
    }));
    move |time| floods.get(latest.partition_point(|&it| it < time)).filter(|it| it.began <= time).copied()
}

#[derive(Clone)]
pub(super) struct Traces {
    now: ShardTime,
    /// No refusal before this is known.
    known_from: ShardTime,
    rooms: BTreeMap<InboundRoom, History>,
}

impl Traces {
    pub fn from(now: ShardTime) -> Self {
        Self { now, known_from: now, rooms: BTreeMap::new() }
    }

    /// Forgets what is too old.
    pub fn note_time(&mut self, now: ShardTime) {
        self.now = now;
        if !(0..OLDEST_MS).contains(&now.millis_since(self.known_from)) {
            self.known_from = ShardTime(now.0.wrapping_sub(OLDEST_MS as u32));
        }
        let is_older = |time, millis| !(0..millis).contains(&now.millis_since(time));
        self.rooms.retain(|_, history| {
            while history.spells.pop_front_if(|it| is_older(it.refusals.last, REMEMBERED_MS)).is_some() {}
            let first = history.spells.front_mut().map(|it| &mut it.refusals.first);
            for time in first.into_iter().chain([&mut history.news_at]).filter(|it| is_older(**it, OLDEST_MS))
            {
                *time = self.known_from;
            }
            history.searched_in_vain_at.take_if(|at| now.millis_since(*at) >= PAUSE_MS);
            !history.spells.is_empty()
        });
    }

    /// Takes the `refusals` of about a second.
    pub fn note(&mut self, room: InboundRoom, refusals: &Refusals) {
        let new = || History { spells: VecDeque::new(), news_at: refusals.last, searched_in_vain_at: None };
        let history = self.rooms.entry(room).or_insert_with(new);
        let was_calm =
            history.spells.back().is_none_or(|it| refusals.first.millis_since(it.refusals.last) > 1000);
        match history.spells.back_mut().filter(|it| it.goes_on_with(refusals)) {
            Some(spell) => spell.append(refusals),
            None => history.spells.push_back(Spell::of(*refusals)),
        }
        if was_calm || history.spells.back().is_some_and(|it| it.gap_ms.is_some()) {
            (history.news_at, history.searched_in_vain_at) = (refusals.last, None);
        }
        history.join_spells();
    }

    /// It counts only if the flows of any flood had been silent for long enough when it began.
    pub fn note_vain_search(&mut self, room: InboundRoom) {
        let Some(history) = self.rooms.get_mut(&room) else { return };
        let is_past = |time| self.now.millis_since(time) > 2 * SILENCE_MS;
        if is_past(self.known_from) && is_past(history.news_at) {
            history.searched_in_vain_at = Some(self.now);
        }
    }

    pub fn is_worth_a_search(&self, room: &InboundRoom) -> bool {
        self.rooms.get(room).is_some_and(|it| it.searched_in_vain_at.is_none())
    }

    /// For each room, the places among `strays` of those that floods have left there. Those come first that are most surely a flood's: they
    /// have had the fewest packets, and opened soonest after a flood began to be refused, or last before that.
    pub fn left_by_floods(&self, strays: &[Stray]) -> BTreeMap<InboundRoom, Vec<usize>> {
        let mut in_order = Vec::from_iter(0..strays.len());
        in_order.sort_by_key(|&at| self.millis(strays[at].opened));
        let mut rooms = BTreeMap::<_, Vec<_>>::new();
        for at in in_order {
            InboundRoom::of(strays[at].subscriber)
                .into_iter()
                .for_each(|it| rooms.entry(it).or_default().push(at));
        }
        let mut ranks = vec![None; strays.len()];
        for (room, places) in &rooms {
            let found = self.ranks_of(room, &Vec::from_iter(places.iter().map(|&at| strays[at])));
            places.iter().zip(found).for_each(|(&at, rank)| ranks[at] = ranks[at].or(rank));
        }
        for places in rooms.values_mut() {
            places.retain(|&at| ranks[at].is_some());
            places
                .sort_by_key(|&at| (strays[at].packets, ranks[at], Reverse(self.millis(strays[at].opened))));
        }
        rooms
    }

    /// For each of a room's `strays` that a flood has left, when that flood was first refused, or when the flow opened if that was much later.
    /// They are in the order in which they opened.
    fn ranks_of(&self, room: &InboundRoom, strays: &[Stray]) -> Vec<Option<i64>> {
        let (opened, now) =
            (Vec::from_iter(strays.iter().map(|it| self.millis(it.opened))), self.millis(self.now));
        let mut floods =
            Vec::from_iter(self.unseen_floods(room, &opened).chain(self.floods_in(room, &opened)));
        floods.sort_by_key(|it| it.began);
        let (opening_at, sending_at) =
            (finder(&floods, |it| it.opened_by), finder(&floods, |it| it.heard_by));
        let answered_at = finder(&floods, |it| it.opened_by + i64::from(ANSWERS_MS));
        let rank_of = |(stray, &opened): (&Stray, &i64)| {
            let heard = self.millis(stray.heard);
            if stray.is_tcp {
                return answered_at(heard).map(|it| it.refused.max(heard - i64::from(ANSWERS_MS)));
            }
            // Until the flood is seen to be over, only a flow's own pace can say that it has stopped.
            let is_over = (1..now).contains(&sending_at(heard)?.heard_by);
            let is_overdue =
                stray.packets < 3 || now - heard > 2 * (heard - opened) / (stray.packets - 1) as i64;
            opening_at(opened).filter(|_| is_over || is_overdue).map(|it| it.refused.max(opened))
        };
        strays.iter().zip(&opened).map(rank_of).collect()
    }

    /// What may have been floods before any refusal is known, by when the strays `opened`: bursts, or runs at the pace of a flood that was going on.
    fn unseen_floods(&self, room: &InboundRoom, opened: &[i64]) -> impl Iterator<Item = Flood> {
        let mut spells = self.rooms.get(room).into_iter().flat_map(|it| &it.spells);
        let gap_ms = spells
            .find_map(|spell| spell.gap_ms.filter(|&it| self.millis(spell.refusals.first) <= it.into()));
        let (count, within_ms) = gap_ms.map_or((BURST, GAP_MS), |it| (FLOOD, FLOOD as i32 * it / 2));
        let flood = move |it: &[i64]| {
            let last = it[count - 1];
            Flood { began: it[0], refused: last, opened_by: last + i64::from(GAP_MS), heard_by: 0 }
        };
        opened
            .windows(count)
            .map(flood)
            .filter(move |it| it.refused <= 0 && it.refused - it.began <= within_ms.into())
    }

    /// The spells of a `room` that were floods, with the strays that `opened` in a run before them.
    fn floods_in(&self, room: &InboundRoom, opened: &[i64]) -> impl Iterator<Item = Flood> {
        let mut floor = 0;
        self.rooms.get(room).into_iter().flat_map(|it| &it.spells).filter_map(
            move |Spell { refusals, gap_ms }| {
                let (refused, last) = (self.millis(refusals.first), self.millis(refusals.last));
                let (gap, before) =
                    (i64::from(gap_ms.unwrap_or(GAP_MS)), opened.partition_point(|&it| it <= refused));
                let (mut began, mut callers) =
                    (refused, (refusals.callers() as usize).min(FLOOD - usize::from(gap_ms.is_none())));
                for &time in opened[floor.min(before)..before].iter().rev() {
                    if began - time > gap {
                        break;
                    }
                    (began, callers) = (time, callers + 1);
                }
                let opened_by = if gap_ms.is_some() { last } else { refused } + gap;
                (callers >= FLOOD).then(|| {
                    floor = opened.partition_point(|&it| it <= opened_by);
                    // Senders that take turns may stop just before the turn of those that are refused.
                    Flood { began, refused, opened_by, heard_by: last + gap + i64::from(refusals.pause_ms) }
                })
            },
        )
    }

    fn millis(&self, time: ShardTime) -> i64 {
        time.millis_since(self.known_from).into()
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, SocketAddr};

    use keel_functions::SubscriberId;

    use super::*;

    /// The shard's time goes round in each test.
    fn at(millis: u32) -> ShardTime {
        ShardTime(u32::MAX - 15_000).plus_millis(millis)
    }

    fn home(n: u32) -> SubscriberId {
        Ipv4Addr::from_bits(0x6440_0000 + n).into()
    }

    /// Flows that opened a millisecond apart, and had their last packet so much `later`.
    fn flows(count: u32, opened: u32, later: u32) -> Vec<Stray> {
        let stray = |n| Stray {
            subscriber: home(0),
            opened: at(opened + n),
            heard: at(opened + n + later),
            packets: 1 + u64::from(later > 0),
            is_tcp: false,
        };
        (0..count).map(stray).collect()
    }

    /// So many callers take turns, for one packet a millisecond.
    fn refuse(traces: &mut Traces, room: InboundRoom, callers: u32, from: u32, seconds: u32) {
        for second in (0..seconds).map(|it| from + 1000 * it) {
            let mut refusals = Refusals::at(at(second));
            for n in 0..1000 {
                refusals.count(at(second + n), SocketAddr::from(([203, 0, 113, 1], (n % callers) as u16)));
            }
            traces.note(room, &refusals);
        }
    }

    fn left(traces: &Traces, room: InboundRoom, strays: &[Stray]) -> Vec<usize> {
        traces.left_by_floods(strays).remove(&room).unwrap()
    }

    #[test]
    fn without_a_flood_no_flow_is_taken_for_a_floods_however_busy_the_few_callers_that_are_refused() {
        for (senders, later, callers) in [(16, 0, 1), (16, 5000, 3), (2048, 0, 9), (2048, 5000, 1)] {
            let (mut traces, room) = (Traces::from(at(0)), InboundRoom::Subscriber(home(0)));
            refuse(&mut traces, room, callers, 1200 + senders, 20);
            assert_eq!(left(&traces, room, &flows(senders, 1000, later)), [0; 0], "{senders}, {later}");
        }
    }

    #[test]
    fn a_flood_has_left_only_the_flows_that_came_with_it_and_have_had_nothing_since() {
        let (mut traces, room) = (Traces::from(at(0)), InboundRoom::Subscriber(home(0)));
        refuse(&mut traces, room, 1000, 10_004, 8);
        let floods = [flows(2, 10_000, 0), flows(2, 10_002, 7000)];
        let others =
            [(9000, 0), (9000, 5000), (10_001, 9000), (19_000, 0)].map(|(at, later)| flows(40, at, later));
        assert_eq!(left(&traces, room, &[floods.concat(), others.concat()].concat()), [1, 0, 3, 2]);
    }

    #[test]
    fn a_run_of_callers_that_only_just_overfills_the_room_is_a_flood() {
        for (count, expected) in [(20, 20), (5, 0)] {
            let (mut traces, room) = (Traces::from(at(0)), InboundRoom::Subscriber(home(0)));
            refuse(&mut traces, room, 2, 10_000 + count, 1);
            assert_eq!(left(&traces, room, &flows(count, 10_000, 0)).len(), expected);
        }
    }

    #[test]
    #[should_panic = "the scan keeps its room"]
    fn open_bug_a_slow_scan_that_only_just_overfills_the_room_is_a_flood() {
        let (mut traces, room) = (Traces::from(at(0)), InboundRoom::Subscriber(home(0)));
        let strays = Vec::from_iter((0..40).flat_map(|n| flows(1, 10_000 + 500 * n, 0)));
        refuse(&mut traces, room, 2, 30_000, 1);
        assert!(!left(&traces, room, &strays).is_empty(), "the scan keeps its room");
    }

    #[test]
    fn a_search_in_vain_puts_off_only_that_of_its_own_room_until_a_flood_comes() {
        let (mut traces, rooms) = (Traces::from(at(0)), [0, 1].map(|it| InboundRoom::Subscriber(home(it))));
        rooms.into_iter().for_each(|room| refuse(&mut traces, room, 1, 10_000, 20));
        let mut search_at = |millis, flood: Option<u32>| {
            traces.note_time(at(millis));
            flood.inspect(|&from| refuse(&mut traces, rooms[0], 1000, from, 1));
            let are_searched = rooms.map(|it| traces.is_worth_a_search(&it));
            are_searched[0].then(|| traces.note_vain_search(rooms[0]));
            are_searched
        };
        let times = [(30_000, None), (31_000, None), (33_000, None), (35_000, Some(34_000)), (36_000, None)];
        assert_eq!(
            times.map(|(at, flood)| search_at(at, flood)),
            [true, false, true, true, true].map(|it| [it, true])
        );
    }

    #[test]
    fn the_callers_that_crowd_in_after_a_flood_come_after_its_flows() {
        let (mut traces, room) = (Traces::from(at(0)), InboundRoom::Subscriber(home(0)));
        refuse(&mut traces, room, 1000, 10_002, 8);
        assert_eq!(left(&traces, room, &[flows(1, 14_000, 0), flows(2, 10_000, 0)].concat()), [2, 1, 0]);
    }

    #[test]
    fn half_open_connections_are_a_floods_for_as_long_as_their_server_repeats_its_answer() {
        let (mut traces, room) = (Traces::from(at(0)), InboundRoom::Subscriber(home(0)));
        refuse(&mut traces, room, 1000, 10_000, 1);
        let strays = [5000, 9990, 41_000, 80_000].map(|it| Stray { is_tcp: true, ..flows(1, it, 0)[0] });
        assert_eq!(left(&traces, room, &strays), [2, 1]);
    }

    #[test]
    fn a_new_owner_takes_a_burst_for_a_flood_unless_its_flows_send_again() {
        let (traces, room) = (Traces::from(at(20_000)), InboundRoom::Subscriber(home(0)));
        let counts =
            [(80, 10_000, 0), (80, 10_000, 9000), (80, 10_000, 11_000), (16, 10_000, 0), (80, 21_000, 0)]
                .map(|(count, opened, later)| left(&traces, room, &flows(count, opened, later)).len());
        assert_eq!(counts, [80, 80, 0, 0, 0]);
    }

    #[test]
    fn the_shards_share_has_the_flows_of_a_scan_and_of_each_subscribers_flood() {
        let mut traces = Traces::from(at(0));
        refuse(&mut traces, InboundRoom::Subscriber(home(0)), 1000, 5002, 1);
        refuse(&mut traces, InboundRoom::Shard, 1000, 10_002, 1);
        let of = |n, opened| Stray { subscriber: home(n), ..flows(1, opened, 0)[0] };
        let strays = [of(0, 5000), of(1, 5001), of(2, 10_000), of(3, 10_001)];
        assert_eq!(left(&traces, InboundRoom::Shard, &strays), [0, 3, 2]);
    }

    #[test]
    fn a_flood_is_forgotten_before_the_time_could_go_round() {
        let (mut traces, room) = (Traces::from(at(0)), InboundRoom::Subscriber(home(0)));
        (0..400).for_each(|pulse| refuse(&mut traces, room, 1000, 5000 * pulse, 1));
        assert_eq!(traces.rooms[&room].spells.len(), MOST_SPELLS);
        (0..30).for_each(|day| traces.note_time(at(2_000_000 + day * OLDEST_MS as u32)));
        let now = 2_000_000 + 29 * OLDEST_MS as u32;
        assert!(traces.rooms.is_empty() && left(&traces, room, &flows(80, now, 0)).is_empty());
    }

    /// So many `senders` take turns from 10 s on, one every `gap` ms, at a room of 99 places. Returns the flows of those that got in.
    fn call(traces: &mut Traces, room: InboundRoom, senders: u32, gap: u32, packets: u32) -> Vec<Stray> {
        let (mut strays, mut seconds) = (Vec::<Stray>::new(), BTreeMap::new());
        for (sender, millis) in (0..packets).map(|n| (n % senders, 10_000 + n * gap)) {
            if sender >= 99 {
                let caller = SocketAddr::from(([203, 0, 113, sender as u8], (sender >> 8) as u16));
                seconds.entry(millis / 1000).or_insert(Refusals::at(at(millis))).count(at(millis), caller);
            } else if let Some(stray) = strays.get_mut(sender as usize) {
                (stray.heard, stray.packets) = (at(millis), stray.packets + 1);
            } else {
                strays.extend(flows(1, millis, 0));
            }
        }
        for refusals in seconds.values() {
            traces.note_time(refusals.last);
            traces.note(room, refusals);
        }
        traces.note_time(at(10_000 + packets * gap));
        strays
    }

    /// How many of their flows are a flood's 5 s after their last packet. A sender that was there 4 s before them must not be.
    fn left_by(senders: u32, gap: u32, packets: u32) -> usize {
        let (mut traces, room) = (Traces::from(at(0)), InboundRoom::Subscriber(home(0)));
        let strays = [call(&mut traces, room, senders, gap, packets), flows(1, 6000, 5000)].concat();
        traces.note_time(traces.now.plus_millis(5000));
        let left = left(&traces, room, &strays);
        assert!(!left.contains(&99));
        left.len()
    }

    #[test]
    fn a_flood_is_remembered_however_long_it_lasts() {
        for (gap, seconds) in [(10, 262), (10, 4000), (125, 4000)] {
            assert_eq!(left_by(u32::MAX, gap, seconds * 1000 / gap), 99, "{seconds} s");
        }
    }

    #[test]
    fn a_flood_is_remembered_however_often_it_comes_back() {
        let (mut traces, room) = (Traces::from(at(0)), InboundRoom::Subscriber(home(0)));
        (0..400).for_each(|pulse| refuse(&mut traces, room, 1000, 10_020 + 5000 * pulse, 1));
        assert_eq!(left(&traces, room, &flows(20, 10_000, 0)).len(), 20);
    }

    #[test]
    fn a_slow_scan_is_a_flood_once_ten_of_its_callers_are_refused() {
        assert_eq!([70, 125, 400, 2000].map(|gap| left_by(u32::MAX, gap, 160)), [99; 4]);
        assert_eq!(left_by(u32::MAX, 125, 105), 0);
    }

    #[test]
    fn senders_that_repeat_have_left_their_flows_wherever_in_their_round_they_stop() {
        for (senders, gap, rounds) in [(100, 1, 90), (105, 1, 90), (105, 10, 20), (300, 3, 20), (3000, 3, 4)]
        {
            for more in [0, 50, 99] {
                assert_eq!(left_by(senders, gap, senders * rounds + more), 99, "{senders}, {gap}, {more}");
            }
        }
    }

    #[test]
    fn a_new_owner_that_finds_a_flood_going_on_takes_the_strays_that_opened_at_its_pace() {
        let room = InboundRoom::Subscriber(home(0));
        let run = (0..99).flat_map(|n| flows(1, 10_000 + 10 * n, 0));
        let strays = Vec::from_iter(run.chain(flows(1, 6000, 0)));
        let counts = [19_900, 24_000].map(|refused| {
            let mut traces = Traces::from(at(20_000));
            refuse(&mut traces, room, 1000, refused, 5);
            left(&traces, room, &strays).len()
        });
        assert_eq!(counts, [99, 0]);
    }

    #[test]
    fn a_sender_that_keeps_its_pace_is_spared_while_the_others_may_not_have_stopped() {
        let (mut traces, room) = (Traces::from(at(0)), InboundRoom::Subscriber(home(0)));
        let strays = call(&mut traces, room, 500, 10, 5000);
        assert_eq!(left(&traces, room, &strays).len(), 0);
        let mut new_owner = Traces::from(at(60_000));
        let strays = Vec::from_iter(flows(80, 0, 59_000).into_iter().map(|it| Stray { packets: 12, ..it }));
        let counts = [65_000, 75_000].map(|now| {
            new_owner.note_time(at(now));
            left(&new_owner, room, &strays).len()
        });
        assert_eq!(counts, [0, 80]);
    }
}
