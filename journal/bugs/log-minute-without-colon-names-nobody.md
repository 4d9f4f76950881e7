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

## A regression from the fix

An independent test of the fix found that mail's `+0800 (SGT)`, `+0100 (GMT+01:00)` and `-0800 (Pacific Standard Time)` were refused, which 0.2.0 read. Every remark that tzdata did not know counted as a contradiction. Now only these do: another offset, a zone or an abbreviation that is known for other offsets alone, and AM or PM. Anything else is a comment, as in RFC 5322, and the offset holds. `one_moment_is_read_however_it_is_written` and `what_could_be_another_moment_is_refused` have both kinds.
