# apply-long-policy-cannot-be-replaced

## How it showed

An independent check of [daemon-one-subscriber-evicts-nodes](daemon-one-subscriber-evicts-nodes.md) applied long block lists. One of 6,000 rules was stored, and the same list with one more
rule was not. After one of 11,000, not even a list of 1,000 was. `keel apply` said that it could not use etcd, and asked whether its members were running.

## Cause

etcd takes 1.5 MiB in one request. The compare-and-swap holds both the old policy and the new, and each rule took about 140 bytes, most of them for conditions that it did not have.
The only limit was of 65,536 rules, which no cluster could reach.

## Fix

A stored rule leaves out the conditions that it does not have. And a file whose policy would take over 700,000 bytes is refused by name (`policy::check_length`), so any two that are
accepted fit in one request.

## Test

`check_config::rules_that_etcd_could_not_replace_are_refused` in `keel`. The old program accepts its file of 17,000 rules. On a lab, the old program failed at the step from 6,000 rules to 6,001. The new one took that step, and then went through 14,000, 14,001
and 14,002.

## Cost

A list may have some 14,000 rules with one condition, or 4,000 with all six. Of the latter kind, about twice as many could be stored before, but could then not be edited.
Policies that were stored before are read as ever. Addresses that are added to the pool later have 40 kB of each policy to themselves, and whatever the rules leave. [A second review](../second-review.md) added that limit.

## Independent check

- **Found, as the second review did at the same time:** at `35bd227`, added addresses outgrew their room. In a unit test with 256 shards and 15,500 rules, every file was accepted, and the 15th added /24 made a policy
  of over half a request. By reading, that review's limit refuses this too.
- **Held, by reading:** the compare-and-swap uses etcd's own bytes, so a policy in the older, longer form can be replaced if the two fit in a request.
