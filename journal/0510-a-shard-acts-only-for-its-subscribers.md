# 0510: A shard acts only for its own subscribers

## Problem
A fixed address can move a subscriber to another shard. Its flows stay in the old one until `--rejudge` gets there. Meanwhile that shard opened flows for it and answered questions about it.
Three ways ended in a look-up of the new address among the old shard's, which panicked. A fourth kept the old port open.

A packet from inside is steered in the very call that processes it, so it is always in its subscriber's shard. A subscriber is reached in only three other ways: by a port that invites a caller, by a flow that a packet
from outside has found, and by a question.

## Options
None of those that lost was built.

| Option | Verdict |
|---|---|
| Check in `Plan::admits`, which every first packet passes | One place, but some 35 instructions, by estimate, for each flow from inside, where steering has just found the same |
| Drop whatever finds a flow of such a subscriber | The fast path would have to check too, or a flow's verdict would depend on its path |
| A token that proves a subscriber to be the shard's, and that every look-up needs | It changes a dozen signatures, and the path from inside would make the token without a check |
| **Check at those three ways in, and let the look-up fail** | Chosen |

## What was built
`Middlebox::serves` is asked by `inviter`, `admit_again` and `room`. A flow that is left behind goes on until it is ended, and opens nothing.

`Occupancy::place_of` now takes the plan and returns an `Option`, so a fourth way in would refuse a flow and stop no node. It also knows whose an added address is: before, it took any such address for the shard's own, and
gave out its ports. The look-up that cannot fail takes a stored record, and no bare address.

## Why no test saw it
`together` sent nothing between a policy's coming into force and its `--rejudge`. It now asks every shard about each flow that waits to be judged, and calls the old ports of those who have moved, before each record of the pass.
That draws no random numbers, so every seed tells the story that it did.
