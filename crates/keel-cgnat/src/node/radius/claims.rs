//! A subscriber's messages are dealt with one batch at a time, whichever nodes they come from. Other subscribers do not wait for that.

use std::collections::BTreeSet;

use keel_functions::SubscriberName;
use tokio::sync::watch;

/// The subscribers that are being dealt with.
#[derive(Default)]
pub(super) struct Claims(watch::Sender<BTreeSet<SubscriberName>>);

/// It lasts until it is dropped.
pub(super) struct Claim<'a> {
    claims: &'a Claims,
    subscribers: BTreeSet<SubscriberName>,
}

impl Claims {
    /// Takes all or none, so that no two batches wait for each other.
    pub async fn take(&self, subscribers: BTreeSet<SubscriberName>) -> Claim<'_> {
        let mut changes = self.0.subscribe();
        let take = |taken: &mut BTreeSet<_>| {
            let are_free = taken.is_disjoint(&subscribers);
            taken.extend(subscribers.iter().filter(|_| are_free));
            are_free
        };
        while !self.0.send_if_modified(take) {
            changes.changed().await.expect("the sender is borrowed");
        }
        Claim { claims: self, subscribers }
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        self.claims.0.send_modify(|taken| taken.retain(|it| !self.subscribers.contains(it)));
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;
    use std::pin::pin;
    use std::time::Duration;

    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn a_batch_waits_only_for_those_that_have_one_of_its_subscribers() {
        let (claims, moment) = (Claims::default(), Duration::from_millis(10));
        let take = |hosts: &[u8]| {
            claims.take(hosts.iter().map(|&host| Ipv4Addr::new(100, 64, 0, host).into()).collect())
        };
        let (first, mut second) = (take(&[1, 2]).await, pin!(take(&[2, 3])));
        assert!(timeout(moment, &mut second).await.is_err());
        let third = timeout(moment, take(&[3, 4])).await.expect("one that waits has nothing");
        drop(first);
        assert!(timeout(moment, &mut second).await.is_err());
        drop(third);
        assert!(timeout(moment, second).await.is_ok());
    }
}
