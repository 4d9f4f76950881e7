# A forgotten member blocks the founding of a new etcd

**Gone with its code.** [No etcd is founded without an operator](../0195-no-new-etcd-without-an-operator.md) any more, and the test was deleted with it.

An independent test of [the stricter rule for founding](etcd-founded-twice-after-an-old-disk.md#the-first-rule-was-taken-out-again) found it, and that rule caused it.
A member's server died, and `keel forget` or fencing forgot its node. A blackout came before the member was removed, and only that server stayed off. No flow worked after 56 s: the guard said that the server "has no node".

**Cause.** The rule is for a server that never had a node, of which nobody has said that it is off. It left forgotten nodes out, and so took their servers for such.

**A fix that was undone** let a forgotten node count as off. But no agent was asked about it, and an independent test of failovers found what followed:

- If its member still ran and was only out of reach, the others founded beside it, even with no `[fencing]`. Two etcds were left for good, though the old one had no majority.
- If it still ran 0.2.0, nothing judged that, since forgotten nodes are left out. When it returned in mid-founding, neither etcd started.

To wait for an operator is better than either. A sound fix would ask the agent about that server, and judge its release by its last registration. That was not built.

**Test.** `open_bug_a_new_etcd_is_founded_with_a_forgotten_member_off`.
