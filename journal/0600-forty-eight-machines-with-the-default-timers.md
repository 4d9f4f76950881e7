# 0600: 48 machines with the default timers

## The questions
One machine cannot answer these: from 24 nodes its CPUs saturate, and its network never stalls.

1. Does an idle cluster of 48 settle with the default timers, now that probes are spread while the timeout is raised? What do the machines' own stalls allow?
2. Are the leaks of [0480](0480-forty-eight-machines-again.md) gone under load, with a judge that says how many expired flows it tried?
3. Does a rolling upgrade from 0.3.0 keep every flow?
