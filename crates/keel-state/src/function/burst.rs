//! What a function may add to make the packet path fast: prefetching, parking, and the fast path.

use crate::{
    Added, ClassifiedBy, Due, Exit, Expired, InPlace, KINDS, NetworkFunction, PacketRef, Plain, Record, Side,
};

/// A function as the [`Engine`](crate::Engine) runs it. Every method has a default, with which each packet goes whole to its
/// owner and through [`process`](NetworkFunction::process).
pub trait BurstFunction: NetworkFunction {
    /// A burst's packets are taken in *turns*, so that nothing branches on their [kinds](Self::ordinary_kind), which come mixed at
    /// random. For each kind, this names the kind in whose turn it is taken. One that names itself is tried as [plain](Self::process_plain).
    ///
    /// To keep their order, all the packets that find a record by one index must have the same turn, or none. No packet passes one that has no kind.
    const TURNS: [Option<usize>; KINDS] = [None; KINDS];

    /// Whether checking a packet will read all of it, which is then prefetched. The packet has not been checked.
    fn reads_payload(&self, _packet: &[u8]) -> bool {
        false
    }

    /// What [`classify`](NetworkFunction::classify) would say, for the packets of which that can be told quickly. It may use
    /// [the card's word](PacketRef::is_vouched_for) for a checksum. It is inlined, and any other packet goes to `classify`.
    #[inline(always)]
    fn classify_received(&self, side: Side, packet: &PacketRef<'_>) -> Option<ClassifiedBy<Self>> {
        self.classify(side, packet).ok()
    }

    /// [`classify`](NetworkFunction::classify) for a packet that came by [`Exit::Loop`], which may claim what none from the wire may.
    fn classify_looped(&self, side: Side, packet: &[u8]) -> Result<ClassifiedBy<Self>, Self::Drop> {
        self.classify(side, packet)
    }

    /// For a packet that can be judged and rewritten by its first bytes alone: how many those are. The rest may then stay at the
    /// node where it arrived. Any check that needs the rest must be made here, and [`steer`](NetworkFunction::steer) must not read it.
    fn headers_len(&self, _side: Side, _packet: &[u8]) -> Option<usize> {
        None
    }

    /// The same, for a function that can use [the card's word](PacketRef::is_vouched_for) for a checksum.
    #[inline(always)]
    fn headers_len_received(&self, side: Side, packet: &PacketRef<'_>) -> Option<usize> {
        self.headers_len(side, packet)
    }

    /// The same as [`classify`](NetworkFunction::classify) for so much of a packet. That is all that `process` will be given.
    fn classify_headers(&self, side: Side, headers: &[u8]) -> Result<ClassifiedBy<Self>, Self::Drop> {
        self.classify(side, headers)
    }

    /// A hash that is the same for packets which must not overtake each other. The packet has not been checked.
    fn flow_hash(&self, _packet: &[u8]) -> u32 {
        0
    }

    /// Says that a packet which has no record is about to be processed, so that it can prefetch what it will read.
    /// In `step` 1 it may follow what it prefetched in step 0.
    fn prepare(&self, _derived: &Self::Derived, _class: &ClassifiedBy<Self>, _step: usize) {}

    /// For such a packet: the key of another record that `process` will look for in the same index, which is then prefetched too.
    #[inline(always)]
    fn second_key(
        &self,
        _derived: &Self::Derived,
        _class: &ClassifiedBy<Self>,
    ) -> Option<<Self::Record as Record>::Key> {
        None
    }

    /// Whether a packet may cut its record's life short, as a TCP FIN does. That touches the timers and the derived
    /// state, which are then prefetched too.
    fn may_close(&self, _parsed: &Self::Parsed) -> bool {
        false
    }

    /// For a packet that is worth trying [in place](Self::process_in_place): its kind, which is any number below [`KINDS`].
    fn ordinary_kind(&self, _parsed: &Self::Parsed) -> Option<usize> {
        None
    }

    /// A number that is the same for any two packets with [kinds](Self::ordinary_kind) that could bear on one record, whichever indexes
    /// they find it by. Packets for different indexes may change places only if it differs.
    #[inline(always)]
    fn tie(&self, _class: &ClassifiedBy<Self>) -> u32 {
        0
    }

    /// The fastest path, which is compiled apart for each [turn](Self::TURNS). It rewrites the packet, and returns the side that it leaves by and what it adds to its record.
    /// The record must stay [alike](crate::Record::is_alike), and its deadline must not come forward. Or else it changes nothing, and returns `None`.
    ///
    /// It must do just what `process` would have done, since the engine may use either.
    #[inline(always)]
    fn process_plain(
        &self,
        _found: Plain<'_, Self::Record>,
        _parsed: &Self::Parsed,
        _packet: &mut [u8],
    ) -> Option<(Side, Added)> {
        None
    }

    /// The next fastest, for any packet that reads and changes nothing but the record that has its key. Rewrites the packet, and
    /// returns the side that it leaves by. Or else changes neither, and returns `None` to leave it to [`process`](NetworkFunction::process).
    ///
    /// It must do just what `process` would have done, since the engine may use either.
    fn process_in_place(
        &mut self,
        _found: InPlace<'_, Self::Record>,
        _parsed: &Self::Parsed,
        _packet: &mut [u8],
    ) -> Option<Side> {
        None
    }

    /// The fast path of [`expire`](NetworkFunction::expire), for a record whose end bears on no other and emits nothing. For any other it is `None`.
    ///
    /// It must say just what `expire` would have done, since the engine may use either.
    #[inline(always)]
    fn expire_plain(&self, _due: Due<'_, Self::Record, Self::Derived>) -> Option<Expired> {
        None
    }

    /// Whether a packet can leave from this node as it is, although its owner is another, which may have a larger MTU.
    #[inline(always)]
    fn fits(&self, _packet: &[u8]) -> bool {
        true
    }

    /// For one that was to leave by `side`, and does not [fit](Self::fits): emits its pieces, or an answer that is to come in from there.
    fn refit(
        &mut self,
        side: Side,
        packet: &[u8],
        emit: &mut dyn FnMut(Exit, &[u8]),
    ) -> Result<(), Self::Drop> {
        emit(Exit::Wire(side), packet);
        Ok(())
    }
}
