"""While `keel steer` loads many 1:1 addresses it follows no failover, so other subscribers' packets go to their former owner.

Promises: docs/start/steering.md: "no guarantee depends on" steering, and `keel steer` "follows the shard map". docs/features/one-to-one.md:
"A cluster may have 65,536 such addresses".

Trigger: with `direct` steering, `keel apply` adds 28,672 addresses of 1:1 NAT. Once it has finished, nodes 0 and 1 are parted from 2 and 3,
and the routers still reach all four. The control has 256 such addresses.

Expected: within seconds the router marks each shard for its new owner, as that of 0.3.0 does, and ordinary subscribers' packets pass.
Got: a third of them are lost. The marks stay as they were while `nft` loads the map `displaced`: two minutes for 65,536 addresses.

Cause: `Marks::displace` in keel-cgnat/src/steering/marks.rs adds 256 elements at a time to a map of intervals, and `nft` reads the whole of
such a map back for each command. `Steer::run` (agent.rs) takes no update from etcd meanwhile.
"""

import time

from labs.common import CALM, verdict
from labs.ops import FOLDER, Lab, subscribers

FIXED = """
[[nat.pools]]
name = "static"
addresses = ["198.20.0.0-198.20.{last}.255"]
[[nat.one_to_one]]
external = "198.20.0.0-198.20.{last}.255"
inside = "100.70.0.0-100.70.{last}.255"
"""
SPLIT = """table bridge fault {
chain c {
type filter hook forward priority -1;
iifname {cluster10, cluster11} oifname {cluster12, cluster13} drop
oifname {cluster10, cluster11} iifname {cluster12, cluster13} drop
}
}
"""
PATIENCE = 10


def case(control):
    with Lab(*CALM, nodes=4, options=["--steering", "direct"]) as lab:

        def follows():
            with open(f"{FOLDER}/irouter-steer.log") as log:
                return log.read().count("steered to new owners")

        applied = lab.apply(lambda text: text + FIXED.format(last=0 if control else 111), "--rejudge")
        assert applied.returncode == 0, applied.said
        assert len(lab.mappings(subscribers(100))) == 100, "the flows do not open"
        before, began = follows(), time.time()
        lab.run("switch", "nft -f -", SPLIT)
        time.sleep(5)
        passing = len(lab.mappings(subscribers(100)))
        while follows() == before and time.time() < began + PATIENCE:
            time.sleep(0.5)
        marks = f"{'had' if follows() > before else 'had not'} followed after {time.time() - began:.0f} s"
        return follows() > before and passing == 100, f"5 s into the partition, {passing} of 100 ordinary flows pass; the marks {marks}"


verdict(case)
