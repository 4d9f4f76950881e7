# log-who-misjudges-a-zone-in-brackets

## How it showed

An independent test of [an earlier fix](log-minute-without-colon-names-nobody.md) found that `keel who --at` refused `+0300 (AST)`, which 0.2.0 read, and took `+0000 (UTC +1)` by its offset.

## Cause

tzdata knows `AST` only as Atlantic time: it has given up the abbreviations of Arabia and other places. And an offset in brackets was seen only if it followed `UTC` or `GMT` at once.

## Fix

A signed number anywhere in the brackets must be the offset. A table has the other meanings of the abbreviations that tzdata has. To let no abbreviation contradict an offset would be shorter, but would take `+0100 (CEST)`, which is an hour in doubt.

## Test

`one_moment_is_read_however_it_is_written` and `what_could_be_another_moment_is_refused`.

## Cost

A meaning that is in neither tzdata nor the table is still refused, with the advice to give the offset alone.
