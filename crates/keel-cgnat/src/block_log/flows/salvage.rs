//! Compares a forgotten node's segments with the other disks, record by record.
//!
//! Copies of a segment have each record at the same offset. So one that is damaged can be mended in place, from any that is sound there.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Result, ensure};
use keel_cluster::Registration;
use keel_node::admin::Credentials;

use super::record::{Stored, decode};
use super::{FlowStore, Name, Peer};
use crate::process::calendar_ms;

/// Succeeds once two of the `nodes` have been seen to have each sound record of the `store` that is still to be kept.
pub(in crate::block_log) async fn salvage(
    store: &FlowStore,
    nodes: &[&Registration],
    credentials: &Credentials,
) -> Result<()> {
    store.load()?;
    store.check_all_opened()?;
    let kept_from_ms = calendar_ms().saturating_sub(store.keep().as_millis() as u64);
    let segments = store.select(|it| it.undelivered() > 0 || it.header.times_ms[1] >= kept_from_ms);
    let mut peers = Vec::new();
    for node in nodes.iter().filter(|_| !segments.is_empty()) {
        let listed = Peer::connect(node, credentials).await?.list(0..=u64::MAX).await?;
        peers.push((*node, BTreeMap::from_iter(listed)));
    }
    for (name, _) in segments {
        peers.sort_by_key(|(_, lengths)| lengths.get(&name).copied());
        let [.., (second, _), (first, _)] = &peers[..] else { unreachable!("there are two") };
        save(store, name, [first, second], credentials).await?;
    }
    Ok(())
}

async fn save(
    store: &FlowStore,
    name: Name,
    nodes: [&Registration; 2],
    credentials: &Credentials,
) -> Result<()> {
    let mut best = read_all(store, name)?;
    let (own_len, pairs, mut copies) = (best.len(), [[nodes[0], nodes[1]], [nodes[1], nodes[0]]], Vec::new());
    for [node, twin] in pairs {
        let mut peer = Peer::connect(node, credentials).await?;
        peer.fill(store, name, twin.member).await?;
        copies.push(peer.read_all(name).await?);
    }
    // What was just copied from the folder may be damaged too.
    for copy in &copies {
        for run in lacking(&best, &copy[..own_len.min(copy.len())]) {
            best[run.clone()].copy_from_slice(&copy[run]);
        }
    }
    for ([node, twin], copy) in pairs.into_iter().zip(copies) {
        let runs = lacking(&copy, &best);
        if runs.is_empty() {
            continue;
        }
        let mut peer = Peer::connect(node, credentials).await?;
        for run in runs {
            peer.mend(store, (name, run.start as u64), &best[run], twin.member).await?;
        }
        let mended = peer.read_all(name).await?;
        ensure!(lacking(&mended, &best).is_empty(), "{} cannot mend its copy of {name}", node.name);
    }
    Ok(())
}

fn read_all(store: &FlowStore, name: Name) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    loop {
        let page = store.read((name, bytes.len() as u64))?;
        if page.is_empty() {
            return Ok(bytes);
        }
        bytes.extend(page);
    }
}

/// The runs of sound records in `source` that `copy` does not have. Each includes the zero that parts it from the record before.
fn lacking(copy: &[u8], source: &[u8]) -> Vec<Range<usize>> {
    let (mut runs, mut start) = (Vec::<Range<usize>>::new(), 0_usize);
    for end in memchr::memchr_iter(0, source).map(|zero| zero + 1) {
        let place = start.saturating_sub(1)..end;
        if copy.get(place.clone()) != source.get(place.clone())
            && decode::<Stored>(&mut source[start..end].to_vec()).is_some()
        {
            match runs.last_mut() {
                Some(run) if run.end == start => run.end = end,
                _ => runs.push(place),
            }
        }
        start = end;
    }
    runs
}
