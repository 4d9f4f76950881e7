# resend-only-warns-of-nodes-that-were-forgotten-together

## How it showed

A known issue. After two nodes had been forgotten together, `keel resend` printed a remark and exited with 0, although both copies of an event may have been on those two.

## Cause

It could not fail, since it would then have failed for ever: nothing recorded that `keel forget --folder` had mended the loss, nor until when the two had logged.

## Fix

`keel forget --folder` notes its node as copied alone, and two nodes count as having gone together only while each one's note names the other. Each note has its time, under a key of its own, so that format 15 still reads the note.
`keel resend` fails for a period that begins before that time, or for any period if the note has none.

## Test

The lab's `resend_fails_for_nodes_that_were_forgotten_together_until_a_folder_is_copied`.
