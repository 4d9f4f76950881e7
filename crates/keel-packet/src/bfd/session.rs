//! One end of a session (RFC 5880, section 6.8).

use std::time::Duration;

use super::{Control, Diagnostic, State};

/// The least interval to advertise while down (section 6.8.3).
const SLOW_INTERVAL: Duration = Duration::from_secs(1);
/// Jitter shortens an interval to no less than this share (section 6.8.7).
const LEAST_PERCENT: u32 = 75;

/// Whether this end is fit to be a next hop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Permit {
    /// The session comes up when it can.
    Up,
    /// A session that is up stays up, but no other comes up.
    StayOnly,
    /// The session goes down and stays there. It says Down, since routers ignore AdminDown (RFC 5882).
    Down,
}

/// The shortest intervals between packets that one end asks for. The other end may ask for longer ones, and gets them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Intervals {
    /// Between those that it sends. This decides how soon the other end notices its failure.
    pub transmit: Duration,
    /// Between those that it receives. This decides how soon it notices the other end's.
    pub receive: Duration,
}

/// The other end's last packet, which is forgotten after the detection time.
#[derive(Clone, Copy, Debug)]
struct Heard {
    at: Duration,
    control: Control,
    /// Whether a stall has restarted the detection timer since.
    was_excused: bool,
}

/// One end of a session. Times count from any start, on a clock that never goes back.
///
/// After any other call, and at the [`deadline`](Self::deadline), call [`poll`](Self::poll) until it returns
/// nothing.
#[derive(Clone, Debug)]
pub struct Session {
    discriminator: u32,
    intervals: Intervals,
    /// What they were before a change that the other end has yet to confirm. Otherwise the same.
    confirmed: Intervals,
    multiplier: u8,
    permit: Permit,
    state: State,
    diagnostic: Diagnostic,
    heard: Option<Heard>,
    /// When the last periodic packet left. `None` makes the next one due at once.
    sent_at: Option<Duration>,
    /// Our packets ask for an answer, until one comes (section 6.5).
    polling: bool,
    owes_final: bool,
    /// How many packets are yet to tell at once of a new state.
    announcements: u8,
    /// The state of a linear congruential generator. Jitter only has to keep sessions out of step.
    jitter: u32,
}

impl Session {
    /// A session that is held down until it is given a [`permit`](Self::permit). `discriminator` must be
    /// unique on this node, and none of the three may be zero.
    pub fn new(discriminator: u32, interval: Duration, multiplier: u8) -> Self {
        let intervals = Intervals { transmit: interval, receive: interval };
        Self {
            discriminator,
            intervals,
            confirmed: intervals,
            multiplier,
            permit: Permit::Down,
            state: State::Down,
            diagnostic: Diagnostic::NONE,
            heard: None,
            sent_at: None,
            polling: false,
            owes_final: false,
            announcements: 0,
            jitter: discriminator,
        }
    }

    /// Whether each end hears the other.
    pub fn is_up(&self) -> bool {
        self.state == State::Up
    }

    /// How many of the other end's packets may be missed in a row, while it is heard.
    pub fn remote_multiplier(&self) -> Option<u8> {
        self.heard.map(|heard| heard.control.multiplier)
    }

    /// Says whether the session may be up. Repeating the last permit does nothing.
    pub fn permit(&mut self, permit: Permit) {
        if std::mem::replace(&mut self.permit, permit) == permit {
            return;
        }
        match (permit, self.state) {
            (Permit::Up, State::Down) => self.announce(),
            // The other end would come up on hearing Init.
            (Permit::Down, State::Up) | (Permit::Down | Permit::StayOnly, State::Init) => {
                self.enter(State::Down, Diagnostic::PATH_DOWN);
            }
            _ => {}
        }
    }

    /// Changes the intervals without disturbing the session (section 6.8.3). While it is up and a poll is unanswered
    /// this does nothing, since the answer could not be told from the next one's, so call it again and again.
    pub fn set_intervals(&mut self, intervals: Intervals) {
        if !self.is_up() {
            (self.intervals, self.confirmed) = (intervals, intervals);
        } else if !self.polling && intervals != self.intervals {
            self.intervals = intervals;
            self.announce();
        }
    }

    /// The silence after which the other end takes the session down, if it is up.
    pub fn remote_detection_time(&self) -> Option<Duration> {
        let Heard { control, .. } = self.heard.filter(|_| self.is_up())?;
        Some(self.intervals.transmit.max(control.required_min_rx) * self.multiplier.into())
    }

    /// [Excuses](Self::excuse) the other end if the caller's last `gap` between two polls was half the detection time.
    /// Until it is heard again, a further stall excuses only its own length, or stalls could keep a dead session up for good.
    pub fn excuse_stall(&mut self, now: Duration, gap: Duration) {
        let Some(time) = self.detection_time().filter(|&time| gap > time / 2) else { return };
        match &mut self.heard {
            // The caller slept for the first part of the gap.
            Some(heard) if heard.was_excused => heard.at = now.min(heard.at + gap - time / 8),
            _ => self.excuse(now),
        }
    }

    /// Restarts the detection timer. Call it after a stall, when the silence was ours.
    pub fn excuse(&mut self, now: Duration) {
        if let Some(heard) = &mut self.heard {
            (heard.at, heard.was_excused) = (now, true);
        }
    }

    /// Takes in a packet from the other end.
    pub fn handle(&mut self, now: Duration, control: &Control) {
        if ![0, self.discriminator].contains(&control.your_discriminator) {
            return;
        }
        self.heard = Some(Heard { at: now, control: *control, was_excused: false });
        if control.is_final {
            (self.polling, self.confirmed) = (false, self.intervals);
        }
        self.owes_final |= control.poll;
        match (self.state, control.state) {
            (State::Down, _) if self.permit != Permit::Up => {}
            (State::Down, State::Down) => self.enter(State::Init, self.diagnostic),
            (State::Down, State::Init) | (State::Init, State::Init | State::Up) => {
                self.enter(State::Up, Diagnostic::NONE);
            }
            (State::Init | State::Up, State::AdminDown) | (State::Up, State::Down) => {
                self.enter(State::Down, Diagnostic::NEIGHBOUR_SIGNALLED_DOWN);
            }
            _ => {}
        }
    }

    /// Runs the detection timer, and returns a packet to send if one is due.
    pub fn poll(&mut self, now: Duration) -> Option<Control> {
        if self.detection_deadline().is_some_and(|deadline| deadline <= now) {
            self.heard = None;
            if self.state != State::Down {
                self.enter(State::Down, Diagnostic::DETECTION_TIME_EXPIRED);
            }
        }
        let announces = self.announcements > 0;
        self.announcements -= u8::from(announces);
        // No packet may have both Poll and Final, so the answer goes by itself.
        if self.announcements == 0 && std::mem::take(&mut self.owes_final) {
            return Some(Control { poll: false, is_final: true, ..self.control() });
        }
        if !announces {
            self.transmit_deadline().filter(|&deadline| deadline <= now)?;
        }
        self.sent_at = Some(now);
        self.jitter = self.jitter.wrapping_mul(1_664_525).wrapping_add(1_013_904_223);
        Some(self.control())
    }

    /// Makes the next packet due at once, if jitter might have done so.
    pub fn hasten(&mut self, now: Duration) {
        if self.due_after(LEAST_PERCENT).is_some_and(|earliest| earliest <= now) {
            self.sent_at = None;
        }
    }

    /// When [`poll`](Self::poll) next has something to do. It may lie in the past.
    pub fn deadline(&self) -> Duration {
        let answer = (self.owes_final || self.announcements > 0).then_some(Duration::ZERO);
        let deadlines = [answer, self.transmit_deadline(), self.detection_deadline()];
        deadlines.into_iter().flatten().min().expect("packets are periodic unless the other end is heard")
    }

    fn enter(&mut self, state: State, diagnostic: Diagnostic) {
        (self.state, self.diagnostic) = (state, diagnostic);
        // Until the packet after a Poll, FRR waits for three seconds whatever it has been offered.
        self.announcements = if state == State::Down { 0 } else { 2 };
        self.announce();
    }

    /// Sends at once, with Poll. A change of interval needs that (section 6.8.3), and at other times it draws
    /// an answer from an end that would otherwise wait up to a second.
    pub fn announce(&mut self) {
        self.sent_at = None;
        self.polling = true;
    }

    /// Section 6.8.3 has the slow interval in Init too. But the other end comes up on hearing Init, and would then wait
    /// for seconds for an end that died before it could say Up.
    fn desired_min_tx(&self) -> Duration {
        match self.state {
            State::Init | State::Up => self.intervals.transmit,
            State::Down | State::AdminDown => self.intervals.transmit.max(SLOW_INTERVAL),
        }
    }

    /// Section 6.8.4. The other end may send at the old rate until it has confirmed a quicker one.
    pub fn detection_time(&self) -> Option<Duration> {
        let Heard { control, .. } = self.heard?;
        let receive = self.intervals.receive.max(self.confirmed.receive);
        Some(receive.max(control.desired_min_tx) * control.multiplier.into())
    }

    fn detection_deadline(&self) -> Option<Duration> {
        Some(self.heard?.at + self.detection_time()?)
    }

    /// Section 6.8.7.
    fn transmit_deadline(&self) -> Option<Duration> {
        // Where one late packet would end the session, every packet goes at least a tenth early.
        let most_percent = if self.multiplier == 1 { 90 } else { 100 };
        self.due_after(LEAST_PERCENT + (self.jitter >> 16) % (most_percent - LEAST_PERCENT + 1))
    }

    /// When so many `percent` of the interval will have passed since the last packet, unless no more are wanted.
    fn due_after(&self, percent: u32) -> Option<Duration> {
        let Some(sent_at) = self.sent_at else { return Some(Duration::ZERO) };
        // The other end expects the old rate until it has confirmed a slower one.
        let mut interval = match self.is_up() {
            true => self.intervals.transmit.min(self.confirmed.transmit),
            false => self.desired_min_tx(),
        };
        if let Some(Heard { control, .. }) = self.heard {
            let on_demand = control.demand && control.state == State::Up && self.is_up() && !self.polling;
            if on_demand || control.required_min_rx.is_zero() {
                return None;
            }
            interval = interval.max(control.required_min_rx);
        }
        Some(sent_at + interval * percent / 100)
    }

    fn control(&self) -> Control {
        Control {
            state: self.state,
            diagnostic: self.diagnostic,
            poll: self.polling,
            is_final: false,
            demand: false,
            multiplier: self.multiplier,
            my_discriminator: self.discriminator,
            your_discriminator: self.heard.map_or(0, |heard| heard.control.my_discriminator),
            desired_min_tx: self.desired_min_tx(),
            required_min_rx: self.intervals.receive,
        }
    }
}
