# A bridge hid VLAN tags from AF_XDP

**Found by** an independent test of the routers' links. 10 of 10 answers for a realm reached the inside's subscribers.

**Cause.** The kernel moves a tag out of the frame before it passes that up to a bridge, and generic XDP cannot read it there. A macvlan and an ipvlan are passed frames in the same way. A VLAN device is passed only its own.

**Fix.** The node refuses those kinds, with or without VLANs of its own, since it could not drop another VLAN's frames either. It shares a card with the host, so the card beneath serves as well.

**Test.** `stacking::tests`. **Cost.** A setting that 0.2.0's manual allowed is refused; the changelog has the step.
