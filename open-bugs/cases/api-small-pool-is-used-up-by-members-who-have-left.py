"""A small pool whose members come and go soon takes hardly any new one, though nearly all its addresses are unused.

Promise: docs/features/classes.md, "Small pools": a pool with fewer addresses than there are shards can serve, of existing subscribers, "at
least as many subscribers as it has addresses".

Trigger: no fault. A class has a pool of four addresses, and one member. A portal adds eight more subscribers in turn, and removes each
before the next, so the class never has over two. None of them sends a packet. In the control it adds and removes only three.

Expected: each is taken.
Got: from the fourth on, 422: "add 1 new addresses to it". Three of the four addresses serve nobody, and have never had a port in use.

Cause: `Plan::allot_pools` in keel-functions/src/plan/allotment.rs deals a spare address to the shard of each new member, in `nat.added`.
Nothing takes it back when the member leaves, and not even an address that has been retired and released can go to another shard.
"""

import re

from labs.api import Lab
from labs.common import CALM, verdict

CLASS = """
[[nat.pools]]
name = "small"
addresses = ["198.18.1.0/30"]

[[subscribers.classes]]
name = "small"
prefixes = ["100.64.9.1"]
pool = "small"
"""


def case(control):
    with Lab(*CALM) as lab:
        applied = lab.apply(lambda text: re.sub(r"(?m)^(pools|classes) = \[\]\n", "", text) + CLASS)
        assert applied.returncode == 0, applied.said
        ask, statuses = lab.api(), []
        for host in range(2, 5 if control else 10):
            statuses.append(ask("POST", "/v1/members", {"class": "small", "subscriber": f"100.64.9.{host}"})[0])
            assert ask("DELETE", f"/v1/members?class=small&subscriber=100.64.9.{host}")[0] == 200
        return set(statuses) == {200}, f"as the second member of a pool of four addresses, subscribers in turn got {statuses}"


verdict(case)
