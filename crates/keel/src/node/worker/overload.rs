//! Tells a worker that cannot keep up from one that is merely late.

use std::time::Duration;

use keel_state::Time;

/// Longer than the stalls of a virtual machine, after which a worker catches up without dropping anything.
const FIRST_PATIENCE: Duration = Duration::from_millis(100);
/// While a worker is behind, so are its acknowledgements, and its peers' gates fill. Once it is known to be
/// overloaded, waiting only slows them down too.
const LATER_PATIENCE: Duration = Duration::from_millis(20);
/// How long an overload is remembered.
const MEMORY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Overload {
    /// Since when every read of the peers' socket has left more in it.
    behind_since: Option<Time>,
    shed_at: Option<Time>,
}

impl Overload {
    pub fn note_read(&mut self, now: Time, more: bool) {
        self.behind_since = more.then(|| self.behind_since.unwrap_or(now));
    }

    pub fn is_behind(&self) -> bool {
        self.behind_since.is_some()
    }

    /// Whether to drop the packets that peers hand off, and apply only their logs.
    pub fn must_shed(&mut self, now: Time) -> bool {
        let Some(behind_since) = self.behind_since else { return false };
        let known = self.shed_at.is_some_and(|shed_at| now.since(shed_at) < MEMORY);
        let shed = now.since(behind_since) > if known { LATER_PATIENCE } else { FIRST_PATIENCE };
        if shed {
            self.shed_at = Some(now);
        }
        shed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Falls behind at `from_ms`, and says whether it sheds `for_ms` later.
    fn sheds(overload: &mut Overload, from_ms: u64, for_ms: u64) -> bool {
        let at = |ms| Time::default() + Duration::from_millis(ms);
        overload.note_read(at(from_ms), true);
        let shed = overload.must_shed(at(from_ms + for_ms));
        overload.note_read(at(from_ms + for_ms), false);
        shed
    }

    #[test]
    fn stalls_are_ridden_out_unless_an_overload_is_recent() {
        let overload = &mut Overload::default();
        assert!(!sheds(overload, 0, 50));
        assert!(!sheds(overload, 60, 90));
        assert!(sheds(overload, 200, 101));
        assert!(sheds(overload, 400, 21));
        assert!(!sheds(overload, 1500, 50));
    }
}
