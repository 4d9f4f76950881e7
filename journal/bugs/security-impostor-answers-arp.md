# security-impostor-answers-arp

**What is left was not mended.** It has no expected failure any more: `the_first_host_to_bring_bfd_up_keeps_the_session` pins today's behaviour.

## How it showed

On a test's clock, a host that kept sending ARP in a router's name from a node's start kept the session with the real router down for good.

## Cause

While a session was down the latest claim was believed, and each change began the session again. The router never had a round trip in which to answer.

## Fix

The Ethernet addresses that claim to be the router's wait in a queue, each once (`keel/src/wire/claimants.rs`). Each in turn is sent BFD with a new discriminator, and has 100 ms to show it. The first that does is kept.
That is an unguessable challenge already, so echoes would add nothing. An impostor that merely passes frames on loses too, since the router answers from its own address.

## Test

`an_impostor_that_keeps_answering_arp_does_not_keep_the_router_out` in `keel` was the expected failure. `an_impostor_with_many_addresses_only_delays_the_router_at_the_start_or_after_an_outage` has 40 addresses,
and was seen to fail when only the latest claim was kept. `an_impostor_that_passes_the_nodes_frames_on_does_not_keep_its_output` covers one that forwards. No impostor was tried on a lab.

## What no rule can mend

Two addresses, A and B, claim to be the router. A is tried first, answers BFD, returns echoes and forwards packets, sealed ones to other nodes included. In one history A is the router and B an impostor. In the other A is an impostor that passes everything on under
its own address, and B the router. The node and its peers see the same frames in both, and must keep A in one and leave it in the other. A sealed echo proves only that something forwarded it. To tell them apart takes what the impostor lacks,
which is a secret shared with the router, or a configured address with a switch that enforces it. `open_bug_an_impostor_that_speaks_bfd_first_does_not_keep_the_router_out` shows it.

## Cost

Each impostor's address delays the router by 100 ms. With over 64 of them the router must find a free place in the queue by chance. The kernel's filters are now replaced ten times a second at most, unless a claimant answers.

## Independent check

On a lab with AF_XDP, an impostor with ten Ethernet addresses sent 500 claims a second while a node restarted twice. The real router had the node in its routes 1.3 and 1.1 s after each start, and no warning was left.
The first cases of `security-discriminator-given-away`, `security-arp-behind-a-packet` and `daemon-flood-ends-bfd-by-way-of-arp` say mended. The former expected failure is unchanged but for its name.
