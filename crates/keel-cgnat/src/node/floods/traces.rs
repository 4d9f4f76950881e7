//! Which of a shard's [strays](Stray) a flood has left. Any other may be a live flow that needs no answer, such as that of a sender of syslog.
//!
//! A flood is an unbroken run of many different callers that goes on until some are refused. Its flows opened in that run, and have had no packet
//! since its end. Of the time before it had the shard, an owner knows no refusals, and takes a burst of strays for a flood.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use keel_functions::{InboundRoom, Refusals, Stray};
use keel_state::ShardTime;

/// A flow has this long after a packet to become an exchange.
pub(super) const SILENCE: Duration = Duration::from_secs(3);
/// So many different callers are a flood, if they are refused within a second,
const FLOOD: usize = 10;
/// or have no longer gap than this between them.
const GAP_MS: i32 = 100;
/// So many strays that opened within one such gap are a burst.
const BURST: usize = 32;
/// A server repeats its answer to a forged SYN for so long.
const ANSWERS_MS: i32 = 64_000;
/// The seconds of refusals that are remembered for each room, and for how long.
const MOST_SECONDS: usize = 256;
const REMEMBERED_MS: i32 = 3_600_000;
/// No time that is kept is older, so that none goes round.
const OLDEST_MS: i32 = 86_400_000;
/// A room that had nothing to end is not searched for so long, unless a flood may have come.
const PAUSE_MS: i32 = 3000;

/// The refusals of about a second, from the first to the last.
#[derive(Clone, Copy)]
struct Second {
    first: ShardTime,
    last: ShardTime,
    callers: usize,
}

#[derive(Clone)]
struct History {
    /// Those that were a flood, or came after a second with none.
    seconds: VecDeque<Second>,
    refused_at: ShardTime,
    searched_in_vain_at: Option<ShardTime>,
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
        let is_old = |time| !(0..REMEMBERED_MS).contains(&now.millis_since(time));
        self.rooms.retain(|_, history| {
            while history.seconds.pop_front_if(|it| is_old(it.first)).is_some() {}
            history.searched_in_vain_at.take_if(|at| now.millis_since(*at) >= PAUSE_MS);
            !is_old(history.refused_at)
        });
    }

    pub fn note(&mut self, room: InboundRoom, refusals: &Refusals) {
        let second =
            Second { first: refusals.first, last: refusals.last, callers: refusals.callers() as usize };
        let is_news = second.callers >= FLOOD
            || self.rooms.get(&room).is_none_or(|it| second.first.millis_since(it.refused_at) > 1000);
        let new = || History { seconds: VecDeque::new(), refused_at: second.last, searched_in_vain_at: None };
        let history = self.rooms.entry(room).or_insert_with(new);
        history.refused_at = second.last;
        if is_news {
            history.seconds.drain(..history.seconds.len().saturating_sub(MOST_SECONDS - 1));
            history.seconds.push_back(second);
            history.searched_in_vain_at = None;
        }
    }

    /// It counts only if the flows of any flood had been silent for long enough when it began.
    pub fn note_vain_search(&mut self, room: InboundRoom) {
        let Some(history) = self.rooms.get_mut(&room) else { return };
        let is_past = |time| self.now.millis_since(time) > 2 * SILENCE.as_millis() as i32;
        if is_past(self.known_from) && history.seconds.back().is_none_or(|it| is_past(it.last)) {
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
        let mut floods = vec![None; strays.len()];
        for (room, places) in &rooms {
            let found = self.floods_of(room, &Vec::from_iter(places.iter().map(|&at| strays[at])));
            places.iter().zip(found).for_each(|(&at, flood)| floods[at] = floods[at].or(flood));
        }
        for places in rooms.values_mut() {
            places.retain(|&at| floods[at].is_some());
            places
                .sort_by_key(|&at| (strays[at].packets, floods[at], Reverse(self.millis(strays[at].opened))));
        }
        rooms
    }

    /// The second of a flood that each of a room's `strays` opened in, if that has left it. They are in the order in which they opened.
    fn floods_of(&self, room: &InboundRoom, strays: &[Stray]) -> Vec<Option<i32>> {
        let opened = Vec::from_iter(strays.iter().map(|it| self.millis(it.opened)));
        let unseen = opened.windows(BURST).map(|it| [it[0], it[BURST - 1]]);
        let mut spans = Vec::from_iter(unseen.filter(|&[first, last]| last <= 0 && last - first <= GAP_MS));
        let has_unseen = !spans.is_empty();
        let mut floor = 0;
        for second in self.rooms.get(room).into_iter().flat_map(|it| &it.seconds) {
            let refused = self.millis(second.first);
            let before = opened.partition_point(|&it| it <= refused);
            let (mut first, mut callers) = (refused, second.callers);
            for &time in opened[floor.min(before)..before].iter().rev() {
                if first - time > GAP_MS {
                    break;
                }
                (first, callers) = (time, callers + 1);
            }
            if callers >= FLOOD {
                spans.push([first, if second.callers >= FLOOD { self.millis(second.last) } else { refused }]);
                floor = before;
            }
        }
        spans.sort_by_key(|&[_, last]| last);
        let span_at = |time: i32, after_ms: i32| {
            let next = spans.partition_point(|&[_, last]| last + after_ms < time);
            spans.get(next).filter(|&&[first, _]| first <= time).map(|&[_, last]| last)
        };
        let flood_of = |(stray, &opened): (&Stray, &i32)| {
            let heard = self.millis(stray.heard);
            match stray.is_tcp {
                true => span_at(heard, ANSWERS_MS),
                false => span_at(opened, GAP_MS)
                    .filter(|_| span_at(heard, GAP_MS).is_some() || has_unseen && heard <= 0),
            }
        };
        strays.iter().zip(&opened).map(flood_of).collect()
    }

    fn millis(&self, time: ShardTime) -> i32 {
        time.millis_since(self.known_from)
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
        refuse(&mut traces, room, 1000, 0, 2000);
        assert_eq!(traces.rooms[&room].seconds.len(), MOST_SECONDS);
        (0..30).for_each(|day| traces.note_time(at(2_000_000 + day * OLDEST_MS as u32)));
        let now = 2_000_000 + 29 * OLDEST_MS as u32;
        assert!(traces.rooms.is_empty() && left(&traces, room, &flows(80, now, 0)).is_empty());
    }
}
