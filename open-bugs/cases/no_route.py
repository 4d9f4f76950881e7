"""A node's inside `routes` leave out the subscribers, so its shards deliver nothing to them. Control: they cover them.

Cause: `config::check::wire` asks only that some route is listed, and no warning or alert follows `drop_no_route`.
Remedy: warn in `check-config` and `keel status` if the inside routes do not cover `subscribers.prefixes`.
"""
from lab import *


def case(control):
    with Lab() as lab:
        flows, router = Flows(lab, 200), 'address = "203.0.113.1"\n'
        assert flows.working() == 200
        is_accepted = lab.restart_with(3, router, router + f'routes = ["{"100.64.0.0/10" if control else "10.0.0.0/8"}"]\n')
        working, warnings = flows.working(), lab.status()["warnings"]
        return not is_accepted or working == 200 or bool(warnings), f"{working} of 200 flows work, with {len(warnings)} warnings"


verdict(case)
