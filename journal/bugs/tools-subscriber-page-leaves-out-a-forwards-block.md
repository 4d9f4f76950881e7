# tools-subscriber-page-leaves-out-a-forwards-block

## How it showed

Found by an independent test of the commands. `keel subscriber` counted the block of an idle forward, but did not list it, though `keel who` did.

## Cause

The page takes its blocks from a listing of flows and resting ports. A forward has its port by a record that is neither.

## Fix

The page asks for those records too. The wish is one byte after the filter, so an owner of 0.2.0 answers as before, and no command of 0.2.0 is shown such a record.

To take the forwards from the policy would be wrong for one that still waits for another subscriber's block.

## Test

The lab's `forwards::forwards_are_applied_logged_and_served_through_a_kill` asks before the first call.

## Cost

None.
