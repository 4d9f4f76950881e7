# apply-version-repeats-after-two-damages

## How it showed
By reading: [apply-version-used-twice](apply-version-used-twice.md) admitted it. If a replacement reached only a node that then fell silent, and was damaged in its turn, the next left out the same 10,000 numbers and got the same one.
A policy's key that was put back to an earlier, readable value had the same effect at once.

## Cause
The only record of the last number that was used was the value that had been damaged.

## Fix
`keel apply` notes each version in the key `applied`, in the same transaction. While a node is silent, and the policy is unusable or older than that note, it numbers from the note, and leaves out 10,000 as before.
A number can now repeat only if both keys are lost twice in a row, each time with the new version known to silent nodes alone.

## Test
`keel-lab` `etcd_damaged::a_number_that_only_a_silent_node_has_is_not_used_again_however_the_policy_was_damaged`. It writes the two keys as the two damages would leave them, and does not stage the first. It was seen to fail with the earlier programs.

## Cost
One more small write with each policy.

## Independent check
Read for a note that is stale, far ahead or missing. It can only raise the number, and one that is billions ahead is ignored. Nothing was found.
