"""A subscriber that reuses the ports of its closed connections takes records without limit, and its neighbours' flows are refused.

Promise: docs/features/limits.md: `flow_limit`, `closed_limit` and `nat.block_limit` bound what one subscriber takes. 0.3.0 does this right.
Trigger: no fault. A subscriber with one block of 64 ports opens and cleanly closes connections, one at a time, to many servers' ports for
some seconds, in a shard of 2,000 records. Then a neighbour in its shard opens 500 flows. The control stops after 60 connections.
Expected: the first has about 64 records, and all the neighbour's flows open.
Got: it has one for each connection of the last minute, up to the table's reserve, and the neighbour is refused with `drop_table_full`.
Cause: `keep_time_wait` (keel-functions/src/middlebox/reclaim.rs) adds a record for each reused port, which no quota counts.
"""

import json
import time

from labs.common import verdict
from labs.home import CALM, Lab, received

BUSY, SERVER = "100.64.0.7", "198.19.0.1"
CLASSES = f"subscribers.classes=[{{name='home', prefixes=['{BUSY}'], block_limit=1}}]"


def churn(lab, most):
    """How many connections were opened and closed."""
    listeners, done, end = [lab.listen("outside", (SERVER, 7000 + it)) for it in range(401)], 0, time.time() + 40
    for number in range(most):
        listener = listeners[number % len(listeners)]
        if client := lab.connect("inside", (BUSY, 10000 + number), listener.getsockname(), 0.1):
            listener.accept()[0].close()
            client.recv(1)
            client.close()
            done += 1
        if time.time() > end or number - done > 50:
            break
    return done


def case(control):
    with Lab(CALM, CLASSES, "flows.max=6000", "cluster.shards=3") as lab:

        def shard_of(address):
            return json.loads(lab.keel("subscriber", address, "--json").stdout)["shard"]

        neighbour = next(it for it in (f"100.64.1.{n}" for n in range(1, 99)) if shard_of(it) == shard_of(BUSY))
        done = churn(lab, 60 if control else 2500)
        client, opened = lab.socket("inside", (neighbour, 5000)), 0
        for port in range(500):
            with lab.socket("outside", (SERVER, 20000 + port)) as server:
                opened += any(client.sendto(b"x", server.getsockname()) and received(server, 0.015) for _ in range(2))
        refused = lab.count("drop_table_full")
        return not refused, f"after {done} connections, {opened} of the neighbour's 500 flows open; drop_table_full is {refused}"


verdict(case)
