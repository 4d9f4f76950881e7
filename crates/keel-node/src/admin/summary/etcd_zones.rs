//! Whether the loss of one zone would take etcd with it, and so stall the shards that the other zones could have taken over.

use std::collections::{BTreeMap, BTreeSet};

use keel_cluster::Registration;

use super::Summary;
use crate::admin::EtcdRole;

impl Summary {
    /// It is a warning if the members could be spread better. With two zones they cannot, so it is a note.
    pub(super) fn with_etcd_zones(mut self, nodes: &[Registration]) -> Self {
        let voters = Vec::from_iter(self.etcd_members.iter().filter(|(_, role)| **role != EtcdRole::Learner));
        let mut by_zone = BTreeMap::<_, usize>::new();
        let hosts = nodes.iter().filter(|node| voters.iter().any(|(name, _)| **name == node.name));
        hosts.filter_map(|node| node.zone.as_ref()).for_each(|zone| *by_zone.entry(zone).or_default() += 1);
        let Some((zone, most)) = by_zone.into_iter().find(|(_, count)| 2 * count > voters.len()) else {
            return self;
        };
        let risk = format!(
            "zone {zone} has etcd's majority, {most} of its {} members, so while that zone is lost no shard can change hands",
            voters.len()
        );
        match BTreeSet::from_iter(nodes.iter().filter_map(|node| node.zone.as_ref())).len() {
            ..3 => _ = self.notes.insert(format!("{risk}; it takes a third zone to outlast any one")),
            _ => {
                let warning =
                    format!("{risk}; see that a member can run in each zone (docs/operate/etcd-recovery.md)");
                self.warnings.push(warning.clone());
                self.warnings_in_full.push(warning);
            }
        }
        self
    }
}
