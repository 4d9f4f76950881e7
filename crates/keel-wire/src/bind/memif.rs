//! Attaches to memif interfaces.

use std::os::unix::fs::FileTypeExt;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use keel_io::Bell;
use keel_memory::Pool;

use super::group::{FRAMING, Group};
use crate::rings::{Queues, memif};
use crate::settings::{Memif, Settings};

/// It does not connect, since a server may take that for a new run of the node.
pub(super) fn check(settings: &Settings, Memif { socket, .. }: &Memif) -> Result<()> {
    Group::all(settings).try_for_each(|group| check_size(&group))?;
    ensure!(
        socket.metadata().is_ok_and(|it| it.file_type().is_socket()),
        "`wire.memif.socket` is {socket:?}, where there is no socket; start the memif server, and have it listen there \
         on a file, not on an abstract socket"
    );
    Ok(())
}

/// Returns each interface's queues. Frames on a queue ring its bell.
pub(super) fn open(memif: &Memif, group: &Group, bells: &[Arc<Bell>]) -> Result<Vec<Queues>> {
    check_size(group)?;
    let pool = Pool::new(group.buffers, FRAMING + group.mtu).context("cannot make the buffers for memif")?;
    ids(group).map(|id| memif::attach(memif, id, group.slots, pool, bells.to_vec())).collect()
}

fn ids(group: &Group) -> impl Iterator<Item = u32> {
    group.interfaces.iter().filter_map(|interface| interface.memif)
}

fn check_size(group @ &Group { buffers, mtu, .. }: &Group) -> Result<()> {
    ensure!(
        buffers <= Pool::most_buffers(FRAMING + mtu),
        "memif {:?} would need {buffers} buffers for an MTU of {mtu}, which is over 4 GiB; lower \
         `wire.memif.ring_slots`, that MTU or `node.workers`",
        Vec::from_iter(ids(group))
    );
    Ok(())
}
