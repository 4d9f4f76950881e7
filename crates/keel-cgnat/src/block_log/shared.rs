//! One reading for all who wait for it.

use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use tokio::sync::Mutex;

/// The last reading, and when it began.
#[derive(Clone)]
pub(super) struct Shared<T>(Arc<Mutex<Option<(Instant, T)>>>);

impl<T: Clone> Shared<T> {
    pub fn new() -> Self {
        Self(Arc::default())
    }

    /// Returns a reading that began after this call. `read` is run only if no other caller has made one.
    pub async fn get(&self, read: impl Future<Output = Result<T>>) -> Result<T> {
        let asked = Instant::now();
        let mut last = self.0.lock().await;
        match &*last {
            Some((began, reading)) if *began > asked => Ok(reading.clone()),
            _ => Ok(last.insert((Instant::now(), read.await?)).1.clone()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tokio::task::yield_now;

    use super::*;

    #[tokio::test]
    async fn those_who_wait_share_one_reading_but_nobody_gets_an_old_one() {
        let (shared, readings) = (Shared::new(), Cell::new(0));
        let read = async || {
            yield_now().await;
            readings.set(readings.get() + 1);
            Ok(readings.get())
        };
        let get = async || shared.get(read()).await.unwrap();
        assert_eq!(tokio::join!(biased; get(), get(), get(), get()), (1, 2, 2, 2));
        assert_eq!(get().await, 3);
    }
}
