# nat-subscriber-flips-between-two-addresses

## How it showed

Found by [the test of all settings together](../0165-all-settings-together.md), in 3 of 1,200 seeds. A subscriber had ports in use on two addresses of its pool, after an exclusion was lifted or a forward removed.
Its new flows then left now from one and now from the other, and `explain` named another address than the packet got. It was not tried on real nodes.

## Cause

A shortcut in `Occupancy::holding_to_keep` took the address of the record that was added or woken last. That depends on the order of the records, which even the undoing of a rehearsal changes.

## Fix

The shortcut is taken only while no subscriber of the shard has two addresses. Otherwise the ranking decides, which depends on no order.

## Test

`pools::a_subscriber_with_flows_on_two_addresses_gets_its_new_ports_on_one`.

## Cost

One comparison for each new port, and a search of a small tree while any subscriber of the shard has two addresses. Neither was measured.
