# A flood at one address

## The problem

A trial by an operator flooded one external address with 72,000 packets a second. Nothing broke, but nothing named the address, and `keel capture` refused it. A flood at an open port took all 2,047 places of its subscriber, and callers were still refused after it had ended.

## Counting

| Option | Verdict |
|---|---|
| A counter for each address of the pool | Exact, but it has no place for IPv6 or a firewall alone, whose addresses are too many |
| A count-min sketch | It errs upwards, and so could blackhole an innocent address |
| Misra-Gries in sets of four | Chosen. It errs only downwards, and takes 80 kB a worker. In the unit test, an address with a twentieth of a million drops, among 950,000 others, is counted within 2% |

One drop in 13 is looked at, so a drop pays a decrement and a branch. Packets that pass pay nothing.

A wrong guess: that the function sees every drop. An overloaded worker refuses new flows before the function does, so the count would have collapsed in just the floods that matter. `NetworkFunction::note_refused` tells it of those.

## Giving the address up

**By the policy**, with a node adding the address to `nat.exclude`, was the obvious way, and was not built. Each flood would add two versions to the history. `keel policy rollback` would undo the flood's version and not the operator's,
a file from `keel policy show` would be refused as stale, nothing could happen during a trial or without etcd, and the next `keel apply` would drop the exclusion, or release the address.

**In every node's memory** was built. The owner decides and tells the others, and each gives its workers a variant of the same version of the plan, in which the address has no pool. The allocator's rules for an excluded address then apply, so the packet path has no new test.
A blackout forgets the blackholes, but it forgets the flows too, and each node rewrites its routes as it starts.

| Question | Choice | Why |
|---|---|---|
| The flows on the address | They are ended | They get no answer, and a mapping that is in use would keep its subscriber's new flows there for good |
| Who announces | Every node | No failover withdraws the route |
| A dead node whose BIRD lives | No address returns while any node is out of contact | A static route cannot expire, and subscribers on an address that is still blackholed would be cut off |
| A flood at all addresses | At most half of a shard's, in each pool | Or the defence would fill the rest |

It is off by default because it ends flows on an outsider's word.

## Callers after a flood

| Option | Verdict |
|---|---|
| A short timeout for flows that open near the quota | A server answers forged SYNs, which prolongs them, so it needs a bit in the record and a test on the fast path |
| Evict the oldest when a caller is refused | During the flood that evicts real callers, and the flood takes their places. It needs an index by age too |
| End half of the doubtful flows once the flood is over | Chosen. It runs beside the packets, like `keel flows kill`. A real caller who is hit finds room to return |

What is left: a failover in the five quiet seconds loses the knowledge that there was a flood.

At first a TCP connection counted as answered once the server had sent its SYN-ACK. With the server's repeats it then outranked a real exchange over UDP, which was ended whenever under half of the flood was UDP. The lab's `callers_return_to_an_open_port_soon_after_a_flood_and_a_kill`, whose flood is half of each, caught that now and then.
