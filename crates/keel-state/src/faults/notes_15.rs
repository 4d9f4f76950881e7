//! The notes of format 15, which are read and written until `keel upgrade finish`. They go when format 15 does.
//!
//! An owner of that format moves no deadline. It lists when faults ended, for as long as a record may have a claim to their time,
//! and says nothing of when they began. So whatever it has kept awake is paid, and a sleeper only for a partition.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use ipnet::IpNet;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, TryFromBytes};

use super::debt::{DAY_MS, Debt, Fault, OLDEST_FAULT_MS};
use super::streak::{SERVICE_FOR_BREAK, Streak};
use super::{Faults, Watched};
use crate::decode::{Malformed, take};
use crate::{Cut, ShardId, ShardTime, Side};

/// Sleepers stop ageing before this, and a record that was ended on purpose has an earlier deadline.
const EVER_MS: u32 = 12 * DAY_MS;

/// The end of a stop.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct End {
    at: ShardTime,
    /// On a clock that stands still in stops.
    served_ms: u32,
}

#[derive(Clone, Copy, PartialEq, TryFromBytes, IntoBytes, Immutable)]
#[repr(u8)]
#[allow(dead_code, reason = "most are only read")]
enum Kind {
    InsideIpv4,
    InsideIpv6,
    OutsideIpv4,
    OutsideIpv6,
    Shards,
    Partition,
    Suspected,
}

/// The end of a cut that hit one prefix of addresses, or of shards' numbers.
#[derive(Clone, Copy, TryFromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C, packed)]
struct Ended {
    kind: Kind,
    len: u8,
    /// The prefix, from the highest bit on. Only `len` bits count.
    bits: u64,
    at: ShardTime,
}

impl Ended {
    fn cut(self) -> Cut {
        let routes = |side, address: IpAddr, longest: u8| {
            Cut::Routes(
                side,
                [IpNet::new_assert(address, self.len.min(longest)).trunc()].into_iter().collect(),
            )
        };
        let ipv4 = Ipv4Addr::from_bits((self.bits >> 32) as u32).into();
        let ipv6 = Ipv6Addr::from_bits(u128::from(self.bits) << 64).into();
        let (shard, others) = ((self.bits >> 48) as u16, u16::MAX.unbounded_shr(self.len.into()));
        match self.kind {
            Kind::InsideIpv4 => routes(Side::Inside, ipv4, 32),
            Kind::InsideIpv6 => routes(Side::Inside, ipv6, 64),
            Kind::OutsideIpv4 => routes(Side::Outside, ipv4, 32),
            Kind::OutsideIpv6 => routes(Side::Outside, ipv6, 64),
            Kind::Shards => Cut::Shards((shard & !others..=shard | others).map(ShardId).collect()),
            Kind::Partition => Cut::Partition,
            Kind::Suspected => Cut::Suspected,
        }
    }
}

pub(super) struct Parsed<'a> {
    pub served_at: ShardTime,
    /// For how long the shard has served since the last stop, if that still matters.
    served_since_ms: Option<u32>,
    unsettled_ms: u32,
    cuts: &'a [Ended],
}

pub(super) fn parse(mut bytes: &[u8]) -> Result<Parsed<'_>, Malformed> {
    let (served_at, served_ms): (_, u32) = (take(&mut bytes)?, take(&mut bytes)?);
    let mut served_since_ms = None;
    for _ in 0..take::<u8>(&mut bytes)? {
        served_since_ms = Some(served_ms.wrapping_sub(take::<End>(&mut bytes)?.served_ms));
    }
    let unsettled_ms = if bytes.is_empty() { 0 } else { take(&mut bytes)? };
    let cuts = <[Ended]>::try_ref_from_bytes(bytes).map_err(|_| Malformed)?;
    Ok(Parsed { served_at, served_since_ms, unsettled_ms, cuts })
}

impl Parsed<'_> {
    pub fn into_faults(self, now: ShardTime, cuts: &[Cut]) -> Faults {
        let Self { served_at, served_since_ms, unsettled_ms, .. } = self;
        let unsettled_ms = unsettled_ms.min(SERVICE_FOR_BREAK * super::KNOWN_MS);
        let lost_ms = unsettled_ms / SERVICE_FOR_BREAK;
        let breaks = Streak {
            since: served_at.minus_millis(lost_ms),
            lost_ms,
            settled_at: served_at.plus_millis(unsettled_ms),
        };
        let stop = served_since_ms.map(|ms| (None, served_at.minus_millis(ms.min(EVER_MS))));
        let ends = self.cuts.iter().map(|it| it.at).chain(stop.as_ref().map(|it| it.1));
        let troubled_at = ends.min_by_key(|&at| served_at.age_of(at));
        let breaks = Some(breaks).filter(|_| unsettled_ms > 0);
        let mut faults = Faults { served_at, breaks, troubled_at, ..Faults::default() };
        let ended =
            self.cuts.iter().filter(|it| it.kind != Kind::Suspected).map(|it| (Some(it.cut()), it.at));
        for (cut, end) in ended.chain(stop) {
            let skips_sleepers = cut != Some(Cut::Partition);
            let fault =
                Fault { cut, start: now.minus_millis(EVER_MS), lost_ms: OLDEST_FAULT_MS - 1, skips_sleepers };
            faults.debts.add(Debt { ended: vec![fault], others: Vec::new(), end });
        }
        // This node may have started since they began.
        let lasting = cuts.iter().filter(|it| matches!(it, Cut::Routes(..) | Cut::Suspected));
        let since = Some(now.minus_millis(OLDEST_FAULT_MS));
        faults.cuts.extend(lasting.map(|cut| Watched { cut: cut.clone(), since, earlier: None }));
        faults
    }
}

/// A debt goes as a stop and a partition, which is all that wakes sleepers there. A suspicion lets them sleep on.
pub(super) fn encode(faults: &Faults) -> Vec<u8> {
    let (at, is_owing) = (faults.served_at, !faults.debts.is_empty());
    let ends = Vec::from_iter(is_owing.then_some(End { at, served_ms: at.0 }));
    let unsettled_ms = faults.breaks.map_or(0, |it| it.settled_at.age_of(at));
    let troubled_at = if faults.cuts.is_empty() { faults.troubled_at } else { Some(at) };
    let cuts = [(Kind::Partition, is_owing.then_some(at)), (Kind::Suspected, troubled_at)];
    let cuts = Vec::from_iter(
        cuts.into_iter().filter_map(|(kind, at)| Some(Ended { kind, len: 0, bits: 0, at: at? })),
    );
    let mut bytes = [at.as_bytes(), at.as_bytes(), &[ends.len() as u8], ends.as_bytes()].concat();
    if unsettled_ms > 0 || !cuts.is_empty() {
        bytes.extend(unsettled_ms.as_bytes().iter().chain(cuts.as_bytes()));
    }
    bytes
}
