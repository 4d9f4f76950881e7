# A forgotten member blocks the founding of a new etcd

An independent test of [the stricter rule for founding](etcd-founded-twice-after-an-old-disk.md#the-first-rule-was-taken-out-again) found it, and that rule caused it.
A member's server died, and `keel forget` or fencing forgot its node. A blackout came before the member was removed, and only that server stayed off. No flow worked after 56 s: the guard said that the server "has no node".

**Cause.** The rule is for a server that never had a node, of which nobody has said that it is off. It left forgotten nodes out, and so took their servers for such.

**Fix.** A forgotten node counts. Its server is still one of those that do not answer, so a second one stops the founding.

**Test.** `a_member_whose_node_was_forgotten_need_not_answer`.

**Cost.** As before that rule, no agent is asked about that server again.
