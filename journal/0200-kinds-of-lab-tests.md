# 0200: Three kinds of lab tests

## Problem
`make test` had failed in five of its last eight runs, mostly in one lab test, and seldom the same one. About 370 of them run on real clocks. Three passes in eight needs only 0.27% of failures for each, so mending them one by one, as in [0067](0067-a-host-that-takes-cpus-away.md), [0098](0098-a-host-that-is-short-of-cpus.md) and [0099](0099-races-in-the-labs-tests.md), does not end.
A failure's logs went with its lab, so most causes were inferred. And the suite used 16 of 32 CPUs for about 20 minutes.

No fault test could get a looser limit, a lighter load or a second try.

## How the runner learns what a test needs
| Option | |
|---|---|
| A list of modules, as `CALM_TESTS` was | It named four, two of which had tests that kill nodes. Half of their draws still got the strict timers |
| A word in each test's name, or an attribute | Nothing ties it to what the test does |
| Each test waits at its lab's start until the runner hands it CPUs | Exact for tests with several labs, but 370 waiting processes and a protocol |
| **Ask each test first** | Chosen. With `KEEL_TELL_KIND` a test prints the kind of its first lab and exits. One that starts no lab has then had its only run |

What a test declares is enforced. A calm lab refuses every change of a link and every signal to a daemon, a `StallWatch` can be had only by a timed test, and a later lab cannot ask for more than the first.
The reverse is not: a test with no fault can still take a strict lab, and a calm one can still write its own nftables rule.

## Calm
A node gives up a peer after 3 s, both ends of BFD wait for 3 s, and etcd elects after 2 s. Each such lab takes about 3 s longer to start, for etcd's first election, and needs two CPUs where it had four. Keel rightly warns of these timers, so a calm lab's wait for no warning passes over those.

A search of each test and the functions that it calls found 39 with no fault, of about 355 that start a lab. We had expected 70. Most tests of a feature go through a kill, as they should, and those that drop TCP or break a disk stay strict too.

**The calm lab's own test found a bug.** It stops a server for a second, and the node then [took its worker for hung](bugs/long-timeout-takes-a-stall-for-a-hang.md). So long timeouts alone would have helped little.
One worker that is kept from its CPU for 250 ms, while its node's other threads run, is still given up, whatever the timeouts.

## Timed
15 tests watch the machine's stalls, and one runs at a time. The nodes and their etcd have four CPUs, as the whole lab had. Routers, cards, clients and floods have four others. `overload` still puts its flood on the workers' CPU, since that is how it overloads them.

That gives `floods::on_memif` back the flood that it [lost](bugs/lab-floods-starve-the-labs-own-hardware.md#cost) when the lab's cards got a real-time priority. Each row is three runs of 24 floods, in thousands of frames sent a second, with the `quick` programs, on CPUs that at most builds of idle priority shared. The last two rows were run alternately.

| | Weakest flood | Mean | Peak |
|---|---|---|---|
| Four CPUs for all, cards and routers at ordinary priority, as at first | 28 to 33 | 214 to 226 | 397 to 487 |
| The same with real-time priority | 24 to 25 | 184 to 227 | 334 to 409 |
| **Eight CPUs, the nodes apart** | 44 to 65 | 251 to 351 | 444 to 601 |

The 15 take under four minutes in all.

Should a timed test have the whole machine? Other labs can reach it through the kernel's lock on routes and links, which BIRD needs for a takeover. Beside two labs of short tests, a request that takes that lock waited for over 20 ms during 0.6% of the time, and for 58 ms at worst.
The promise leaves about 170 ms to spare, and running alone would add about four minutes. So they run beside the others, and start first, while few CPUs are in use.

## More CPUs, if the host has them
0099 found that 32 virtual CPUs may get the time of 15 to 20, and so ran four tests at most. The runner now counts CPUs. Up to 16 its rule is as it was. It goes beyond that, by four in ten seconds, only while no test loses over 5% to the hypervisor, and returns to 16 when one does.
Within a kind the longest tests start first, by the last run's times. A fresh clone has none, and relies on the calm tests, which are short, to fill the end. A committed list of times would rot.

## Races
| Test | It tried | Now |
|---|---|---|
| `kept_copies` (3) | Up to six scenes, until its steps were quicker than a new copy | The copy is throttled |
| `an_io_thread_has_its_cpu…` | Up to ten kills, until the thread woke before a small copy had ended | One kill, 40,000 flows, and the same throttle until the thread has sent |
| `a_retired_address_is_released…` | For a minute, in case a backup was slow | Once, in a calm lab |

A true pause of a copy is not to be had from outside. Its records ride in the log's sealed batches, so whatever drops them stops the flows that the scene has to open. But a copy [yields to a queue](0043-a-long-and-lossy-path.md), so a thin link slows it and little else.

| Link from the partner | The first new copy is complete after | |
|---|---|---|
| As it was, with rounds of 5 ms to slow the copy | 0.7 to 1.3 s | The test's steps take about 0.5 s |
| 12 Mbit/s | | Failed. The load alone is 8 Mbit/s, the queue grew to 130 ms, and the others rightly gave the partner up |
| 48 Mbit/s | 4 s | A queue of 20 to 30 ms from the start, where 50 counts against a path |
| **40 Mbit/s, with the rounds that ship** | 6 s | A queue of 7 ms while the test needs it |

Left alone on that last link, the queue crept up to 50 ms in five seconds, and the path was reported as slow. That was not traced.
With the throttle, each of the three passed six times in six: twice on three CPUs, and once while a CPU was taken for 12 to 100 ms about every second. It is still a race, but of half a second against six.

Loops that remain raise a flood until it is heavy enough, or repeat a request that etcd may refuse during an election. `scripts/test-tutorial` repeats an operator's command likewise.

## Stricter again
- The two newer tests of `takeover_time` check every promise after the kill, as the first did.
- The test of zones' disks cannot demand a refusal again: that locked out new subscribers, which [was a bug](bugs/known-one-bad-disk-locks-out-new-subscribers.md). It is now exact for the rule in force. Whichever one disk of the other zone works must get every event. With none, each event is on two servers, the warning is there at once and stays until the copy is made, and the return to two zones has the manual's 30 s as its limit, where the test had none.

## Open bugs
`open-bugs/run` left `make test`. No outcome of a case could fail it, and it took minutes. `make lint` keeps the one check that could: that each case compiles and is among the known issues.
`etcd-pile-of-stray-keys` no longer showed its bug on a faster machine, which read 400,000 keys within the second. It now adds keys until `etcdctl` cannot read them in time either, and shows it again.

## What a failure leaves
Each lab copies its logs and configurations to `KEEL_LAB_LOGS` as it is removed, so that also covers a lab that never came up, and those of the bench and the demo. The runner deletes the folder of a test that passed.
`make test` goes on after a stage has failed, and repeats that stage's last lines at the end, since often only the end of its output is kept.

## The first whole run

It took 590 s on 32 CPUs, beside compilers and two other labs, and 374 of 379 passed. Three failures were a change of `keel policy show`.

- `overload::it_sheds_packets_and_causes_no_failover` could not overload its nodes. That run had a lowered priority, which its flood inherited and its nodes did not. It passed twice at the usual one. A timed test now has a session of its own, so that its neighbours cannot do the same.
- `kept_copies` waited 7.8 s, where it takes 20 ms, for a kept copy to have 300,000 flows, and a new copy was complete meanwhile. The scene opens just that many, and 600 of them were queries, which end after 10 s. That cause is by reading. They now go to other ports.
