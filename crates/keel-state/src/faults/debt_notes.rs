//! The part of the [notes](super::notes) that has a shard's debts and the place of its walk, so that the next owner goes on from there.

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, TryFromBytes};

use super::debt::{Debt, Debts, Fault, OLDEST_FAULT_MS};
use super::{FaultKind, extent};
use crate::ShardTime;
use crate::decode::{Malformed, take};

/// With the rest of the notes, it fits in a datagram.
const MOST_BYTES: usize = 900;

/// Its faults follow it.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C, packed)]
struct NotedDebt {
    end: ShardTime,
    slots_left: u32,
    ended: u8,
    others: u8,
}

/// Its extent follows it.
#[derive(TryFromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C, packed)]
struct NotedFault {
    kind: FaultKind,
    start: ShardTime,
    lost_ms: u32,
    extent_len: u8,
}

/// Nothing if there is no debt, and `None` if there are too many faults.
pub(super) fn write(debts: &Debts) -> Option<Vec<u8>> {
    (0..=extent::COARSEST).find_map(|coarseness| {
        let ((slot, unfinished), mut bytes) = (debts.unfinished(), Vec::new());
        for (Debt { ended, others, end }, slots_left) in unfinished {
            bytes.extend(bytes.is_empty().then(|| slot.to_le_bytes()).into_iter().flatten());
            let faults = ended.iter().chain(others);
            let (ended, others) = (ended.len().try_into().ok()?, others.len().try_into().ok()?);
            bytes.extend(NotedDebt { end: *end, slots_left, ended, others }.as_bytes());
            for &Fault { ref cut, start, lost_ms } in faults {
                let kind = FaultKind::of(cut.as_ref());
                bytes.extend(NotedFault { kind, start, lost_ms, extent_len: 0 }.as_bytes());
                let at = bytes.len();
                extent::write(cut.as_ref().as_slice(), coarseness, MOST_BYTES, &mut bytes);
                bytes[at - 1] = (bytes.len() - at).try_into().ok()?;
            }
        }
        (bytes.len() <= MOST_BYTES).then_some(bytes)
    })
}

pub(super) fn read(mut bytes: &[u8]) -> Result<Debts, Malformed> {
    if bytes.is_empty() {
        return Ok(Debts::default());
    }
    let (slot, mut debts) = (u32::from_le_bytes(take(&mut bytes)?), Vec::new());
    while !bytes.is_empty() {
        let NotedDebt { end, slots_left, ended, others } = take(&mut bytes)?;
        let mut faults = |count| (0..count).map(|_| read_fault(&mut bytes)).collect::<Result<_, _>>();
        debts.push((Debt { ended: faults(ended)?, others: faults(others)?, end }, slots_left));
    }
    Ok(Debts::resumed(slot, debts))
}

fn read_fault(bytes: &mut &[u8]) -> Result<Fault, Malformed> {
    let (NotedFault { kind, start, lost_ms, extent_len }, rest) =
        NotedFault::try_read_from_prefix(bytes).map_err(|_| Malformed)?;
    let (extent, rest) = rest.split_at_checked(extent_len.into()).ok_or(Malformed)?;
    *bytes = rest;
    Ok(Fault::new(extent::read(kind, extent)?, start, lost_ms.min(OLDEST_FAULT_MS)))
}
