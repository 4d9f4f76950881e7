//! What the accounting server tells the operator.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use keel_node::function::{FunctionStatus, LabelledGauge};
use strum::{IntoStaticStr, VariantArray};

/// A trouble is warned of until it has not come up for so long.
const WARN_FOR: Duration = Duration::from_secs(30);

/// What becomes of a datagram.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, IntoStaticStr, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub(super) enum Outcome {
    Stored,
    /// It is answered, but is about no subscriber.
    Ignored,
    /// It could not be stored or acted on, and will come again.
    Unanswered,
    UnknownClient,
    BadAuthenticator,
    Malformed,
}

#[derive(Clone, Default)]
pub(in crate::node) struct Board(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    counts: BTreeMap<Outcome, u64>,
    /// The last of each kind.
    troubles: BTreeMap<Outcome, (Instant, String)>,
}

impl Board {
    pub(super) fn count(&self, outcome: Outcome, datagrams: usize) {
        *self.state().counts.entry(outcome).or_default() += datagrams as u64;
    }

    pub(super) fn note_bad_authenticator(&self, sender: IpAddr) {
        let words = format!(
            "RADIUS messages from {sender} have a bad authenticator; check its secret in `radius.clients`"
        );
        self.state().troubles.insert(Outcome::BadAuthenticator, (Instant::now(), words));
    }

    /// Other messages may be answered all the while, so only time ends the warning.
    pub(super) fn note_unanswered(&self, datagrams: usize, why: impl Display) {
        self.count(Outcome::Unanswered, datagrams);
        let words = format!("RADIUS messages are not answered: {why}");
        self.state().troubles.insert(Outcome::Unanswered, (Instant::now(), words));
    }

    pub fn add_to(&self, status: &mut FunctionStatus) {
        let State { counts, troubles, .. } = &*self.state();
        status.troubles.extend(
            troubles.values().filter(|(at, _)| at.elapsed() < WARN_FOR).map(|(_, words)| words.clone()),
        );
        let series =
            |outcome| (<&str>::from(outcome).to_owned(), counts.get(outcome).copied().unwrap_or(0) as f64);
        status.labelled_gauges.push(LabelledGauge {
            name: "radius_messages",
            help: "RADIUS datagrams since the node started.",
            label: "outcome",
            values: Outcome::VARIANTS.iter().map(series).collect(),
        });
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_that_are_answered_do_not_end_the_warning_of_others() {
        let (board, mut status) = (Board::default(), FunctionStatus::default());
        board.note_unanswered(1, "no room");
        board.count(Outcome::Stored, 1);
        board.add_to(&mut status);
        assert_eq!(status.troubles, ["RADIUS messages are not answered: no room"]);
    }
}
