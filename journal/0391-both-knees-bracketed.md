# 0391: Both builds' limits, found from both sides

`dbe260c5` (old) and `e7722adc` (new) took three turns each on 32 vCPUs of an EPYC (Zen 3), with their own labs and default rings. None of the 69 runs had a breach.
The guest waited for its host for 1.3, 0.5 and 9 s in the old turns, and 0.6, 79 and 0.6 s in the new. So the third old turn is doubtful, and the second new one is void.

    target/release/keel-lab bench workloads/harborline-failover.toml --nodes 4 --wire memif --pace P --seed S
    target/release/keel-lab bench workloads/W.toml --nodes 3 --wire memif --scale 0.333 --pace P --warmup U --seconds 3 --pin --no-io-threads X

| Name | W | X | U |
|---|---|---|---|
| nf | new-flows | `--steering direct --threads 16` | 5 |
| bbe | broadband | `--threads 8 --readers 6` | ceil(30/P + 3) |
| hd | harborline | `--steering direct --threads 12` | ceil(30/P + 3) |
| he | harborline | `--threads 12` | ceil(30/P + 3) |

The staircase steps by 10%, halves the step at a reversal (to 2.5% at least), and widens it by 1.3 otherwise. Its runs all have the default seed, 1.

## Failover (new only)

| Turn | Pace | Seed | Pass | Missed | p99 ms | Loss | Refused | Outage, ms: kill, restart, pause, resume | Two copies, s | Cores | cores_peak | Packets/s/core |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 1.000 | 998367 | **no** | loss, refused | 0.611 | 0.00375% | 0.0168% | 27, 0, 24, 0 | 1.9 | 4.12 | 1.50 | 1,215,409 |
| 2 (void turn) | 0.850 | 108764 | yes | | 0.823 | 0 | 0 | 30, 0, 26, 0 | 2.1 | 4.16 | 1.97 | 1,022,926 |
| 3 | 0.925 | 39217 | yes | | 0.735 | 0 | 0 | 31, 0, 28, 0 | 2.1 | 4.13 | 1.42 | 1,120,711 |

No false failover. Each run's `troubles` warned that about 326,000 subscribers have flows and `subscribers.max` is 333,332 (only its first 120 characters were printed). The cause of the refusals at pace 1 was not recorded.
No pace has three passes in a row, and harborline.toml was not run in full.

## What a core carries
From old turns 1 and 2, and new turns 1 and 3. A knee's upper bound is the best rate scaled to the next higher pace that failed.

| | Old best | Old lowest failed | New best | New lowest failed | Best over best | Range | Required |
|---|---|---|---|---|---|---|---|
| nf, M/s | 3.07: 0.425 | 3.17 | 3.50: 0.530 | 3.58 | 1.25 | 1.21 to 1.28 | 1.6 |
| bbe, Gbit/s | 3.58: 8.06 | 3.69 | 4.25: 10.29 | 4.39 | 1.28 | 1.24 to 1.32 | 1.7 |
| hd, M/s | 6.12: 2.113 | 6.41 | 6.70: 2.488 | 7.26 | 1.18 | 1.12 to 1.28 | 1.6 |
| he, M/s | 4.66: 1.593 | 4.88 | 4.64: 1.760 | 4.41 (also 4.60, 5.10) | 1.10 | 1.06 to 1.21 | 1.6 |

- **All four are missed.** [0313](0313-the-path-beside-the-last-release.md)'s 1.67, 1.50 and 1.53 came from old runs well below the old knees. So, probably, did the 1.63 of [0230](0230-the-packet-path-from-above.md).
- New `he` is not monotonic. Its highest pass below every failure is 4.18: 1.565, a ratio of 0.98.
- Old turn 3 changes no best. It failed at lower paces: nf 3.03, bbe 3.64, hd 5.79, he 4.23. Taking only old passes below those gives 1.29, 1.28, 1.29 and 1.31.
- About 1.09 of each ratio is fewer cores (3.3 against 3.6). The best paces' ratios are 1.14, 1.19, 1.09 and 1.00.
- New bbe failed at 4.39 and 4.45, where 59e1cacd passed at 4.6 (11.0) in 0313, on another machine. Whether that is a regression was not tested.

## Every staircase run, in order
Name, pace, M packets/s a core, Gbit/s a core, cores, % refused, % lost, median ms, and `ok` if it counts.
```
old, turn 1
nf 2.75 0.369M 0.19G c3.73 r0.18 l0.000 m0.22 ok
bbe 3.20 1.079M 7.06G c3.67 r0.00 l0.000 m0.32 ok
hd 4.60 1.557M 0.80G c3.65 r0.00 l0.000 m0.19 ok
he 3.50 1.196M 0.62G c3.67 r0.00 l0.000 m0.24 ok
nf 3.03 0.411M 0.21G c3.69 r0.00 l0.000 m0.17 ok
bbe 3.52 1.187M 7.73G c3.66 r0.00 l0.000 m0.37 ok
hd 5.06 1.718M 0.89G c3.68 r0.00 l0.004 m0.18 ok
he 3.85 1.327M 0.68G c3.64 r0.00 l0.000 m0.23 ok
nf 3.33 0.411M 0.21G c3.62 r24.99 l0.000 m0.30
bbe 3.87 1.205M 7.94G c3.67 r23.56 l0.157 m0.70
hd 5.57 1.890M 0.98G c3.63 r0.00 l0.055 m0.20 ok
he 4.24 1.422M 0.73G c3.64 r0.00 l0.000 m0.23 ok

new, turn 1
nf 4.00 0.520M 0.27G c3.30 r26.66 l0.000 m0.80
bbe 4.90 1.573M 10.38G c3.34 r21.01 l0.145 m1.09
hd 6.60 2.465M 1.27G c3.33 r0.00 l0.000 m0.10 ok
he 5.10 1.816M 0.94G c3.33 r12.23 l0.144 m0.69
nf 3.64 0.510M 0.26G c3.34 r7.35 l0.000 m0.54
bbe 4.45 1.560M 10.27G c3.34 r12.52 l0.299 m0.88
hd 7.26 2.692M 1.39G c3.34 r5.54 l0.107 m0.18
he 4.64 1.760M 0.91G c3.34 r0.47 l0.042 m0.16 ok
nf 3.31 0.497M 0.25G c3.33 r0.00 l0.000 m0.21 ok
bbe 4.05 1.512M 9.92G c3.36 r0.00 l0.000 m0.37 ok

old, turn 2
nf 3.17 0.405M 0.21G c3.61 r19.79 l0.000 m0.33
bbe 3.69 1.142M 7.58G c3.64 r31.51 l0.045 m1.02
hd 6.12 2.113M 1.09G c3.62 r0.00 l0.001 m0.20 ok
he 4.66 1.593M 0.82G c3.61 r0.00 l0.083 m0.27 ok
nf 2.98 0.410M 0.21G c3.63 r0.00 l0.000 m0.17 ok
bbe 3.46 1.202M 7.90G c3.65 r0.00 l0.000 m0.30 ok
hd 6.73 2.185M 1.13G c3.66 r8.95 l1.110 m0.31
he 5.12 1.814M 0.94G c3.64 r2.35 l0.125 m0.34
nf 3.07 0.425M 0.22G c3.61 r0.00 l0.000 m0.16 ok
bbe 3.58 1.230M 8.06G c3.65 r0.00 l0.000 m0.30 ok
hd 6.41 2.181M 1.13G c3.63 r2.65 l0.193 m0.21
he 4.88 1.642M 0.85G c3.60 r10.56 l0.902 m0.29

new, turn 2 (VOID: waited 79 s)
hd 6.91 2.482M 1.28G c3.38 r4.22 l0.168 m0.40
he 4.87 1.704M 0.88G c3.36 r18.12 l0.987 m0.66
nf 3.47 0.448M 0.23G c3.37 r17.74 l0.000 m0.67
bbe 4.25 1.389M 9.10G c3.40 r18.24 l0.086 m1.22
hd 6.49 2.449M 1.26G c3.33 r0.00 l0.000 m0.14 ok
he 4.75 1.778M 0.92G c3.31 r2.11 l0.222 m0.15
nf 3.39 0.511M 0.26G c3.35 r0.00 l0.000 m0.22 ok
bbe 4.15 1.567M 10.28G c3.34 r0.00 l0.000 m0.23 ok
hd 6.70 2.154M 1.11G c3.40 r20.34 l0.000 m0.82

old, turn 3 (doubtful: waited 9 s)
nf 3.20 0.390M 0.20G c3.68 r18.89 l0.000 m0.40
bbe 3.73 1.178M 7.72G c3.76 r15.50 l0.268 m0.89
hd 6.02 1.617M 0.83G c3.82 r49.56 l0.350 m0.57
he 4.58 1.572M 0.81G c3.61 r7.89 l0.423 m0.27
nf 3.12 0.422M 0.22G c3.62 r2.03 l0.000 m0.19
bbe 3.64 1.183M 7.75G c3.69 r11.28 l0.478 m0.60
hd 5.55 1.931M 1.00G c3.61 r0.00 l0.000 m0.19 ok
he 4.23 1.512M 0.78G c3.55 r0.00 l0.105 m0.24
nf 3.03 0.416M 0.21G c3.64 r5.94 l0.000 m0.26
bbe 3.52 1.203M 7.85G c3.63 r0.75 l0.034 m0.31 ok
hd 5.79 2.003M 1.03G c3.59 r2.74 l0.169 m0.20
he 3.84 1.342M 0.69G c3.56 r0.00 l0.025 m0.24 ok
nf 2.90 0.400M 0.20G c3.65 r0.00 l0.000 m0.17 ok

new, turn 3
he 4.60 1.661M 0.86G c3.34 r8.39 l0.238 m0.89
nf 3.47 0.519M 0.27G c3.34 r0.31 l0.000 m0.18 ok
bbe 4.25 1.573M 10.29G c3.36 r0.00 l0.000 m0.19 ok
hd 6.54 2.441M 1.26G c3.34 r0.00 l0.000 m0.10 ok
he 4.41 1.634M 0.84G c3.31 r2.65 l0.139 m0.14
nf 3.58 0.525M 0.27G c3.36 r7.17 l0.000 m0.34
bbe 4.39 1.582M 10.33G c3.34 r4.40 l0.053 m0.80
hd 6.70 2.488M 1.28G c3.30 r0.00 l0.000 m0.10 ok
he 4.18 1.565M 0.81G c3.30 r0.00 l0.000 m0.11 ok
nf 3.50 0.530M 0.27G c3.30 r0.00 l0.000 m0.23 ok
```
