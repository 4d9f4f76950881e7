# state-refused-for-kept-copy

## How it showed
Found by reading, and reproduced on the engine. While an overloaded node followed the log as a kept copy, the owner admitted 5 to 10 new flows of 640. One late acknowledgement from an earlier epoch did the same for 10 ms.

## Cause
The owner acted on `is_behind` before it looked at the acknowledgement's epoch or sender.

## Fix
It refuses flows only for a backup of its present epoch.

## Test
`refusal::it_refuses_none_for_a_kept_copy_that_is_behind` and `it_refuses_none_for_what_a_backup_said_in_an_earlier_epoch`, in `keel-state`. Both were seen to fail without the fix.

## Cost
An overloaded kept copy gets no relief, and so may take longer to catch up.
