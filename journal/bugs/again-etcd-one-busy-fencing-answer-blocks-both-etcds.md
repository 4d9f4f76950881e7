# again-etcd-one-busy-fencing-answer-blocks-both-etcds

## How it showed
An independent test of [the rule for founding](etcd-founded-twice-after-an-old-disk.md) found it. With one of five members and a spare off, the fencing agent failed once, after the logs had been left. No etcd started from then on.

## Cause
The extra log counted only if it was free at the start of the same attempt. At the next attempt none was.

## Fix
The guard remembers every log that it has seen free since it started. One that was left to it after that can have served for no founding that it has forgotten.

## Test
`succession::tests::logs_that_were_left_in_an_attempt_that_failed_count_in_the_next`.

## Cost
None. A founder that restarts at that point still waits while two servers are off.
