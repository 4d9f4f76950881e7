# log-who-reads-a-stretch-with-seconds-as-an-offset

## How it showed

An independent test of the logs found that `keel who` read `10:15:30-11:00` as one moment, eleven hours off, and passed over a row such as `#A, 198.18.0.7, 2027-01-08`.
It refused `+0530 (UTC +5.5)`, `+0500 (MSK+2)`, and `T09:43-05:00` with `--zone UTC`, all of which 0.2.0 read. By reading, `04:00-05:00` with `--zone -0500` was narrowed to its first minute.

## Cause

[A stretch](ops-who-reads-a-stretch-of-time-as-an-offset.md) was told by its shape alone, [a comment](log-file-drops-numbered-questions.md) with no look at the header, and a number [in brackets](log-who-misjudges-a-zone-in-brackets.md) had to be hours and minutes from UTC.

## Fix

Whether the end would come within twelve hours of the start counts too. To refuse every such time with no `T` would be simpler, but Python, PostgreSQL and `date --rfc-3339` write them.
A line that begins with a note and has cells under the question's titles is a question. A number in brackets may be decimal, and may count from the abbreviation before it.

## Test

`the_end_of_a_stretch_is_not_taken_for_an_offset`, in which ` 10:00:00-11:00` is now refused, `one_moment_is_read_however_it_is_written` and `whatever_is_in_doubt_is_refused_by_its_line`.

## Cost

`2027-01-09 03:15:30-05:00` needs a `T`, a space before the offset, or `--zone`. With `--zone -0500` it is an offset, even if a stretch was meant.
