//! Connections that have shown no key. They are few, and a stranger's own are the first to make room.

use std::collections::{HashMap, VecDeque};
use std::net::IpAddr;
use std::time::Duration;

use tokio::task::{JoinHandle, yield_now};
use tokio::time::{Instant, timeout_at};

/// Well within the usual limit of 1,024 open files.
pub(super) const ROOM: usize = 128;
/// Kept for an address's usual connections, since all the nodes of a large cluster may call at once.
const GRACE: Duration = Duration::from_millis(100);

struct Caller {
    from: IpAddr,
    since: Instant,
    task: JoinHandle<()>,
}

pub(crate) struct Lobby {
    /// The oldest first.
    callers: VecDeque<Caller>,
    /// So many connections from one address are no sign of a flood.
    usual: usize,
}

impl Lobby {
    pub fn new(usual: usize) -> Self {
        Self { callers: VecDeque::new(), usual }
    }

    /// Runs `admit`, until it ends or its place is needed.
    pub async fn enter(&mut self, from: IpAddr, admit: impl Future<Output = ()> + Send + 'static) {
        self.callers.retain(|caller| !caller.task.is_finished());
        if self.callers.len() >= ROOM {
            self.make_room().await;
        }
        self.callers.push_back(Caller { from, since: Instant::now(), task: tokio::spawn(admit) });
        // This thread also writes to etcd in a failover, which a flood of calls must not delay.
        yield_now().await;
    }

    /// Ends the oldest connection of the address that has most, or the oldest of all if none has more than usual.
    async fn make_room(&mut self) {
        let mut counts = HashMap::<_, usize>::new();
        self.callers.iter().for_each(|caller| *counts.entry(caller.from).or_default() += 1);
        let most = counts.values().copied().max().unwrap_or(0);
        let oldest =
            self.callers.iter().position(|caller| counts[&caller.from] == most || most <= self.usual);
        let Some(mut caller) = oldest.and_then(|at| self.callers.remove(at)) else { return };
        if most <= self.usual {
            let _ = timeout_at(caller.since + GRACE, &mut caller.task).await;
        }
        caller.task.abort();
    }
}
