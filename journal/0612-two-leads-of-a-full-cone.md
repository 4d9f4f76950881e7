# 0612: Late admissions and a short rest, with a full cone

## Problem
One run of an independent test, with endpoint-independent filtering, a full pool and timeouts of 5 s, reported two remote endpoints that got in 6.4 and 6.7 s after their flows' last packets, and a port that was used again after 6.2 s where 7 were due.

## The admissions were right
The run was repeated twice for 90 s, with a checker that also prints what else reached the inside port. It reported three such admissions among 8,003 tries. In each, another caller had got in within the last 5 s: an earlier flow's late packet, sent to an external port that had gone to this mapping since.
That opens a flow, and a full cone is open while it has any. The checker had counted only the packets that were meant for the port.

## The rest was not seen again
There was none in 28,198 reuses. But the nodes' logs of the first repeat showed four silent inbound flows [ended for a refused caller](bugs/mix-one-refused-caller-ends-half-of-the-one-way-flows.md), with no flood. Such a flow ended three to four seconds after its packet, and its port was free two seconds later, which fits 6.2 s.
That is the likely cause, and is mended. It was not shown.
