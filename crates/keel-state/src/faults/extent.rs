//! The routes or the shards of a [`Cut`], in the few bytes that the [notes](super::notes) have for them.
//!
//! A set that is too large is made *coarser*, and then has more addresses or shards than the cut, but never fewer.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use ipnet::IpNet;

use super::FaultKind;
use crate::decode::Malformed;
use crate::{Cut, ShardId, Side};

/// From 0, which is exact. At this, nothing is written, and that stands for the [widest](FaultKind::widest) cut.
pub(super) const COARSEST: u8 = 8;
/// Added to the length of an IPv6 prefix.
const IPV6: u8 = 64;

/// Appends all that any of the `cuts` has, which are of one kind. It stops once `out` is longer than `most`.
pub(super) fn write(cuts: &[&Cut], coarseness: u8, most: usize, out: &mut Vec<u8>) {
    let (start, mut last) = (out.len(), None);
    for cut in cuts.iter().filter(|_| coarseness < COARSEST) {
        match cut {
            Cut::Routes(_, prefixes) => {
                let coarse = prefixes.as_slice().iter().map(|it| {
                    let longest = it.max_prefix_len() / COARSEST * (COARSEST - coarseness);
                    IpNet::new_assert(it.addr(), it.prefix_len().min(longest)).trunc()
                });
                for prefix in coarse.filter(|&it| last.replace(it) != Some(it)) {
                    let (length, used) = (prefix.prefix_len(), usize::from(prefix.prefix_len().div_ceil(8)));
                    match prefix.addr() {
                        IpAddr::V4(it) => out.extend([length].iter().chain(&it.octets()[..used])),
                        IpAddr::V6(it) => out.extend([IPV6 + length].iter().chain(&it.octets()[..used])),
                    }
                    if out.len() > most {
                        return;
                    }
                }
            }
            // A bitmap, after the number of shards that each bit stands for.
            Cut::Shards(shards) => {
                for bit in shards.iter().map(|it| it.index() >> coarseness) {
                    out.resize(out.len().max(start + 2 + bit / 8), 0);
                    out[start] = 1 << coarseness;
                    out[start + 1 + bit / 8] |= 1 << (bit % 8);
                }
            }
            Cut::Partition | Cut::Suspected => {}
        }
    }
}

/// The cut of this `kind` that was written as `bytes`, or `None` for a stop of the whole shard.
pub(super) fn read(kind: FaultKind, bytes: &[u8]) -> Result<Option<Cut>, Malformed> {
    Ok(match (kind, bytes) {
        (FaultKind::InsideRoutes, [_, ..]) => {
            Some(Cut::Routes(Side::Inside, prefixes(bytes)?.into_iter().collect()))
        }
        (FaultKind::OutsideRoutes, [_, ..]) => {
            Some(Cut::Routes(Side::Outside, prefixes(bytes)?.into_iter().collect()))
        }
        (FaultKind::Hairpins, [each, bitmap @ ..]) => {
            let bits = (0..8 * bitmap.len()).filter(|bit| bitmap[bit / 8] >> (bit % 8) & 1 == 1);
            let shards = bits.flat_map(|bit| bit * usize::from(*each)..(bit + 1) * usize::from(*each));
            Some(Cut::Shards(shards.map_while(|it| it.try_into().ok()).map(ShardId).collect()))
        }
        _ => kind.widest(),
    })
}

fn prefixes(mut bytes: &[u8]) -> Result<Vec<IpNet>, Malformed> {
    let mut prefixes = Vec::new();
    while let Some(&first) = bytes.split_off_first() {
        let (length, mut octets) = (first.checked_sub(IPV6).unwrap_or(first), [0; 16]);
        let used = bytes.split_off(..length.div_ceil(8).into()).ok_or(Malformed)?;
        octets.get_mut(..used.len()).ok_or(Malformed)?.copy_from_slice(used);
        let address = match first < IPV6 {
            true => Ipv4Addr::new(octets[0], octets[1], octets[2], octets[3]).into(),
            false => Ipv6Addr::from(octets).into(),
        };
        prefixes.push(IpNet::new(address, length).map_err(|_| Malformed)?);
    }
    Ok(prefixes)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn routes(texts: &[&str]) -> Cut {
        Cut::Routes(Side::Inside, texts.iter().map(|it| it.parse().unwrap()).collect())
    }

    fn shards(numbers: impl IntoIterator<Item = u16>) -> Cut {
        Cut::Shards(numbers.into_iter().map(ShardId).collect())
    }

    fn as_read(cuts: &[&Cut], coarseness: u8) -> Cut {
        let mut bytes = vec![7];
        write(cuts, coarseness, usize::MAX, &mut bytes);
        read(FaultKind::of(Some(cuts[0])), &bytes[1..]).unwrap().unwrap()
    }

    #[test]
    fn a_cut_is_exact_at_first_and_then_only_grows() {
        let cut = routes(&["10.1.2.3/32", "100.64.0.0/10", "2001:db8::1/128", "2001:db8:100::/40"]);
        assert_eq!(as_read(&[&cut], 0), cut);
        assert_eq!(as_read(&[&cut], 6), routes(&["10.0.0.0/8", "100.0.0.0/8", "2001:db8::/32"]));
        assert_eq!(as_read(&[&cut], COARSEST), Cut::of_side(Side::Inside));
        assert_eq!(
            as_read(&[&routes(&["::/0"]), &routes(&["10.0.0.0/8"])], 0),
            routes(&["::/0", "10.0.0.0/8"])
        );
        assert_eq!(as_read(&[&shards([0, 575]), &shards([9])], 0), shards([0, 9, 575]));
        assert_eq!(as_read(&[&shards([5, 4095])], 2), shards((4..8).chain(4092..4096)));
    }

    #[test]
    fn no_bytes_are_read_as_a_prefix_that_cannot_be() {
        for bytes in [&[33, 1, 2, 3, 4, 5][..], &[24, 1, 2], &[255; 30], &[IPV6 + 129; 30]] {
            assert!(read(FaultKind::OutsideRoutes, bytes).is_err(), "{bytes:?}");
        }
    }
}
