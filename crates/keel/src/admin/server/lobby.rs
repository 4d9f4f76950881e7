//! Connections that have shown no key. They are few, and a stranger's own are the first to make room.

use std::collections::{HashMap, VecDeque};
use std::net::IpAddr;
use std::time::Duration;

use tokio::task::{JoinHandle, yield_now};
use tokio::time::{Instant, timeout_at};

/// Well within the usual limit of 1,024 open files.
pub(super) const ROOM: usize = 128;
/// Kept for an address's only connection, since all the nodes of a large cluster may call at once.
const GRACE: Duration = Duration::from_millis(100);

struct Caller {
    from: IpAddr,
    since: Instant,
    task: JoinHandle<()>,
}

/// The oldest first.
#[derive(Default)]
pub(crate) struct Lobby(VecDeque<Caller>);

impl Lobby {
    /// Runs `admit`, until it ends or its place is needed.
    pub async fn enter(&mut self, from: IpAddr, admit: impl Future<Output = ()> + Send + 'static) {
        self.0.retain(|caller| !caller.task.is_finished());
        if self.0.len() >= ROOM {
            self.make_room().await;
        }
        self.0.push_back(Caller { from, since: Instant::now(), task: tokio::spawn(admit) });
        // This thread also writes to etcd in a failover, which a flood of calls must not delay.
        yield_now().await;
    }

    /// Ends the oldest connection of the address that has most.
    async fn make_room(&mut self) {
        let mut counts = HashMap::<_, usize>::new();
        self.0.iter().for_each(|caller| *counts.entry(caller.from).or_default() += 1);
        let most = counts.values().copied().max().unwrap_or(0);
        let oldest = self.0.iter().position(|caller| counts[&caller.from] == most);
        let Some(mut caller) = oldest.and_then(|at| self.0.remove(at)) else { return };
        if most == 1 {
            let _ = timeout_at(caller.since + GRACE, &mut caller.task).await;
        }
        caller.task.abort();
    }
}
