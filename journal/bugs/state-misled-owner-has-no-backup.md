# state-misled-owner-has-no-backup

**What is left was not mended.** It has no expected failure any more: `no_backup_takes_a_table_whose_records_contradict_each_other` pins today's behaviour.

## How it showed
[state-contradicting-record-stops-backups](state-contradicting-record-stops-backups.md) left it. An owner whose damaged derived state hid a contradiction from it sent that record, and each backup gave up its table again and again.

## Cause
The owner chose a port or admitted a subscriber by its derived state, and then checked the record against the same bits. Some of those had no second witness:
how an address is divided, which addresses are the shard's, the place of an added one, the count of subscribers, and a block's count for a protocol that nobody was drawing from.

## Fix
**Fixed for one flipped bit of the derived state, as far as the tests below reach. Not for an owner whose settings are wrong too.** Each of those now has a witness. An owner that finds them to disagree stops with the batch unsent,
as it does for a damaged record, and its backup takes over with every released flow.
- Before each draw of a port, the layout and the shard's addresses are compared with the plan. No policy changes either.
- Before each new subscriber, the limit is compared with the plan, and the count with a second count.
- A block that is freed must have no port's bit set. A port is given back only to a holding on its address. An added address must have one place.

A damaged entry can still make an owner admit a subscriber or two too many. That is no longer a contradiction: a copy takes subscribers for as long as its hash table has room, which is half as many again, and admits none until it is below the limit.

**Weighed by reading, and not built.**
- *A backup that holds the record aside.* A new table cannot tell which of two rivals is the wrong one. After a takeover it would give out that port with no rest, and a block's record would go on naming a holder who has gone. That is a wrong answer of `keel who`, in place of a gap.
- *An owner that stops, or ends a flow, when a backup objects.* A backup with bad settings objects in the same way, and would then stop every owner that it backs up.

## Test
In `keel-functions`:
- `damage::an_owner_whose_derived_state_is_misled_stops_and_its_shard_keeps_a_backup` has the damage of the expected failure, and two more kinds. It failed with "no backup takes the shard" with the checks off.
- `occupancy::tests::no_flipped_bit_in_an_owners_occupancy_costs_a_backup_its_table` flips each of some 6,000 bits that decide who gets a port or an entry, and runs 400 more changes. With the fix turned off, 195 bits failed in its first seed. With it none did in 40 seeds, of which it keeps three.
- `an_added_address_that_has_lost_its_place_gets_no_second`, `a_block_whose_count_has_fallen_is_not_freed_with_a_port_still_taken` and `a_subscriber_frees_no_port_of_an_address_that_it_is_not_on` were each seen to fail with only its own check off.

Changed: `misled_owner` now gives the owner's NAT the same wrong plan as its derived state, since it would otherwise stop. The two tests that use it keep their bodies. None of this was repeated on a real node.

## What is left
`open_bug_a_shard_has_a_backup_although_its_owners_records_contradict_each_other` now shows an owner that is wrong in two places which agree. One flipped bit in the plan's pool could do the same, since the derived state shares that copy; that was found by reading.
Nothing on such a node disagrees, and only a third node's opinion could tell it from a backup that is wrong.

That single bit was [closed later](../0196-two-plans-on-a-node.md), by `damage::a_mistake_in_either_of_an_owners_plans_costs_no_backup_its_table_and_no_flow` and `spares::tests::tables_are_never_made_from_the_workers_plan`.

## Cost
An owner that has the shard's only complete copy, and meets such damage, now loses the shard at once. It would have gone on without a backup. A backup also stops at the last three checks, as at any damage to its own derived state.
No format has changed. `keel-count` gives 2,366 instructions for Harborline's average packet, against the record of 2,359. A new UDP flow costs 1.7% more, a new TCP flow 1.1% and an expiry 1.2%. A packet of a live flow is as it was.

## Independent check
**No way was found to make a healthy owner stop.**
- The layout and the limit are compared with a plan that no policy can change in those places: `Policy::put_over` leaves them, and a node's tables and workers are made from one plan, after it has taken the stored policy.
  Every table is assigned its shard in one place. The two counts of subscribers change together, in two places.
- The checks of a freed block, of a holding and of an address's place follow from the bits and counts that `take` and `give_back` keep. They do not depend on the order of the records, so half-filled copies and undone logs pass them.
- 321 random histories of 1,500 steps stopped nothing, and no backup objected. They had blocks of 1 to 129 ports with a remainder, one or two shards, tiny tables and pools, both mappings, the block log, pings, hairpins, bypass and flows from outside,
  among changes of pool, limits and rules, releases, kills, rejudges, takeovers and refills. The fuzz corpora were replayed, and no new fuzzing was done.

The change to `misled_owner` is right. Its two tests are about a backup that is sent a contradiction, and with the old helper the owner would stop first. Their assertions are unchanged.
The old expected failure's one damage is now an ordinary test with the same demand, and what is left under its name is a narrower defect, as the documents say.
