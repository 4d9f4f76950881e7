# cluster-full-heartbeat-overflows

## How it showed

`a_heartbeat_with_every_list_full_fits_one_datagram` failed once several fixes had been merged: 1,456 bytes, where 1,440 fit. An independent check then found that the test had left several fields empty,
among them the beacons' ports and the routers' traffic. With those the heartbeat had 1,537 bytes.

## Cause

Each fix added a few bytes, and the test filled the fields that it did not name with their defaults. A heartbeat that is too long goes in two pieces, and is lost with either.

## Fix

A heartbeat reports on 22 paths at a time, not 30. The test names every field of the view, so a new one cannot be left out. A heartbeat that carries [failovers](cluster-hung-main-thread-strands-shards.md) may still go in pieces.

## Test

That one, with the same limit. It was seen to fail with 30 paths.

## Cost

Between nodes with over 22 pairs of workers, a path's counts come less often: in every second heartbeat up to 44 pairs, and in every third up to 66. They change at every second beat. No format changes.

## Independent check

The test is stricter than it was. The cost was more than this says, and [is mended](cluster-many-workers-find-dead-paths-late.md).
