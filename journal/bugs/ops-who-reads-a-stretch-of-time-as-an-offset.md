# ops-who-reads-a-stretch-of-time-as-an-offset

## How it showed

An independent test of the operator's procedures asked `keel who` about `2027-01-09 17:00-18:00`. It named the holder at 11:00 of the next day.

## Cause

That is valid ISO 8601, with an offset of 18 hours.

## Fix

What follows the dash is refused if no zone has such an offset. If it has the shape of the time before it, it must be the offset of the zone that was given, or with none, the time must follow a `T` or the dash a space. To refuse every offset that differs from `--zone` was considered, but files with times of both kinds are documented.

A second independent test got `10:00-11` through, so an hour alone now counts as the shape of a time in minutes. It also named `10:15:30-11:00`. That stays an offset: it is just how RFC 3339 writes one.

## Test

`the_end_of_a_stretch_is_not_taken_for_an_offset`.

## Cost

`2027-01-09 10:00-05:00` is refused, and must be written with `-0500` or with seconds.
