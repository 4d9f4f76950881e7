# log-resting-shared-ports

## How it showed

With `mapping = "endpoint-independent"`, `keel flows --resting` listed none of 100 resting ports.

## Cause

The listing took only flows' records. A shared port rests in its mapping's record, and so does a port that was set aside, with either mapping.

## Fix

Every resting record is listed. One that is no flow's shows `0.0.0.0:0` as its far end, and `--remote` and `--forbidden` leave it out.

## Test

`lab::apply::a_retired_address_is_released_when_its_ports_have_rested_and_they_are_listed_till_then`, which failed with the old filter. The first case says `mended`.

## Cost

None.

## Independent check

The code was read against this account, and the first case run again. It says `mended`, and nothing was found. No existing test was changed.
