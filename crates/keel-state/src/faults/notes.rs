//! What an owner tells a shard's copies of its [`Faults`], since the next owner may not have seen them.
//!
//! A cut is named by its kind and a digest. A new owner goes on with one that it sees too. Any other, and any debt that was
//! not yet paid, it makes up for at once, to every record that a fault of that kind can hit.

use arrayvec::ArrayVec;
use ipnet::IpNet;
use twox_hash::XxHash3_64;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, TryFromBytes};

use super::debt::Fault;
use super::streak::Streak;
use super::{Faults, Watched, notes_15};
use crate::decode::{Malformed, take};
use crate::{Cut, ShardId, ShardTime, Side};

/// So many cuts have their digest. There is room for one more entry of each kind.
const MOST_NAMED: usize = 16;

/// Which of a shard's records a fault may hit.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    TryFromBytes,
    IntoBytes,
    Immutable,
    serde::Serialize,
    serde::Deserialize,
)]
#[serde(rename_all = "snake_case")]
#[repr(u8)]
pub enum FaultKind {
    /// All: the shard did not forward.
    Stop,
    /// Those behind a lost router of that side.
    InsideRoutes,
    /// The same.
    OutsideRoutes,
    /// Hairpins to a shard that had stopped.
    Hairpins,
    /// All: some of their packets went to the other side.
    Partition,
    /// The same, if the lost peers are not dead.
    Suspected,
}

impl FaultKind {
    pub(super) fn of(cut: Option<&Cut>) -> Self {
        match cut {
            None => Self::Stop,
            Some(Cut::Routes(Side::Inside, _)) => Self::InsideRoutes,
            Some(Cut::Routes(Side::Outside, _)) => Self::OutsideRoutes,
            Some(Cut::Shards(_)) => Self::Hairpins,
            Some(Cut::Partition) => Self::Partition,
            Some(Cut::Suspected) => Self::Suspected,
        }
    }

    /// The cut that hits whatever any of this kind does.
    pub(super) fn widest(self) -> Option<Cut> {
        let everywhere =
            || [IpNet::V4(Default::default()), IpNet::V6(Default::default())].into_iter().collect();
        match self {
            Self::Stop => None,
            Self::InsideRoutes => Some(Cut::Routes(Side::Inside, everywhere())),
            Self::OutsideRoutes => Some(Cut::Routes(Side::Outside, everywhere())),
            Self::Hairpins => Some(Cut::Shards((0..u16::MAX).map(ShardId).collect())),
            Self::Partition => Some(Cut::Partition),
            Self::Suspected => Some(Cut::Suspected),
        }
    }
}

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C, packed)]
struct Head {
    served_at: ShardTime,
    /// Each is [`NONE`] if there is none.
    troubled_ago_ms: u32,
    skipped_ago_ms: u32,
    skipped_ms: u32,
    breaks_ago_ms: u32,
    breaks_lost_ms: u32,
    breaks_settled_in_ms: u16,
}

const NONE: u32 = u32::MAX;

#[derive(Clone, Copy, TryFromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C, packed)]
struct Noted {
    kind: FaultKind,
    /// Of a cut that is in force, or else [`UNPAID`]. A suspicion that has ended has [`ENDED`], and the milliseconds in which it may yet be confirmed.
    digest: u32,
    since: ShardTime,
}

/// The fault has ended, or there was no room for its digest.
const UNPAID: u32 = 0;
const ENDED: u32 = 2;

fn digest(cut: &Cut) -> u32 {
    let hash = match cut {
        Cut::Routes(_, prefixes) => prefixes.as_slice().iter().fold(0, |hash, prefix| {
            let seed = hash ^ u64::from(prefix.prefix_len());
            match prefix {
                IpNet::V4(it) => XxHash3_64::oneshot_with_seed(seed, &it.addr().octets()),
                IpNet::V6(it) => XxHash3_64::oneshot_with_seed(seed, &it.addr().octets()),
            }
        }),
        Cut::Shards(shards) => {
            shards.iter().fold(0, |hash, shard| XxHash3_64::oneshot_with_seed(hash, &shard.0.to_le_bytes()))
        }
        Cut::Partition | Cut::Suspected => 0,
    };
    (hash as u32).max(UNPAID + 1)
}

/// The notes as they travel. A copy passes them on as they came.
#[derive(Clone, Debug, Default)]
pub(crate) struct Notes {
    pub served_at: ShardTime,
    pub is_of_format_15: bool,
    /// Only their writer knows.
    pub has_debts: bool,
    pub bytes: ArrayVec<u8, 255>,
}

impl Notes {
    /// Notes that have arrived.
    pub fn checked(bytes: &[u8], is_of_format_15: bool) -> Result<Self, Malformed> {
        let served_at = match is_of_format_15 {
            true => notes_15::parse(bytes)?.served_at,
            false => parse(bytes)?.0.served_at,
        };
        Ok(Self {
            served_at,
            is_of_format_15,
            has_debts: false,
            bytes: bytes.try_into().map_err(|_| Malformed)?,
        })
    }

    /// What a new owner begins with at `now`, if it sees these `cuts`. It has yet to note them.
    pub(super) fn read(&self, now: ShardTime, cuts: &[Cut]) -> Faults {
        let read = match self.is_of_format_15 {
            true => notes_15::parse(&self.bytes).map(|it| it.into_faults(now, cuts)),
            false => parse(&self.bytes).map(|(head, noted)| into_faults(&head, noted, now, cuts)),
        };
        // No owner has told this copy anything.
        read.unwrap_or_default()
    }
}

fn parse(mut bytes: &[u8]) -> Result<(Head, &[Noted]), Malformed> {
    Ok((take(&mut bytes)?, <[Noted]>::try_ref_from_bytes(bytes).map_err(|_| Malformed)?))
}

fn into_faults(head: &Head, noted: &[Noted], now: ShardTime, cuts: &[Cut]) -> Faults {
    let served_at = head.served_at;
    let ago = |ms: u32| (ms != NONE).then(|| served_at.minus_millis(ms));
    let settled_at = served_at.plus_millis(head.breaks_settled_in_ms.into());
    let breaks =
        ago(head.breaks_ago_ms).map(|since| Streak { since, lost_ms: head.breaks_lost_ms, settled_at });
    let mut faults =
        Faults { served_at, breaks, troubled_at: ago(head.troubled_ago_ms), ..Faults::default() };
    faults.skipped = ago(head.skipped_ago_ms).map(|end| (end, head.skipped_ms));
    let mut unpaid = Vec::new();
    for &Noted { kind, digest: noted, since } in noted {
        let age_ms = now.age_of(since).min(super::OLDEST_FAULT_MS);
        let since = now.minus_millis(age_ms);
        let seen = cuts.iter().find(|it| FaultKind::of(Some(it)) == kind && digest(it) == noted);
        match seen.cloned().or_else(|| kind.widest()) {
            Some(cut @ Cut::Suspected) if noted >= ENDED => {
                let settled_at = served_at.plus_millis((noted - ENDED).min(super::CONFIRMED_WITHIN_MS));
                faults.cuts.push(Watched {
                    cut,
                    since: None,
                    earlier: Some(Streak { since, lost_ms: 0, settled_at }),
                })
            }
            Some(cut) if noted != UNPAID => {
                faults.cuts.push(Watched { cut, since: Some(since), earlier: None })
            }
            cut => unpaid.push(Fault::new(cut, since, age_ms)),
        }
    }
    faults.owe(now, unpaid);
    faults
}

impl Faults {
    /// What the copies are to be told.
    #[cold]
    pub fn notes(&self) -> Notes {
        let served_at = self.served_at;
        let bytes = if self.has_format_16 { self.encode() } else { notes_15::encode(self) };
        let bytes = bytes[..].try_into().expect("there are few kinds of fault");
        Notes { served_at, is_of_format_15: !self.has_format_16, has_debts: !self.debts.is_empty(), bytes }
    }

    fn encode(&self) -> Vec<u8> {
        let served_at = self.served_at;
        let ago = |at: Option<ShardTime>| at.map_or(NONE, |at| served_at.age_of(at));
        let head = Head {
            served_at,
            troubled_ago_ms: ago(self.troubled_at),
            skipped_ago_ms: ago(self.skipped.map(|(end, _)| end)),
            skipped_ms: self.skipped.map_or(0, |(_, ms)| ms),
            breaks_ago_ms: ago(self.breaks.map(|it| it.since)),
            breaks_lost_ms: self.breaks.map_or(0, |it| it.lost_ms),
            breaks_settled_in_ms: self
                .breaks
                .map_or(0, |it| it.settled_at.millis_since(served_at).max(0) as u16),
        };
        // A suspicion that has just ended may yet be confirmed.
        let cuts =
            self.cuts.iter().filter(|it| it.since.is_some() || it.cut == Cut::Suspected).filter_map(|it| {
                let since = it.earlier.map(|it| it.since).or(it.since)?;
                let ended = it
                    .earlier
                    .filter(|_| it.since.is_none())
                    .map(|it| ENDED + it.settled_at.age_of(served_at));
                Some(Noted {
                    kind: FaultKind::of(Some(&it.cut)),
                    digest: ended.unwrap_or_else(|| digest(&it.cut)),
                    since,
                })
            });
        let mut noted = Vec::from_iter(cuts);
        let unnamed = noted.split_off(noted.len().min(MOST_NAMED)).into_iter().map(|it| (it.kind, it.since));
        let unpaid = self.debts.faults().map(|it| (FaultKind::of(it.cut.as_ref()), it.start));
        let mut unpaid = Vec::from_iter(unpaid.chain(unnamed));
        unpaid.sort_by_key(|&(kind, since)| (kind, since.millis_since(served_at)));
        unpaid.dedup_by_key(|(kind, _)| *kind);
        noted.extend(unpaid.into_iter().map(|(kind, since)| Noted { kind, digest: UNPAID, since }));
        [head.as_bytes(), noted.as_bytes()].concat()
    }
}
