"""An address that was excluded when it joined the pool is announced with that pool, but a flood at it is never blackholed.

Promises: docs/features/floods.md: an address that reaches `pps` is announced as a /32. docs/features/bgp.md: each prefix is announced
"whatever is excluded from it".

Trigger: no fault. The founding file has `nat.exclude = ["198.18.0.63"]`, and that address is flooded. In the control it is excluded later.

Expected: every node announces it.
Got: none does, and `keel status` has no warning of the flood.

Cause: such an address has no shard, so `Plan::is_in_pool` is false for it. `check_may_avoid` in keel-functions/src/plan/floods.rs wants
that, and its drops are not counted as those of an address of the pool.
"""

from labs.api import Lab
from labs.common import CALM, verdict

FLOODED = "198.18.0.63"


def case(control):
    with Lab(*CALM, *([] if control else [f'nat.exclude=["{FLOODED}"]'])) as lab:
        lab.turn_on_blackholes()
        if control:
            lab.must("edit", "add-exclusion", "--address", FLOODED, "--yes")
        is_announced = lab.flood([FLOODED], lambda: FLOODED in lab.blackholes())
        warnings = [it for it in lab.status()["warnings"] if FLOODED in it]
        return is_announced, f"the flooded address is {'' if is_announced else 'not '}announced; warnings of it: {warnings}"


verdict(case)
