# nat-retired-address-unreachable

## How it showed

An address was put in `nat.pool` and taken out again. No subscriber could ever reach a server on it afterwards.

## Cause

An address keeps its shard for good, because records and the log of blocks may name it. The same test, `NatPlan::has`, also decided what is hairpinned and what is a forged source.

## Fix

The policy lists the retired addresses that are *released*. They keep their shard, but are a stranger's as the far end of a flow, and `[bgp]` stops announcing them.
Only a shard's owner knows whether anybody is left on an address, and the sender's shard is another. So `keel apply` asks the owners, once the address is retired everywhere, and stores
one more version. An owner that does not answer, or goes by another version, releases nothing. The command names each address that it could not release, and says to run it again.
A released address that is put back is first made the cluster's on every node, like a new one.

Nodes do not release by themselves: only `keel apply` writes the policy. A released address still cannot go into `subscribers.prefixes`, which is refused with the reason.

## Test

`retired::an_address_is_anybody_elses_once_nobody_is_left_on_it`, which failed with `NatPlan::owns` ignoring the release, and
`lab::apply::a_retired_address_is_released_when_its_ports_have_rested_and_they_are_listed_till_then`. The first case says `mended`.

## Cost

The policy has a new field, and commands a new request, so the format is 10. A release takes a version of the policy. After one, the test for a stranger searches the ranges
and no longer uses the steering table, as it does after addresses are added. Other clusters' packets cost the same.

## Independent check

On a lab with `direct` steering, BIRD and a log, a /24 was retired under flows, released in two steps, and put back with a node down. The outside router's routes went from 66 to 41, to none and back to 66, and the flows worked
while it drained and after it was back. `keel who` named the subscriber of a released address, also after a node was killed, and said "nobody" for the time after. A replaced owner and a flow that opens meanwhile were checked by reading only:
the owner waits for its backups, and nobody is put on a retired address.

Found: [nat-release-in-pieces-bloats-policy](nat-release-in-pieces-bloats-policy.md). The lab test took one `keel apply` to release, though an owner whose backup is slow rightly declines; it now does as the command says, and runs it again.
