"""A prompt Stop that has waited for a paused node leaves the last customer's busy flow open, and the next customer's Start does too.

Promises: docs/features/accounts.md: "A prompt Stop ends the flows that were opened up to two seconds after its time", "Any time that it
then waits in Keel makes no difference", and "the next customer gets none of the last one's traffic". 0.3.0 does this right.
Trigger: a server streams to Alice. The node that owns her shard and takes the BNG's messages is paused for 6 s, and her Stop comes
meanwhile. The BNG repeats it to that node every 3 s. Bob gets the address 4 s after the answer. The control pauses nothing.
Expected: the stream ends with the answer to the Stop, or at the latest with that to Bob's Start.
Got: both are answered, and Bob gets the stream for as long as its server sends.
Cause: `is_former` (keel-functions/src/middlebox/handover.rs) goes by silence for a flow that is older than its shard's owner, once the
message has waited. But `Session::after` (session/mod.rs) has taken the Stop for one that ends everything, and stores the account as
`NOBODY`. So the next Start ends only silent flows, where after a Stop that says it is late it ends the rest.
"""

import select
import threading
import time

from labs.acct import START, STOP, Bng, Flow, Lab
from labs.common import verdict

HOME = "100.64.0.7"


def stream(flow):
    try:
        while True:
            flow.server.sendto(b"for alice", flow.external)
            time.sleep(0.1)
    except OSError:
        pass


def arrivals(flow):
    """How many datagrams reach the address in a second."""
    while select.select([flow.client], [], [], 0)[0]:
        flow.client.recv(99)
    count, end = 0, time.time() + 1
    while select.select([flow.client], [], [], max(end - time.time(), 0))[0]:
        count += flow.client.recv(99) == b"for alice"
    return count


def case(control):
    with Lab("cluster.failure_timeout_ms=200") as lab:
        owner = lab.owner(HOME)
        bng = Bng(lab, nodes=[owner])
        began = time.time()
        bng.send(START, "alice", HOME, 0)["wait"]()
        flow = Flow(lab, HOME, 5000)
        threading.Thread(target=stream, args=[flow], daemon=True).start()
        time.sleep(3)
        assert arrivals(flow), "the stream does not arrive to begin with"
        if not control:
            lab.do("pause", owner).check_returncode()
            threading.Timer(6.5, lab.do, ["resume", owner]).start()
        stop = bng.send(STOP, "alice", HOME, time.time() - began)
        waited = stop["wait"]()
        time.sleep(3)
        after_stop = arrivals(flow)
        start = bng.send(START, "bob", HOME, 0)
        start["wait"]()
        assert "answered" in stop and "answered" in start, "a message has no answer"
        time.sleep(3)
        after_start = arrivals(flow)
        seen = f"the Stop is answered in {waited:.1f} s; of 10 datagrams {after_stop} arrive after it, and {after_start} after Bob's Start"
        return not after_start, seen


verdict(case)
