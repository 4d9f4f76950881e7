"""Writes to one node's log hang, here on a lock. Its shards then refuse new subscribers. Control: the writes fail.

Cause: `block_log::disk::run` waits for `Files::append` without limit, so it notes no trouble and asks no other node.
`keel status` does not warn of a full backlog either.
Remedy: append on another thread, and take `PATIENCE` without an answer for a failure.
"""
from lab import *


def case(control):
    with Lab(4, [f'log.directory="{FOLDER}/blocks"', "log.backlog=480"]) as lab, contextlib.ExitStack() as locks:
        assert Flows(lab, 200).working() == 200
        time.sleep(2)
        if control:
            os.rename(f"{FOLDER}/blocks/n3", f"{FOLDER}/blocks/old"), open(f"{FOLDER}/blocks/n3", "w").close()
        for file in glob.glob(f"{FOLDER}/blocks/n3/*/*"):
            fcntl.flock(locks.enter_context(open(file)), fcntl.LOCK_EX)
        for turn in range(7):
            working = Flows(lab, 100, ("198.19.0.2", 7000 + turn), first=1000 + 100 * turn).working()
            time.sleep(1.5)
        warnings = lab.status()["warnings"]
        return working == 100 and bool(warnings), f"{working} of 100 new subscribers get a flow, with {len(warnings)} warnings"


verdict(case)
