# 0165: All settings, changed together

## The problem

`cd59793f` passed 2,071 tests, and one change of a setting, made as the manual says, stopped every node. Each feature had its own tests, and the simulator refuses most of them in combination.
Eleven bugs of the NAT were of one kind: a new policy meets the flows, mappings and resting ports of an old one.

## The test

`crates/keel-functions/tests/together` tells one story of 500 actions for each seed, on an owner and a backup with one or two shards. It opens, closes and reopens flows of every kind from both sides.
It changes any key of the policy by the steps and checks of `keel apply`, rolls back, rejudges, kills and releases. Failovers leave the new backup filling, and resizes stay under way, while packets go on.

The judge keeps its own list of flows, and has its rules from the manual. The code was open beside it while it was written, so it is not independent as `audit/` is. It checks:

- each packet's verdict and ends, and that `explain` said the same and counts the subscriber's flows alike;
- each new port: its pool, its one address for each subscriber, its kind of mapping, and that neither it nor its block is another's or rests;
- after each action, that the cluster has exactly the judge's flows, and that the log names the subscriber of every port that is in use or rests;
- that each refusal by a limit is one that the limit explains, and that an address is released exactly when nobody is left on it;
- at the end, that no record, block, subscriber or event is left on either copy.

| Choice | Instead of | Why |
|---|---|---|
| `Pair` | The simulator | No packet is lost, so a verdict has one right value. The simulator has the races |
| Actions every 10 s, and timeouts that end in 5 | Any times | A flow may expire a second late, so a judge of any times could say less |
| A few hosts, servers and favourite keys in each story | All in each | The first draw found no flow opened past `translate = false` in 600 seeds, and `drop_tunnel_taken` in 3. This one finds them in 4 and 13 |
| The bytes sent to the backup for one packet or command | A count in the writer | It costs the product nothing. It includes headers, and both halves of a hairpin. Expiries are not measured, but fail the test if they are refused |

A story takes about 0.4 s on a busy machine, half of it in making plans. The largest write in 1,600 stories had 1,220 bytes, and 1,286 with the first draw. The test allows 4,096, and 16 kB are refused.

## What it finds on `cd59793f`

It ran there without `check_far_ends_of_rules` and `Occupancy::listed`, which did not exist. 444 of the first 600 seeds failed. A story ends at its first failure, so common bugs hide rare ones.
Each seed below was matched to its bug by reading its story. CI runs the first 100. Every tenth seed has since become a cluster without `[ipv6]`, which alone can turn its firewall off; none of those is below.

| Bug | Seed | What the judge said |
|---|---:|---|
| `nat-new-subscriber-length-crashes-nodes` | 14 | Nothing: the owner panicked |
| `nat-who-names-a-prefix-of-the-old-length` | 9 | The log does not name the subscriber |
| `mix-one-syn-panics-the-owner` | **Not found** | No story of 2,400 came to that chain of changes, though datagrams have about the least room. The largest write of those that passed had 1,087 bytes |
| `plan-realm-cuts-others-off` | 10, 156 | A flow is refused as `BetweenSubscribers`; a live flow is cut |
| `mix-rollback-cuts-nat64-without-rejudge` | 23 | A live flow is cut |
| `mix-outside-opens-flows-past-a-rejudge` | 40 | A forbidden flow has opened from outside. That is the cause; the race with the walk is not played |
| `nat-forward-is-shadowed-by-an-ended-flow` | 35, 54 | A flow from outside is refused; a flow does not leave from its forward |
| `mix-removed-forward-gives-its-port-to-new-connections` | 17 | A port is given out that is in use or rests |
| `mix-second-forward-drops-a-caller-of-the-first` | 544 | A flow from outside is refused. Seed 1 has the same cause, with a closed connection that was bypassed |
| `nat-removed-nat64-prefix-is-still-used` | 277 | A new flow comes by a prefix that has been removed. So says seed 119, which also has the first new bug below |
| `mix-tunnel-is-refused-by-its-own-rest` | 46 | A flow is refused as `TunnelTaken` |

## What it found after those were mended

- [A closed connection kept a removed NAT64 prefix](bugs/nat-closed-connection-keeps-a-removed-nat64-prefix.md).
- [A subscriber flipped between two addresses](bugs/nat-subscriber-flips-between-two-addresses.md).

## Where the judge or the rig was wrong

- A cluster founded with `nat.exclude` gave out addresses that were in no pool. The rig had made its tables from `Plan::new`, which numbers the excluded addresses too. A lab of 0.2.0 showed that real nodes do not.
- A flow with several connections goes up to a second after `keel flows kill`, and one with an earlier connection may outlast its present one. The stories now wait for the first, and end the second.
- Without the firewall a SYN that may open nothing still passes on a live flow, since windows are not enforced.
- A prefix's rate and its resting blocks go on counting against it through a change of `subscriber_length`. The manual is silent, and the judge now allows that.

## What it leaves out

Fragments, ICMP errors, TCP's data and late segments, narrow records, `nat.enabled = false`, `cluster.copies`, nodes with different versions of the policy, packets during a rejudge, a log that lags, and `explain` for a hairpin's second half.
CI's seeds never reach `closed_limit`; about one story in a hundred does. It checks that the rate, `block_limit` and `inbound_share` refuse nothing without cause, but not that they refuse enough.
