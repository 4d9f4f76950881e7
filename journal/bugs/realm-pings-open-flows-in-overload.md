# realm-pings-open-flows-in-overload

## How it showed

Found by reading the code. In a realm or a softwire, pings and tunnels opened flows while the worker refused all others.

## Cause

They were classed as unusual, which has no key, and so were taken for packets that may belong to a live flow.

## Fix

They get their keys.

## Test

`realms::apart::in_an_overload_pings_and_tunnels_go_on_but_open_no_flow`.

## Cost

Their headers are read twice.
