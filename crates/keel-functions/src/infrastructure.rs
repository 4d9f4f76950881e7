//! The addresses that the cluster itself runs on.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::sync::Arc;

use crate::DropReason;

/// The addresses of the nodes, their routers and etcd. No flow may have one at either end, whatever the rules say:
/// VXLAN, BFD and an etcd without TLS believe whoever reaches them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Infrastructure(Arc<[Ipv4Addr]>);

impl FromIterator<Ipv4Addr> for Infrastructure {
    fn from_iter<I: IntoIterator<Item = Ipv4Addr>>(addresses: I) -> Self {
        Self(addresses.into_iter().collect::<BTreeSet<_>>().into_iter().collect())
    }
}

impl Infrastructure {
    /// Whether this is one of the addresses.
    #[inline]
    pub fn contains(&self, address: Ipv4Addr) -> bool {
        self.0.binary_search_by_key(&address.to_bits(), |known| known.to_bits()).is_ok()
    }

    #[inline]
    pub(crate) fn check(&self, source: Ipv4Addr, destination: Ipv4Addr) -> Result<(), DropReason> {
        if self.contains(source) || self.contains(destination) {
            Err(DropReason::Infrastructure)
        } else {
            Ok(())
        }
    }
}
