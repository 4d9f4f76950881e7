//! An event as nodes send it and spool it. Spools have no version and no room at a record's end, so a run's extent is in the happening.

use std::net::SocketAddrV4;

use serde::{Deserialize, Serialize};

use crate::{Extent, SubscriberName};

#[derive(Serialize, Deserialize)]
pub(super) struct BlockEvent {
    time_ms: u64,
    happening: Happening,
    since_ms: u64,
    subscriber: SubscriberName,
    block: SocketAddrV4,
}

/// No policy of format 15 leads to the last.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Happening {
    Assigned,
    Held,
    Released,
    /// With its last port and its number of subscribers, in bytes that always fit.
    #[serde(rename = "run@16")]
    OfRun(super::Happening, [[u8; 2]; 2]),
}

impl From<super::BlockEvent> for BlockEvent {
    fn from(
        super::BlockEvent { time_ms, happening, since_ms, subscriber, block, run }: super::BlockEvent,
    ) -> Self {
        let happening = match (happening, run) {
            (_, Some(it)) => {
                Happening::OfRun(happening, [it.last_port, it.subscribers].map(u16::to_be_bytes))
            }
            (super::Happening::Assigned, None) => Happening::Assigned,
            (super::Happening::Held, None) => Happening::Held,
            (super::Happening::Released, None) => Happening::Released,
        };
        Self { time_ms, happening, since_ms, subscriber, block }
    }
}

impl From<BlockEvent> for super::BlockEvent {
    fn from(BlockEvent { time_ms, happening, since_ms, subscriber, block }: BlockEvent) -> Self {
        let (happening, run) = match happening {
            Happening::Assigned => (super::Happening::Assigned, None),
            Happening::Held => (super::Happening::Held, None),
            Happening::Released => (super::Happening::Released, None),
            Happening::OfRun(happening, extent) => {
                let [last_port, subscribers] = extent.map(u16::from_be_bytes);
                (happening, Some(Extent { last_port, subscribers }))
            }
        };
        Self { time_ms, happening, since_ms, subscriber, block, run }
    }
}
