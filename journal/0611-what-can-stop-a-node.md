# 0611: What a packet or a command can stop a node with

## Problem
A panic on an owner can repeat on its successor, and lose both copies. [Four were found](0510-a-shard-acts-only-for-its-subscribers.md) by chance, so the rest were looked for.

## How
Every `expect`, `unwrap`, `panic!`, `unreachable!`, `assert!`, `invariant!` and strict sum outside the tests of `keel-functions` and `keel-state` was listed by a search of the text: 137 lines. So were 548 lines with a computed index or slice, and each call of `ShardTime::after`.
The lists were sorted by where the condition comes from. Those that rest on a caller's check were followed to their callers, by reading. The others were judged by their kind, and not one by one. The indexes of the store's timers, bitmaps and hash tables were not read.

| Kind | Why it holds |
|---|---|
| "The caller has checked for room": a mapping and its permit, a forward, a former connection, FTP's stream, a block and its events | Each check comes in the same transaction, for the most that can follow, and is made again at each new attempt after sleepers have given way |
| The same for a flow's event | **It did not:** [the check and the event could go by different classes](bugs/log-of-flows-stops-a-node-in-a-full-table.md). Mended |
| "It takes the room that it had", and a block's release | An insertion may always follow a removal, even in a table that is being made smaller |
| "The slot holds a record" | A slot is kept across a removal only for the flow that is being replaced. Sleepers and closed connections spare that one, and it is looked up again after an outdated mapping has been ended |
| A deadline at most 12 days ahead | Every duration is a constant, is clamped, or is a setting that was checked. A lease is cut to `pcp.max_lifetime_s` first |
| "Only a NAT has ports" | `nat.enabled` cannot change |
| An address's place, a block's number, a port that is taken twice | They take a stored record, or a place that `place_of` has given. A new record that contradicts the others is refused, and stops nothing |
| Counts that would fall below zero; parities; "this copy is damaged" | They follow from the records alone. They stop a node whose memory is bad, as they are meant to |
| A shard's number from a command | `store`, `transact`, `verify`, `mark` and `ShardWorkers::of` look it up, and answer that there is none. A slot beyond the table gives an empty page |
| A shard's number from a packet or a peer | Steering gives only the plan's, and a message's is checked as it is decoded |
| Slices of a packet, of PCP's answer and of FTP's 63 bytes | The length was checked by the parser that gave it. The longest text that stands for an argument has 25 bytes. These are also fuzzed |
| A packet of over 65,535 bytes in a queue | `has_room_for` refuses it, and one that a new header would take beyond the MTU goes the slow way |
| A tunnel that is set aside finds an inside key | It would take 65,535 changes of its address within one rest |
| Lists in a plan | They are built from the same checked policy. What a file may say is [checked apart](0540-the-stored-policy-is-the-only-truth.md) |

## What it shows
The one that could fire had the same shape as the first four: a record that outlives its policy, met by a packet under the next. `together` has the states between a policy and its `--rejudge`, but applies no second policy in them, and never has a table with no vacancy at all.
