# AF_XDP took any VLAN's frames for untagged ones

**Found by** an independent test of the routers' links. With a card's default `rxvlan`, frames of VLAN 300 opened flows of the inside's subscribers.

**Cause.** The offload was checked only for a side with a `vlan` or realms.

**Fix.** The node turns it off on every device that it takes, and refuses to start if it stays on. `check-config` names a card on which it is fixed. To refuse every card that has it on would have stopped each untagged node at its upgrade.

**Test.** `xdp_vlans::both_sides_share_a_port_…`, which demanded the refusal, and now demands that the offload is off on a tagged port and an untagged one. A card with it fixed on was not at hand.

**Cost.** Such a card can no longer be used. The host's own VLANs on the card are untagged in software. Nothing notices if the offload is turned on again under a running node.

**An independent test of the fix** found that 802.1ad has an offload of its own, which was left on. Both are now found by name, and the same test demands both.
