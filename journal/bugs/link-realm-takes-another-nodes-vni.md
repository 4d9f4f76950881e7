# link-realm-takes-another-nodes-vni

## How it showed

Found by an independent test of nodes with different settings. `keel apply` took a realm whose `id` was another node's outside VNI, and over half of its flows failed.

## Cause

Realms were compared only with the `[wire]` of the same file.

## Fix

A realm's number is now among what a policy needs of every node, and a node reports the numbers that it cannot carry. `keel apply` and a starting node already compare those lists. The same goes for a number above 4094 and a node on VLANs.

## Test

`config::tests::a_node_lacks_what_a_realm_needs_…` in `keel-cgnat`.

## Cost

A node whose file collides with a stored realm no longer starts. One of 0.2.0 reports no numbers, so `keel apply` cannot check it.
