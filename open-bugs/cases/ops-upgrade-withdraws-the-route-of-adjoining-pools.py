"""A rolling upgrade from 0.3.0 withdraws the route that 0.3.0 announced for adjoining pools, so every open flow loses its answers.

Promises: docs/operate/upgrading.md: a rolling upgrade loses no flow. docs/features/bgp.md: "A route stays when you list its addresses in
another way, as in splitting a pool", and "Filter what you import as for any neighbour".

Trigger: no fault. `nat.pool` is 198.18.0.0/25 and a named pool is 198.18.0.128/25. 0.3.0 announces 198.18.0.0/24, which is all that the
router imports. The nodes are upgraded one by one. In the control, `nat.pool` is the whole /24.

Expected: the /24 stays announced, and open flows get their answers.
Got: each upgraded node announces only the two /25s. With the last one the router has no route, and `keel status` says nothing of it.

Cause: `Plan::outside_routes` in keel-functions/src/plan/routes.rs. A policy that 0.3.0 stored has no `former_routes`, and the fewest
prefixes over all pools, which that release announced, are neither announced nor kept by `keep_routes_of`.
"""

import re
import time

from labs.common import BIN, CALM, is_ready, verdict
from labs.ops import FOLDER, OLD, SERVER, Lab, subscribers


def answered(lab, flows):
    count = 0
    with lab.socket("outside", SERVER) as far:
        for inside, external in flows.items():
            with lab.socket("inside", inside) as near:
                count += any(far.sendto(b"x", external) and is_ready(near, 0.1) for _ in range(2))
    return count


def routes(lab):
    return re.findall(r"(?m)^198\.18\.\S+", lab.run("orouter", "ip -4 route"))


def case(control):
    pools = [] if control else ['nat.pool=["198.18.0.0/25"]', 'nat.pools=[{name="business",addresses=["198.18.0.128/25"]}]']
    with Lab(*CALM, *pools, options=["--bgp", "bird"], programs=OLD) as lab:
        with open(f"{FOLDER}/orouter.conf") as file:
            lab.write("orouter.conf", file.read().replace("import all;", "import where net ~ [ 198.18.0.0/24 ];"))
        lab.run("orouter", f"birdc -s {FOLDER}/orouter.socket configure")
        flows, before = lab.mappings(subscribers(20)), routes(lab)
        assert answered(lab, flows) == 20, "the flows get no answers to begin with"
        for node in range(3):
            for step in (["install", node, f"{BIN}/keel"], ["stop", node], ["start", node]):
                lab.do(*step).check_returncode()
            time.sleep(6)
        lab.settle()
        count, warnings = answered(lab, flows), [it for it in lab.status()["warnings"] if "BGP" in it]
        return count == 20, f"the routes were {before} and are {routes(lab)}; {count} of 20 flows get answers; warnings of BGP: {warnings}"


verdict(case)
