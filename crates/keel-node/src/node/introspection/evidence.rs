//! A node's part in telling which shards are stalled. Unlike its status, this is answered even if a worker is stuck.

use std::time::Duration;

use keel_state::Side;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use super::Introspection;
use crate::admin::Evidence;
use crate::wire::Bfd;

/// For the workers of a node that serves, none of which has been found stuck.
const PATIENCE: Duration = Duration::from_millis(250);
/// Otherwise. The other nodes may not hear this one, and whoever asks will then not wait long for it.
const SHORT_PATIENCE: Duration = Duration::from_millis(50);

impl Introspection {
    pub async fn evidence(&self) -> Option<Evidence> {
        let (view, sessions) = self
            .inspect_control_thread(|control_thread| (control_thread.view(), control_thread.sessions()))
            .await?;
        let give_up_at = Instant::now() + if view.serving { PATIENCE } else { SHORT_PATIENCE };
        let ask = |worker| {
            let introspection = self.clone();
            let asking = async move {
                introspection.drive(worker, |engine, now| (engine.liveness(now), engine.copies())).await
            };
            timeout_at(give_up_at, asking)
        };
        let answers = (0..self.workers.len()).map(ask).collect::<JoinSet<_>>().join_all().await;
        let (liveness, shards): (Vec<_>, Vec<_>) = answers.into_iter().flatten().flatten().unzip();
        let on_each_side = |test: fn(&Bfd, Side) -> bool| {
            [Side::Inside, Side::Outside].map(|side| sessions.iter().any(|it| test(it, side)))
        };
        Some(Evidence {
            view,
            copies: liveness.concat(),
            shards: shards.concat(),
            is_steered: self.plan.get().is_steered(),
            bfd_up: on_each_side(Bfd::serves),
            router_answers: on_each_side(|router, side| {
                router.side == side && (router.up || router.answers_arp)
            }),
        })
    }
}
