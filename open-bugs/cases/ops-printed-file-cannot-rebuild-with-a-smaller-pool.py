"""A file that `keel policy show` printed can no longer found a cluster with a smaller pool, and the refusal names the wrong remedy.

Promises: docs/operate/policy.md, "Rebuilding a cluster": "First refresh each node's file, and make the change there". Of `nat.placement` it
says: "Do not edit that table, but remove it if you change `cluster.shards`". An error says what to do.

Trigger: no fault. In the file that a cluster with an unchanged pool prints, `nat.pool` is halved. The control uses 0.3.0.

Expected: `keel check-config` accepts it, as 0.3.0 does, or says to remove `nat.placement`.
Got: "`nat.pool` would leave shard 9 with no address; keep 198.18.0.128". With a /20 and 512 shards it says that "`nat.pool` has 256".

Cause: `Plan::placement` in keel-functions/src/plan/steps.rs now always prints `founding_pool`, and without `shards`, so that the refusal in
`placed_as`, which names the table, does not apply.
"""

import re
import subprocess

from labs.common import BIN, CALM, verdict
from labs.ops import OLD, Lab


def case(control):
    programs = OLD if control else BIN
    with Lab(*CALM, programs=programs) as lab:
        shown = lab.must("policy", "show", programs=programs)
        path = lab.write("next.toml", re.sub(r"(?m)^pool = .*", 'pool = ["198.18.0.0/25"]', shown))
        words = [f"{programs}/keel", "--config", path, "check-config", "--other-machine"]
        checked = subprocess.run(words, capture_output=True, text=True)
        is_right = checked.returncode == 0 or "nat.placement" in checked.stderr
        return is_right, f"`keel check-config` exits with {checked.returncode}: {checked.stderr.strip()}"


verdict(case)
