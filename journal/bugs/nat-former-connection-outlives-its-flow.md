# nat-former-connection-outlives-its-flow

## How it showed
An independent check of [the four places](nat-third-connection-displaces-live-one.md#the-rest-of-it) read it in the code, and then showed it with eleven segments. A subscriber and a host outside that choose their numbers together
could leave a former connection without its flow. Its expiry then panicked with "it does not outlive its flow". The record is replicated, so a backup has it too.

## Cause
A segment was matched against the former connection as stored, but tracked after the flow's Fast Open flag had been added. A connection that was put aside kept its pending SYN, whose digest is read differently with that flag.
So a SYN-ACK that had merely fitted became an answer, and opened a new connection on a path that does not carry over the flow's note that it has former ones.

## Fix
The segment is matched against the very record that is then tracked, so it can only fit. And no former connection has a pending SYN.

## Test
`tcp_former::an_answer_to_a_syn_that_went_aside_with_a_former_connection_leaves_no_record_behind` panicked without the fix. It passes on the code before the four places.

## Cost
None.

## Independent check
**Held.** No other panic or leak was found. `tcp_collisions::no_history_of_a_few_flows_panics_or_leaks` draws all numbers from three to eight that collide, and mixes in kills, rejudging, changes of pool, bypass, timeouts and quota,
the log and its blocks, ICMP errors, hairpins, fragments, expired TTLs, small tables, failovers and waits. It passed 6,000 histories, and 12,000 more after the next change. The fuzz target `frames` found nothing in five minutes, nor `tcp` in two.
With this bug put back, 1,800 histories did not find it, so the test does not rule out one that needs as long a sequence. The directed test does fail then.

With transactions measured, the largest in 1,659 histories could have taken 792 of the 980 bytes that a batch always has room for. Some that open a flow touch eight records, one more than `MAX_RECORDS`, but took at most 652 bytes, since an insert is half as large as a change.

**Changed.** A former connection's expiry [no longer needs its flow](nat-outside-prolongs-former-connection.md), so damaged memory cannot stop each copy in turn there.

**The judges.** The simulator's hosts never open a second connection on the same ends, so it has no former connections, and tests none. `make test` only replays the fuzzer's inputs. But two checks of `make fuzz` were wrong:
- `tcp` failed within seconds, on the subscriber's challenge of a waiting SYN, which must pass. It now excuses an empty segment while a SYN may wait, and does not count its numbers as used.
- `frames`, by reading, would have taken a flow that goes on with a former connection during a takeover for one that the takeover made. It now demands that connection's deadline and count.

**By reading only.** `--rejudge` judges all of a flow's connections by the side that opened the latest. That gives two ends nothing that the rules deny them, since they may have that one.
A SYN that needs another external end is dropped and yet discards the former connections, which `frames` would report as a dropped packet that changed the state.
Both were later shown to be wrong verdicts: [the first](nat-rejudge-goes-by-the-latest-opener.md), and [the second](nat-late-syn-after-change-of-bypass.md).
