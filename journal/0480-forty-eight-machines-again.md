# 0480: 48 machines, with the stalls taken out

## The questions
[0390](0390-every-fault-on-48-machines.md) could not tell a fault from its background, since the machines stalled for longer than the failure timeout. One machine cannot answer these: from 24 nodes its CPUs saturate in a failure.

1. Can the stalls be avoided? Steal came with waking up. So choose machines by how late they wake, and try keeping their CPUs from halting, as a server without deep C-states does.
2. At 60 million packets a second and 80 million flows, what do a kill, a lost zone, a destroyed machine and a rolling upgrade from `dbe260c5` cost?
