"""The labs, and the faults that each suffers."""

from dataclasses import dataclass
from typing import Any

from faults import named

from . import episodes  # noqa: F401 (it registers itself)
from .record import Policy

# One failure, which must be taken over in 300 ms and lasts long enough to be known.
SINGLE = ["kill", "long_pause", "isolate", "cut"]
# These may cost no packet.
PLANNED = [*named("planned"), "resize", "junk"]
OVERLAPPING = ["stall_then_crash", "crash_then_stall", "crash_while_copying", "owners_change_while_a_family_is_stopped"]
EPISODES = [*SINGLE, *named("planned"), "short_pause", "lost_routers", *OVERLAPPING, *named("full")]
# The flows to this port last for the whole run.
BALLAST_PORT = 999


@dataclass(frozen=True)
class Scenario:
    policy: Policy
    table: int = 200_000
    has_zones: bool = False
    settings: tuple[str, ...] = ()
    options: tuple[str, ...] = ()
    # Silent flows, which make a copy or a resize take time.
    ballast: int = 0

    def episodes(self) -> list[str]:
        return EPISODES + named("zones") * self.has_zones + named("three copies") * (self.policy.copies == 3)

    def for_lab(self, wire: str | None) -> dict[str, Any]:
        """Only the usual wire has realms."""
        policy = self.policy
        settings = [f"flows.max={self.table}", f"nat.port_block={policy.port_block}", f"subscribers.flow_limit={policy.flow_limit}"]
        settings += [f"timeouts.tcp_transitory_s={policy.transitory_s}", "firewall.rules=[]"]
        settings += [f'timeouts.udp_by_port=[{{destination_ports="{BALLAST_PORT}",idle_s=3000}}]']
        settings += [f"nat.block_limit={policy.block_limit}"] * bool(policy.block_limit) + ["wire.inside.realms=true"] * (not wire)
        return {
            "nodes": 6 if self.has_zones else 5,
            "shards": 12,
            "copies": policy.copies,
            "table": self.table,
            "timeout": policy.idle_s,
            "tcp_timeout": policy.idle_s,
            "rest": policy.rest_s,
            "mapping": "endpoint-independent" if policy.shares_ports else "per-flow",
            "filtering": "endpoint-independent" if policy.is_full_cone else "address-and-port-dependent",
            "options": ["--ipv6", *["--zones", "3"] * self.has_zones, *["--wire", wire] * bool(wire), *self.options],
            "settings": [*settings, *self.settings],
            "ballast": 0,
            "collector": False,
            "calendars": False,
            "guarded": False,
        }


SCENARIOS = {
    "roomy": Scenario(Policy()),
    "brief": Scenario(Policy(idle_s=3, transitory_s=3)),
    "brief-three": Scenario(Policy(idle_s=3, transitory_s=3, copies=3), has_zones=True),
    "roomy-three": Scenario(Policy(copies=3, shares_ports=True), has_zones=True),
    "limit": Scenario(Policy(block_limit=2, transitory_s=20)),
    "limit-shared": Scenario(Policy(block_limit=2, transitory_s=20, shares_ports=True, copies=3), settings=("node.workers=2",)),
    "limit-cone": Scenario(Policy(block_limit=2, flow_limit=24, shares_ports=True, is_full_cone=True), has_zones=True),
    "table": Scenario(Policy(is_roomy=False, block_limit=3, copies=3), table=4200),
    "table-cone": Scenario(
        Policy(is_roomy=False, block_limit=3, shares_ports=True, is_full_cone=True), table=6000, settings=("subscribers.max=900",)
    ),
    "pool": Scenario(
        Policy(is_roomy=False, port_block=4, copies=3), settings=("nat.first_port=65280",), options=("--pool", "198.18.0.0/28")
    ),
    "filling": Scenario(Policy(block_limit=2, port_block=16, transitory_s=20), table=1_000_000, ballast=400_000),
    "filling-shared": Scenario(
        Policy(block_limit=2, port_block=16, copies=3, shares_ports=True, is_full_cone=True), table=1_200_000, ballast=250_000
    ),
}
