# known-nat64-address-is-called-a-realm

## How it showed

A review saw `keel subscriber 64:ff9b::808:808` speak of `0.0.0.0%6619035`, and an independent test repeated that.

## Cause

The addresses that stand in for realms' subscribers lie in `::/8`, as NAT64's well-known prefix does. `Realm::read` took a typed IPv6 address there as it was, and so as a stand-in.

## Fix

It refuses one, since no subscriber can have it. That covers `subscriber`, `capture`, `flows` and `who`.

## Test

`an_address_of_nat64s_well_known_prefix_is_not_taken_for_a_realms` in `keel-cgnat`.

## Cost

None.
