"""The next customer can open no TCP connection for `nat.port_rest_s`, if the last one's closed connections had filled its `block_limit`.

Promise: none in so many words. docs/features/accounts.md says only that the last one's ports are held down from the next customer, and not
that it gets no others. In 0.3.0 its connections open, though on the last one's ports.
Trigger: no fault. With `block_limit = 1`, Alice opens and cleanly closes 64 connections, and her session stops. Bob gets the address 3 s
later, and opens 10. In the control Alice makes 20.
Expected: all of Bob's open.
Got: none does, though the address has free blocks.
Cause: `put_away` (keel-functions/src/middlebox/handover.rs) sets Alice's ports aside, where `reclaim_port` cannot take them, but their
blocks still count against the `block_limit` of the address, and so of Bob.
"""

import time

from labs.acct import START, STOP
from labs.common import verdict
from labs.mix import Lab

HOME = "100.64.0.7"


def visit(lab, first_port, count):
    """How many of so many connections open. Each is closed."""
    listener, done = lab.listen("outside", ("198.19.0.1", first_port)), 0
    for port in range(first_port, first_port + count):
        if client := lab.connect("inside", (HOME, port), listener.getsockname(), 0.5):
            listener.accept()[0].close()
            client.recv(1)
            client.close()
            done += 1
    return done


def case(control):
    with Lab("nat.block_limit=1", radius=True) as lab:
        lab.report(START, "alice", HOME)
        visit(lab, 10000, 20 if control else 64)
        time.sleep(3)
        lab.report(STOP, "alice", HOME, 3)
        time.sleep(3)
        lab.report(START, "bob", HOME)
        opened = visit(lab, 20000, 10)
        return opened == 10, f"{opened} of Bob's 10 connections open"


verdict(case)
