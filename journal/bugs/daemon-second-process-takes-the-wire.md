# daemon-second-process-takes-the-wire

## How it showed

A second `keel node` with the same `wire.listen` cut the running node off from its routers, until that was restarted.

## Cause

Every socket of the wire was bound with `SO_REUSEPORT`. So the second process joined the first one's group, and replaced its steering program.

## Fix

The first socket is bound alone, and the others then share its port.

## Test

`a_wire_that_is_in_use_cannot_be_bound_again` in `keel`, which was seen to fail without the fix. The first case says mended: the second process is refused for `wire.listen`, and the node keeps its shards and routes.

## Cost

None.

## Independent check

The case says mended on the merged code. A second process was also started with two workers and on AF_XDP: with the same file, with other ports under the same name and under another, and with a wire on `0.0.0.0`.
Each was refused, and the running node kept its shards and all flows. No existing test was changed.
