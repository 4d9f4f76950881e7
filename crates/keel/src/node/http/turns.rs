//! Limits how often a page is made, without a queue in which a flood could keep others waiting.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

/// Every page interrupts the pulse thread and the workers, anyone may ask, and there are three.
const BETWEEN_ANSWERS: Duration = Duration::from_millis(30);

/// When the last answer was begun, and that answer unless its client went away first.
pub(super) struct Turns<T>(Mutex<Option<(Instant, Option<T>)>>);

impl<T> Default for Turns<T> {
    fn default() -> Self {
        Self(Mutex::new(None))
    }
}

impl<T: Clone> Turns<T> {
    /// All who asked before an answer was begun get that one, so none is ever given a stale one.
    pub async fn share(&self, make: impl Future<Output = T>) -> T {
        let asked_at = Instant::now();
        let mut last = self.0.lock().await;
        match &*last {
            Some((began, Some(answer))) if *began >= asked_at => return answer.clone(),
            Some((began, _)) => sleep_until(*began + BETWEEN_ANSWERS).await,
            None => {}
        }
        let (_, answer) = last.insert((Instant::now(), None));
        answer.insert(make.await).clone()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering};

    use tokio::task::JoinSet;

    use super::*;

    #[tokio::test]
    async fn a_crowd_waits_for_one_turn_and_whoever_comes_later_gets_a_new_answer() {
        let shared = Arc::new((Turns::default(), AtomicUsize::new(0)));
        let ask = || {
            let shared = shared.clone();
            async move { shared.0.share(async { shared.1.fetch_add(1, Ordering::Relaxed) }).await }
        };
        let began = Instant::now();
        assert_eq!(ask().await, 0);
        let crowd: JoinSet<_> = (0..50).map(|_| ask()).collect();
        let last = crowd.join_all().await.into_iter().max().unwrap();
        // A stall of this machine can give one of them a turn of its own.
        assert!(last <= 3, "{last} turns");
        assert_eq!(ask().await, last + 1);
        assert!(began.elapsed() >= 2 * BETWEEN_ANSWERS);
    }
}
