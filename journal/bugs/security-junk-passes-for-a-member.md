# security-junk-passes-for-a-member

## How it showed

A host that saw no traffic and forged nothing got its junk into the heartbeats' socket. The node lost BFD sessions and peers.

## Cause

The kernel's filter had a rule for the node itself, whose 32 secret bits are 0. And it compared only the exclusive or of those bits and the source address, so any address would do.

## Fix

The node's own registration has no rule, and a datagram must match both a member's bits and its address (`strangers::program`).

## Test

`it_takes_both_a_peers_address_and_its_runs_to_pass_for_a_member` in `keel` runs the program in the kernel, with 200 members. It was seen to fail without the fix. The first case says mended: nothing dropped at the heartbeats' socket, and no session lost.

## Cost

The program has five instructions for each member, where it had two. The kernel takes 4,096, so the filter now ends at about 800 nodes, or sooner if `net.core.optmem_max` is small. Beyond that the node warns and filters nothing, as before.

## Independent check

The case says mended on the merged code. The filter's jumps were followed by hand, and no other way past it was found. None was tried on a lab. No existing test was changed.
