//! Finds where AF_XDP belongs in a stack of interfaces, and refuses those on which it would seem to work, and lose packets or mix VLANs.

use std::io;

use anyhow::{Result, ensure};
use keel_io::xdp::Link;
use tracing::warn;

/// The kinds that are passed the frames of every VLAN from an interface beneath. By then the kernel has moved the tag out of the
/// frame, to where XDP cannot see it.
const HIDING_TAGS: [&str; 6] = ["bridge", "openvswitch", "macvlan", "macvtap", "ipvlan", "ipvtap"];

/// Returns the interfaces to put sockets on: a bond's members, or else the one that is named. The kernel would refuse a
/// member's frames to a socket on its bond.
///
/// `merges` says whether the interface of a name has GRO or LRO on.
pub(super) fn devices(
    section: &str,
    name: &str,
    all: &[Link],
    merges: impl Fn(&str) -> io::Result<bool>,
) -> Result<Vec<String>> {
    let Some(link) = all.iter().find(|link| link.name == name) else { return Ok(vec![name.to_owned()]) };
    let is_bond = ["bond", "team"].contains(&link.kind.as_str());
    ensure!(
        !is_bond || link.bonding.is_some(),
        "`{section}.interface` is {name}, a {} that AF_XDP cannot follow; use a bond in mode 802.3ad or active-backup",
        link.kind
    );
    let devices = if is_bond { link.members(all) } else { vec![link] };
    ensure!(!devices.is_empty(), "`{section}.interface` is {name}, a bond with no members; add them first");
    devices.iter().try_for_each(|device| check_beneath(section, name, device, all, &merges))?;
    Ok(devices.into_iter().map(|device| device.name.clone()).collect())
}

fn check_beneath(
    section: &str,
    name: &str,
    link: &Link,
    all: &[Link],
    merges: impl Fn(&str) -> io::Result<bool>,
) -> Result<()> {
    // XDP turns these off on its own interface only. Merged segments do not fit a buffer, so ping would pass and TCP would crawl.
    for Link { name: lower, .. } in link.beneath(all) {
        ensure!(
            !merges(lower)?,
            "`{section}.interface` is {name}, and {lower} beneath it merges TCP segments, which AF_XDP would drop; run \
             `ethtool -K {lower} gro off lro off`"
        );
    }
    ensure!(
        !HIDING_TAGS.contains(&link.kind.as_str()),
        "`{section}.interface` is {name}, and on a {} AF_XDP would take the frames of every VLAN for untagged ones; name the \
         card or the bond beneath it, which Keel shares with the host",
        link.kind
    );
    if link.beneath(all).into_iter().chain([link]).any(|link| link.has_parent_elsewhere) {
        warn!(
            "{name} lies on an interface of another network namespace; turn GRO and LRO off on that, or TCP will crawl"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use keel_io::xdp::Bonding;

    use super::*;

    /// Not every kernel that runs the tests can make a bond or a VLAN.
    #[test]
    fn a_bond_stands_for_its_members_and_a_vlan_on_it_is_refused_while_one_merges() {
        let link = |index, name: &str, kind: &str| Link {
            index,
            name: name.into(),
            kind: kind.into(),
            ..Link::default()
        };
        let all = [
            Link { master: Some(3), parent: Some(1), ..link(1, "eth1", "") },
            Link { master: Some(3), ..link(2, "eth2", "") },
            Link { bonding: Some(Bonding::Lacp), ..link(3, "bond0", "bond") },
            Link { bonding: Some(Bonding::Lacp), ..link(5, "empty", "bond") },
            link(6, "round-robin", "bond"),
            link(7, "team0", "team"),
            Link { parent: Some(3), ..link(4, "bond0.7", "vlan") },
            link(8, "br0", "bridge"),
            Link { master: Some(8), ..link(9, "eth3", "") },
            Link { parent: Some(3), ..link(10, "guest", "macvlan") },
        ];
        let refusal = |name, merging| {
            devices("wire.inside", name, &all, |it| Ok(it == merging)).err().map(|it| it.to_string())
        };
        assert_eq!(devices("wire.inside", "bond0", &all, |_| Ok(true)).unwrap(), ["eth1", "eth2"]);
        for (name, words) in [("empty", "no members"), ("round-robin", "802.3ad"), ("team0", "a team")] {
            assert!(refusal(name, "").is_some_and(|it| it.contains(words)), "{name}");
        }
        for name in ["br0", "guest"] {
            assert!(refusal(name, "").is_some_and(|it| it.contains("every VLAN")), "{name}");
        }
        assert_eq!(refusal("eth3", ""), None);
        assert!(refusal("bond0.7", "eth2").is_some_and(|it| it.contains("ethtool -K eth2 gro off")));
        assert_eq!([refusal("bond0.7", "bond0.7"), refusal("eth1", "eth1")], [None, None]);
    }
}
