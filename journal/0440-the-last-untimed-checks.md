# 0440: The last untimed checks

These had not been run since the packet path was rebuilt. They shared 32 CPUs with builds and labs, at a load of 50 to 400, and at idle priority mostly got
under three cores. **All fall far short of what was wanted.**

| Check | Commit | Result |
|---|---|---|
| Fresh seeds, over all 12 modes, with some on 3 copies and on 12 nodes | `aeabb11f` | 4,479 held, from 2701110000000. **One failed**, by [lost notes](bugs/lost-notes-make-up-an-outage.md) |
| | With that fix | 5,545 held, from 2701111000000 |
| | `b2313660` | 426 held and 28 failed, from 2701112000000, and the run was stopped. All 28 failed the simulator's own check that it has aged the counters, which had not followed a narrower count. `e5268d0e` mends that |
| | `e8724a54` | 100 held, from 2701113000000. The CPUs were then needed for timed tests |
| `keel-sim`'s own tests | With the fix of the notes | One failed, by [an older bug](bugs/an-overflow-is-held-against-a-path-later.md). With both fixes, all 108 of the library passed, and 16 of the 18 in `seeds` before the run was stopped. The 1,820 fixed seeds and `storm` were left to `make test` |
| `make break-rules` | `aeabb11f`, and soon after | 219 of 291 were run. Seven had to be mended, as below, and then all 219 were caught |
| `make model`, in the quick profile | With both fixes | **Not finished.** Three of the 13 tests of whole searches passed, with no violation in 37 million states. The rest were stopped, or never began |
| `make fuzz` | `c2cb30d2` | Nothing was found in 300 s for each of the 15 targets. They shared few CPUs, at `opt-level=1`, and ran from 4,700 inputs (`heartbeats`) to 505,000 |

**Not run:** the 40 planted bugs that need a lab, 32 others that the simulator or its tests are to catch, `make storm` on fresh seeds, the eight searches that are cut short, and the four long searches of etcd's members.

A seed costs 0.55 s of CPU, so the 100,000 that were wanted are 15 hours of one core.

## Planted bugs in one build

Each bug had a release build of its own, so a whole run took many hours. It was never done, and `make lint` only checks that a bug's lines can be found.
Now each function that some bug changes has all its bodies, and a variable chooses one. That covers 263 of the 291. The others change a constant, a type or a signature, and are built one by one, incrementally.

- **What failed.** At first the functions kept their `#[inline(always)]`. Choices inside choices multiplied, and LLVM had spent nine minutes on one function of the NAT's tests when it was stopped. The script now drops that attribute from them.
- **A failing seed passed for a catch.** The script had a control for named tests, and none for the simulator. At `b2313660` it would have called every bug caught. It now replays the seed with no bug.
  The run at `aeabb11f` was before that. Its catches were all at seeds up to 82, which `make test` runs too.
- The bugs of the NAT, the node, the wire and the small libraries were run unoptimised, by `CARGO_PROFILE_QUICK_OPT_LEVEL=0`.

| Bug | What was wrong | Now |
|---|---|---|
| `rule-09-time`, `rule-12-abandon`, `nat-identification-forgotten` | They no longer compiled | They plant the same |
| `fast-path-overfull-batch` | The same. Planted in the path of plain packets, which most take, it was **missed** | It is planted in the path that its test takes |
| `fast-path-plain-overfull-batch` | So that is a bug of its own | It has a new test |
| `round-junk-starves-wire` | **Not caught** in six minutes of seeds. Every round now reads the wire, so junk cannot starve it. But it could still be taken for an overload, and no test of the worker asked | It is `round-junk-is-a-backlog`, and has a new test |
| `rule-15-clear` | **Not caught** in five minutes of seeds. It is [known to be rare](weak-checks.md) | It names a test of `keel-cluster` |

## A faster simulator

Its events lay in a B-tree, which was a tenth of its time, and the C library's allocator was a sixth. With a vector and mimalloc, 32 seeds took 21.6 s for 24.2 s, and 14.9 s for 19.6 s with `--nat64`.
That is one run each, on busy CPUs, and the fix of the notes had shifted the seeds in between. The two changes were not timed apart. No function now takes over 5%.

## After the last fixes
On `c7b95c09`, 8,300 more fresh seeds held, from 2701140100000 and over all 12 modes. `make test-install` passed on `f9b27ad4`.
