# 0390: Every fault on 48 machines

## The questions
[0300](0300-where-the-time-goes.md) left these, and one machine cannot answer them: from 24 nodes its CPUs saturate in a failure, and it cannot lose power.

1. Why did the last build never settle: its machines, or its code?
2. At 60 million packets a second, what do a kill, a lost zone and a destroyed machine cost?
3. Does a rolling upgrade from `dbe260c5` keep every flow at that load?
4. After every machine has lost power, does `keel who` ever give a wrong answer?
