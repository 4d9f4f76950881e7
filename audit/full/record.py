"""What the clients sent and got, and what was done to the cluster meanwhile. The judge reads nothing else."""

from dataclasses import dataclass, field
from typing import NamedTuple

from kinds.packets import ICMP, TCP, End

INSIDE, OUTSIDE = 0, 1
Home = tuple[str, int]
Span = tuple[float, float]


class Heard(NamedTuple):
    at: float
    source: End
    destination: End
    is_intact: bool


@dataclass(frozen=True)
class Policy:
    """The settings that the promises depend on."""

    idle_s: int = 6
    transitory_s: int = 6
    rest_s: int = 2
    port_block: int = 8
    block_limit: int | None = None
    flow_limit: int = 4096
    shares_ports: bool = False
    is_full_cone: bool = False
    copies: int = 2
    # Whether the table and the pool have room for all, so that only a subscriber's own limits can refuse it.
    is_roomy: bool = True


@dataclass(slots=True)
class Packet:
    side: int
    flags: int
    sent: float
    # The external end that the sender knew.
    external: End | None
    heard: Heard | None
    is_refused: bool
    is_doubled: bool


@dataclass(slots=True)
class Call:
    """One flow. Its role is witness, stream, visit, reconnect, caller, stranger or forger."""

    role: str
    kind: str
    subscriber: int
    protocol: int
    inside: End
    remote: End
    called: End
    packets: list[Packet]
    closing_at: float | None = None
    # When the last FIN's acknowledgement came out.
    closed_at: float | None = None
    # The flow whose port a caller or a stranger tried.
    target: "Call | None" = None

    @property
    def home(self) -> Home:
        """IPv6, NAT64 and DS-Lite of one prefix are one subscriber."""
        return ("ipv6" if self.kind in ("nat64", "ds-lite") else self.kind, self.subscriber)

    @property
    def is_translated(self) -> bool:
        return self.kind != "ipv6"

    def is_prolonged_by(self, side: int) -> bool:
        return side == INSIDE or self.protocol != ICMP

    def __str__(self) -> str:
        return f"{self.role} {self.kind}/{self.subscriber} {'tcp' if self.protocol == TCP else self.protocol} port {self.inside.port}"


@dataclass
class Episode:
    name: str
    began: float
    mended: float
    settled: float
    # Whether it is one failure of those that must be taken over in 300 ms, or a planned move.
    is_single: bool = False
    is_planned: bool = False


@dataclass
class Record:
    policy: Policy
    began: float
    calls: list[Call] = field(default_factory=list)
    episodes: list[Episode] = field(default_factory=list)
    resets: list[Heard] = field(default_factory=list)
    # When the client itself did not run.
    stalls: list[Span] = field(default_factory=list)
    # What the commands and the nodes' logs said that they should not have.
    complaints: list[str] = field(default_factory=list)
