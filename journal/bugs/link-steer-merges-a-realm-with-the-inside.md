# `keel steer` merged a realm with the inside network

**Found by** an independent test of the routers' links. 20 of 20 answers for a realm reached the inside's subscribers with the same addresses.

**Cause.** The agent marks by source address, and its rules had priority 32700, "behind the operator's own". But a rule that is added with no priority gets 32765, and the next 32764.

**Fix.** Its rules have 32765. The kernel puts a rule behind those of the same priority, and one that is added later with none ahead of all.
Not chosen: an option that lists the subscribers' interfaces, which would leave the default wrong; and 32766, which means deleting and adding the kernel's own rule for the main table.

**Test.** `direct_steering::a_rule_of_the_operators_comes_first_…`. **Cost.** None.
