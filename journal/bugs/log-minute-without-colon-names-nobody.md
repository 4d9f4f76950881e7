# log-minute-without-colon-names-nobody

## How it showed

An independent test of the logs asked `keel who --at 20270109T0359Z` about a port that was held for 55 s of that minute, and got `nobody`. It also saw that an hour with no minutes was taken for one instant, and that a zone in brackets was passed over though it contradicted the offset.

## Cause

Whether a time had seconds was guessed from its colons, apart from the code that read it.

## Fix

Each reader of a time returns its precision. A minute is searched whole, and an hour is refused: `17-15` is valid ISO 8601 for five in the afternoon at an offset of 15 hours. A name in brackets must stand for that offset at that time in some zone of tzdata.

## Test

`commands::who::time::tests` in `keel-cgnat`.

## Cost

A remark that is no name of a zone, such as `(local time)`, is now refused. The package depends on tzdata.
