# cluster-first-scrape-causes-a-failover

## How it showed

`monitoring::a_kill_and_an_unplugged_node_are_plain_to_see` failed in two whole runs of `make test` in a row: n2 was suspected and replaced, with no stall of the machine. It passed three times alone. It is also one of the six of [0067](../0067-a-host-that-takes-cpus-away.md), where its cause was not reproduced.

## Cause

The control thread opened `/proc/thread-self/net/dev` at every beat, on the wires that use the kernel. When another thread's `accept` needs a larger table of descriptors, Linux waits for an RCU grace period, and every thread that wants a descriptor waits with it. That happens once at 64 descriptors, once at 128 and so on. The failure timeout's floor is 25 ms.

A build that noted every round of over 5 ms, with the thread's `getrusage`, showed one voluntary sleep of 9 to 28 ms, with no page fault and under 0.2 ms of CPU. n0 and n3, with three workers, had it as they started. n2, with two, had it at its first scrape, in three runs of four, and failed in the one in which it took 25 ms. n1, with one, never had it. That the sleep is the table's growth is inferred from this pattern; no kernel stack was taken.

## Wrong guess

That the first scrape ran code which had been paged out. This host drops idle pages after a minute, and reads 8 MB ahead. But the failure came again with the program in memory, and in two runs with its unmapped pages dropped on purpose, the control thread took no major fault.

## Fix

`InterfaceCounters` opens the file once, and reads it again from its start. A trace of the control thread and of a worker, through a scrape and a failover, shows no other call that makes a descriptor.

## Test

`system_calls::heartbeats_and_packets_need_no_new_descriptor` in the lab, which failed before. The monitoring test then passed 16 times of 16 on a busy host, and that sleep was gone.

## Cost

None. `make test` needs `strace`.
