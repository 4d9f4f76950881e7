# A full table of shared mappings overloads the survivors of a kill

**Open.**

**Found by** an independent test at large sizes, and again by `workloads/full-table.toml` with `nat.mapping = "endpoint-independent"`.

**How it shows.** With three shards of a million records, the kill itself cost under 150 ms. But 46 s later both survivors were overloaded for 3.9 s, with no change of the map, and the run lost 0.48% of its packets. With a port for each flow it lost none.
That was one run of each, with the `quick` programs and everything on four CPUs.

**Cause.** Not traced. The searches keep to their bound, but that counts records read, and not the time that ending a sleeper with its mapping takes.

**Test.** That workload, which misses `loss` and `outage_ms` with this setting.
