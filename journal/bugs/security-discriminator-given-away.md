# security-discriminator-given-away

## How it showed

On AF_XDP a host on the routers' switch sent ARP in a router's name while a node started, and was sent a BFD packet. With its discriminator the host later drew the node's output, while the session with the real router was up.

## Cause

A session kept one discriminator for the life of the process, whoever had been told it.

## Fix

A discriminator is only ever sent to one Ethernet address. When a router's address changes, the session begins again with a new one, and the kernel's filters and the XDP program are given that in place of the old.
This holds while the session is up too, or an impostor could bring it up itself and then pass it on to the router.

That alone would let a flood of forged ARP turn a moment's dip of the session into a lasting outage. So for 2 s after a router has shown the discriminator, no other address is believed without it.

An impostor that answers while the session is down, and goes on answering, still keeps the router out. Without a secret or a configured address the node cannot tell the two apart. SECURITY.md now spells that out.

## Test

`a_discriminator_that_went_to_an_impostor_is_of_no_use_later` and `forged_arp_does_not_keep_a_session_down_after_a_dip` in `keel`, both seen to fail without the fix. The lab's `router_links::` change the routers' addresses first, on both wires, which needs the kernel to take the new discriminators.
The first case says mended: 0 of 100 packets went to the thief. An earlier run of it, on a machine with a load of 100, stopped at its check that the node was back with no warning; what it saw was not recorded.

## Cost

A router that changes its Ethernet address has its session restarted, and one that also forgets the session is believed up to 2 s later. Forged ARP while a session is down makes the pulse thread replace the filters, at most once in each of its rounds.

## Independent check

The first case still says mended. The new words in SECURITY.md did weaken the promise, since they made it a rule that an impostor may keep the session down. They now call that a known defect,
which `open_bug_an_impostor_that_keeps_answering_arp_does_not_keep_the_router_out` shows. ARP gives the node nothing by which to tell the two apart, so a fix needs a secret or a configured address, and was not tried.
That test now passes, under the same name without its prefix: see [security-impostor-answers-arp](security-impostor-answers-arp.md).
