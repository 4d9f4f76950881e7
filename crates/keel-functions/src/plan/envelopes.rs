//! How each [`Realm`]'s packets are told from others as they come, and are marked as they go.

use keel_packet::{ipv4, ipv6, label, softwire};
use keel_state::Splice;

use super::Plan;
use super::path::Path;
use crate::{DropReason, Realm};

/// What comes before the IPv4 packet of a realm.
#[derive(Clone, Copy)]
pub(crate) struct Envelope {
    pub realm: Realm,
    pub len: usize,
}

impl Plan {
    /// Whether any subscriber is in a realm.
    #[inline(always)]
    pub(crate) fn has_envelopes(&self) -> bool {
        self.ds_lite.is_some() || !self.realms.is_empty()
    }

    /// Whether a packet from inside claims to be in an envelope.
    #[inline(always)]
    pub(crate) fn is_enveloped(&self, packet: &[u8]) -> bool {
        match ipv6::addresses(packet) {
            Some((_, to)) => self.ds_lite.as_ref().is_some_and(|it| to == it.address),
            None => label::read(packet).is_some(),
        }
    }

    /// The envelope of such a packet, if it is sound and is followed by an IPv4 header.
    #[inline(always)]
    pub(crate) fn envelope(&self, packet: &[u8]) -> Result<Envelope, DropReason> {
        let Some((ds_lite, (home, _))) = self.ds_lite.as_ref().zip(ipv6::addresses(packet)) else {
            let (number, inner) = label::read(packet).ok_or(DropReason::MalformedVersion)?;
            ipv4::addresses(inner)?;
            return Ok(Envelope { realm: Realm::Numbered(number), len: packet.len() - inner.len() });
        };
        let len = softwire::header_len(packet)?;
        match ds_lite.allows(ipv4::addresses(&packet[len..])?.0) {
            true => Ok(Envelope { realm: Realm::Softwire(home), len }),
            false => Err(DropReason::NotASubscriber),
        }
    }

    /// The length of an envelope that has been found sound.
    #[inline(always)]
    pub(crate) fn envelope_len(&self, packet: &[u8]) -> Option<usize> {
        if softwire::has_no_extensions(packet) {
            Some(ipv6::HEADER_LEN)
        } else {
            self.other_envelope_len(packet)
        }
    }

    #[inline(never)]
    fn other_envelope_len(&self, packet: &[u8]) -> Option<usize> {
        Some(self.envelope(packet).ok()?.len)
    }

    /// The way to a realm's subscribers. A tunnel's flows may outlast that.
    #[inline(always)]
    pub(crate) fn path_to(&self, realm: Realm) -> Result<&Path, DropReason> {
        match realm {
            Realm::Softwire(_) => self.ds_lite.as_ref().map(|it| &it.path).ok_or(DropReason::NotASubscriber),
            Realm::Numbered(_) => Ok(&self.path),
        }
    }

    /// The longest IPv4 packet that is sure to reach a subscriber of NAT64 or DS-Lite whole.
    #[inline(always)]
    pub(crate) fn least_mtu_of_ipv4(&self) -> usize {
        let translated = self.path.mtu - keel_packet::nat64::GROWTH;
        self.ds_lite.as_ref().map_or(translated, |it| it.path.mtu.min(translated))
    }

    /// What puts a packet for a realm in its envelope. It is of no use unless there is a [path](Self::path_to).
    #[inline(always)]
    pub(crate) fn envelope_for(&self, realm: Realm, packet: &[u8]) -> Splice {
        match realm {
            Realm::Softwire(home) => Splice::new(
                0,
                softwire::header([self.ds_lite.as_ref().map_or(home, |it| it.address), home], packet),
            ),
            Realm::Numbered(number) => Splice::new(0, label::for_network(number)),
        }
    }

    /// An IPv4 packet as it would come from a realm, if there can be such a one.
    pub fn as_sent_from(&self, realm: Realm, packet: &[u8]) -> Option<Vec<u8>> {
        match realm {
            Realm::Softwire(home) => {
                Some([&softwire::header([home, self.ds_lite.as_ref()?.address], packet), packet].concat())
            }
            Realm::Numbered(number) => self
                .policy()
                .realms()
                .iter()
                .any(|it| it.id == number)
                .then(|| [&label::for_network(number), packet].concat()),
        }
    }
}
