# second-forward-loses-the-last-4096-bytes

## How it showed

An independent test of the fixes found it. A subscriber answered with 4,096 bytes and closed, and those packets were lost once. The caller then connected from the same port to a second forward to the same inside port. Its first connection never got the answer.

## Cause

[An earlier fix](mix-second-forward-drops-a-caller-of-the-first.md) let a closed connection give way if only its FIN was unacknowledged. A record has that length modulo 2,048. The wrong guess was that such lengths are rare: they are the sizes of buffers.

## Fix

That part is undone: a connection keeps its record until both FINs are acknowledged. An exact test would need the record to say whether the length has wrapped, which is a change of its format and of the packet path. That was not built.

## Test

`forwards::a_caller_of_another_forward_waits_until_the_last_data_has_been_sent_again_and_answered`, with 9, 2,048 and 4,096 bytes.

## Cost

The lesser bug is open again: a caller whose last ACK was lost waits until it answers the repeated FIN, or the connection times out. That was [mended later](nat-callers-syn-has-no-record.md).
