# 0002: Flow records are the only replicated state

## Problem
A NAT has more than flows: which ports are taken, who has which block, which address a subscriber is on, its quota, and
the ports that are resting. If any of that is ever out of step with the flows on a backup, the next owner hands out a
port twice. And a new backup must get "the record and what it depends on" at first touch, so dependencies between
tables would have to be tracked for every packet.

## Options
These were weighed on paper.

1. **Several replicated tables**, written in one transaction. A new flow writes three records where it now writes one,
   and a network function can forget one of them.
2. **Replicate flows, and rebuild the rest at takeover.** Work that grows with the flows, at the worst moment.
3. **Replicate flows, and derive the rest as they change, on every copy.** The backup pays for a subscriber lookup and
   a bitmap update when a flow opens or ends.

## Choice
Option 3. A network function gets a read-only view of its derived state, and only the store can change it, by showing
it each record that comes or goes. To allocate a port outside the log, or to split a batch between a flow and its port,
is then not a bug to avoid: there is no way to write it. A partial copy is a subset of the owner's records, so its
derived state is consistent too.

A resting port is a flow that stays in its slot with a flag set. That costs table space in proportion to rest ÷
lifetime: 4% on Harborline's timers, about 40% on the RFC's. A time for every port would have cost 516 KB an address,
or 670 MB a node, against 107 MB for all the flows.

## The shapes that follow
- **Records live in slots, and the log names slots.** A backup does no lookup to apply a change.
- **Timers are a 16-way tree of minima over one alarm for each slot.** A pool that runs 90% full with one-second flows
  needs expiry within milliseconds, which a sweep cannot give. A wheel can, but needs links in each record and a
  relink at each expiry. The tree takes 4.3 bytes a record and is touched only when a deadline moves *earlier*.
- **The index is our own**, 80 lines. hashbrown gives no way to prefetch a bucket, and rehashes in place when tombstones
  build up, which here would be a pause every few million flows.
- **The log carried whole records at first.** It was the simplest thing that is right, and is the baseline.
  [0008](0008-what-goes-in-the-log.md) replaced it.

## Wrong guesses
- The limit on small batches in flight also held back the batch that begins a copy. With a dead backup the limit is
  always reached, and an empty backup acknowledges nothing before that batch, so the shard would have stalled for good.
  Found by reading, before the first run; `packets_that_waited_for_the_old_backup_are_not_released_by_the_new` covers it.
- We first required only that a packet wait for a batch sent after it was processed. That is not enough when the backup is
  replaced in between: the new one would acknowledge a batch and release packets whose changes it never saw. Those
  packets are dropped.
