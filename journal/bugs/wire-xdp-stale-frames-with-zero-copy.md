# With zero copy, stale frames left when an AF_XDP link returned

**Found by** a reading of Linux 6.1's drivers. `ice_xmit_zc` takes nothing from a socket's ring while the link has no carrier. No card was used.

**Cause.** Only copy mode blanked the frames that the kernel had left in the ring. With zero copy up to 1,024 a queue stayed there, and left however late, against rule 10. A bond did not pass `expire` on to its members at all.

**Fix.** A sender remembers each burst's deadline, and then zeroes the Ethernet headers of those frames that have not been completed, as on DPDK and memif. That covers the card's own ring too, unless the card has already read the frame.

**Test.** The lab's `xdp::nor_does_it_with_zero_copy`, in which a preloaded library has a veth's sockets claim zero copy, and `bonds::tests::stale_frames_are_spoilt_in_members_that_no_longer_send`.

**What remains.** A node that is itself stalled spoils nothing, as in `wire-stale-frames-when-both-ends-stall.md`.
