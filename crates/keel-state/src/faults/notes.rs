//! What an owner tells a shard's copies of its [`Faults`], since the next owner may not have seen them.
//!
//! A cut is named by its kind and a digest. A new owner goes on with one that it sees too. Any other it makes up for at once, to the
//! records within its [`extent`].
//!
//! In the log they begin with their length, and are followed by the [debts](debt_notes). In format 16 they travel beside the log, may be
//! lost, and name each debt as a fault that has just ended. So they do in the log if there is no room for the debts.

use arrayvec::ArrayVec;
use ipnet::IpNet;
use twox_hash::XxHash3_64;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, TryFromBytes};

use super::debt::{Debts, Fault};
use super::streak::Streak;
use super::{Faults, Watched, debt_notes, extent};
use crate::decode::{Malformed, take};
use crate::{Cut, ShardId, ShardTime, Side};

/// So many faults have an entry of their own. There is room for one more of each kind, which stands for the rest.
const MOST_NAMED: usize = 16;
const MOST_BYTES: usize = u8::MAX as usize;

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
        match self {
            Self::Stop => None,
            Self::InsideRoutes => Some(Cut::of_side(Side::Inside)),
            Self::OutsideRoutes => Some(Cut::of_side(Side::Outside)),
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
    /// Of a cut that is in force, or else [`UNPAID`].
    digest: u32,
    since: ShardTime,
    /// How many bytes of its [`extent`] follow.
    extent_len: u8,
}

/// The fault has ended, or there was no room for its digest.
const UNPAID: u32 = 0;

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
    pub is_logged: bool,
    /// Only their writer is sure to know these three.
    pub served_at: ShardTime,
    pub debts: Option<(ShardTime, u64)>,
    pub troubled_at: Option<ShardTime>,
    pub bytes: Vec<u8>,
}

impl Notes {
    /// Notes that have arrived beside the log.
    pub fn checked(bytes: &[u8]) -> Result<Self, Malformed> {
        Ok(Self { served_at: parse(bytes)?.0.served_at, bytes: bytes.into(), ..Self::default() })
    }

    /// Replaces them by those of a batch.
    #[cold]
    pub fn take_from_log(&mut self, bytes: &[u8]) {
        *self = Self { is_logged: true, bytes: bytes.into(), ..Self::default() };
    }

    /// What a new owner begins with at `now`, if it sees these `cuts`. It has yet to note them.
    pub(super) fn read(&self, now: ShardTime, cuts: &[Cut]) -> Faults {
        let read = || {
            let (own, debts) = match self.bytes.split_first().filter(|_| self.is_logged) {
                Some((&len, rest)) => rest.split_at_checked(len.into()).ok_or(Malformed)?,
                None => (&self.bytes[..], &[][..]),
            };
            let (head, noted) = parse(own)?;
            Ok(into_faults(&head, &noted, debt_notes::read(debts)?, now, cuts))
        };
        // No owner has told this copy anything.
        read().unwrap_or_else(|Malformed| Faults::default())
    }
}

/// An entry, and its extent.
type Parsed<'a> = (Noted, &'a [u8]);

fn parse(mut bytes: &[u8]) -> Result<(Head, Vec<Parsed<'_>>), Malformed> {
    let (head, mut all) = (take(&mut bytes)?, Vec::new());
    while !bytes.is_empty() {
        let (noted, rest) = Noted::try_read_from_prefix(bytes).map_err(|_| Malformed)?;
        let (extent, rest) = rest.split_at_checked(noted.extent_len.into()).ok_or(Malformed)?;
        all.push((noted, extent));
        bytes = rest;
    }
    Ok((head, all))
}

fn into_faults(head: &Head, noted: &[Parsed<'_>], debts: Debts, now: ShardTime, cuts: &[Cut]) -> Faults {
    let served_at = head.served_at;
    let ago = |ms: u32| (ms != NONE).then(|| served_at.minus_millis(ms));
    let settled_at = served_at.plus_millis(head.breaks_settled_in_ms.into());
    let breaks =
        ago(head.breaks_ago_ms).map(|since| Streak { since, lost_ms: head.breaks_lost_ms, settled_at });
    let mut faults =
        Faults { served_at, breaks, debts, troubled_at: ago(head.troubled_ago_ms), ..Faults::default() };
    faults.skipped = ago(head.skipped_ago_ms).map(|end| (end, head.skipped_ms));
    let mut unpaid = Vec::new();
    for &(Noted { kind, digest: noted, since, .. }, bytes) in noted {
        let age_ms = now.age_of(since).min(super::OLDEST_FAULT_MS);
        let since = now.minus_millis(age_ms);
        let seen = cuts.iter().find(|it| FaultKind::of(Some(it)) == kind && digest(it) == noted);
        match seen.cloned().or_else(|| extent::read(kind, bytes).unwrap_or_else(|Malformed| kind.widest())) {
            // An owner of the last release also tells of a suspicion that has ended.
            Some(Cut::Suspected) if noted != digest(&Cut::Suspected) => {}
            Some(cut) if noted != UNPAID => {
                faults.cuts.push(Watched { cut, since: Some(since), earlier: None })
            }
            cut => unpaid.push(Fault::new(cut, since, age_ms)),
        }
    }
    faults.owe(now, unpaid, now);
    faults
}

impl Faults {
    /// What the copies are to be told.
    #[cold]
    pub fn notes(&self, is_logged: bool) -> Notes {
        let debts = is_logged.then(|| debt_notes::write(&self.debts)).flatten();
        let own = self.encode(debts.is_none());
        let len = is_logged.then_some(own.len() as u8);
        let bytes = len.into_iter().chain(own).chain(debts.into_iter().flatten()).collect();
        Notes {
            is_logged,
            served_at: self.served_at,
            debts: self.debts.mark(),
            troubled_at: self.troubled_at,
            bytes,
        }
    }

    fn encode(&self, names_debts: bool) -> ArrayVec<u8, MOST_BYTES> {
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
        let cuts = self.cuts.iter().filter_map(|it| {
            let since = it.since.map(|since| it.earlier.map_or(since, |earlier| earlier.since))?;
            let (kind, digest) = (FaultKind::of(Some(&it.cut)), digest(&it.cut));
            Some((Noted { kind, digest, since, extent_len: 0 }, vec![&it.cut]))
        });
        let unpaid = self.debts.faults().filter(|_| names_debts).map(|it| {
            let (kind, since) = (FaultKind::of(it.cut.as_ref()), it.start);
            (Noted { kind, digest: UNPAID, since, extent_len: 0 }, Vec::from_iter(&it.cut))
        });
        let mut noted = Vec::from_iter(cuts.chain(unpaid));
        let mut rest = noted.split_off(noted.len().min(MOST_NAMED));
        rest.sort_by_key(|&(Noted { kind, since, .. }, _)| (kind, since.millis_since(served_at)));
        noted.extend(rest.chunk_by(|one, other| one.0.kind == other.0.kind).map(|alike| {
            (Noted { digest: UNPAID, ..alike[0].0 }, alike.iter().flat_map(|it| it.1.clone()).collect())
        }));
        let write = |coarseness| {
            let mut bytes = head.as_bytes().to_vec();
            for (noted, cuts) in &noted {
                bytes.extend(noted.as_bytes());
                let start = bytes.len();
                extent::write(cuts, coarseness, MOST_BYTES, &mut bytes);
                bytes[start - 1] = (bytes.len() - start).try_into().ok()?;
            }
            ArrayVec::try_from(&bytes[..]).ok()
        };
        (0..=extent::COARSEST).find_map(write).expect("there are few kinds of fault")
    }
}
