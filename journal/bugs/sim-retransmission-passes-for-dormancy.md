# A retransmission made a live connection pass for dormant

- **Found by** a fresh seed: `keel-sim --seeds 2701094038346..2701094038347 --classes --copies 3`. [The mark of a dormant flow](../0160-partial-outages.md) caused it, so 0.2.0 does not have it.
- **How it showed.** With no fault, a shared port refused a caller that its `address-dependent` filtering allows. The subscriber had just sent part of its data again.
- **Cause.** During a retransmission in pieces, the count of packets lends eleven bits for how much is left. The mark was put in the top one. So with 1,024 to 2,047 bytes left, modulo 2,048, the flow counted as dormant until all was acknowledged, in either format.
  The general path also cleared that bit, and so forgot where the next piece would begin.
- **Fix.** The bit is the mark only while it is not lent, and marking takes the loan back. The count has no free bit, and format 14 fixes the others.
- **The same mistake elsewhere.** The five other flags of the two counts lie above the lent bits.
- **Test.** `a_flow_that_sends_a_piece_again_is_dormant_only_once_it_has_timed_out`, which fails without it, as that seed does.
- **Cost.** A record is indexed again when its subscriber begins or ends such a retransmission. A flow that goes dormant amid one forgets its last piece.
