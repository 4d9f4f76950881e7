"""Faults that outlast the flows' timeout, most of which stop only some packets."""
import signal
import time
from collections.abc import Callable

from faults import anyone, crash, episode, hold, moment, others, partners, pause_process, split
from lab import ETCD_HOSTS, WORKER_PORTS, Lab

ROUTERS, FAMILIES = ("irouter", "orouter"), ("ip", "ip6", "inet")
# The kinds of flow that need each family at each router.
NEEDED_BY = {
    ("irouter", "ip"): ["nat44", "realm", "forward"],
    ("irouter", "ip6"): ["ipv6", "nat64", "ds-lite"],
    ("orouter", "ip"): ["nat44", "realm", "forward", "nat64", "ds-lite"],
    ("orouter", "ip6"): ["ipv6"],
}


def outlast(lab: Lab) -> None:
    hold(lab, lab.dice.uniform(1.2, 2.2) * lab.scenario["timeout"])


def stop_family(lab: Lab, router: str = "", family: str = "") -> Callable[[], None]:
    """On a router's link to the nodes."""
    router, family = router or lab.dice.choice(ROUTERS), family or lab.dice.choice(FAMILIES)
    table = f"table {family} audit{lab.dice.getrandbits(32)}"
    chains = "".join(f"chain {hook} {{ type filter hook {hook} priority -1; {way} overlay drop; }}\n"
                     for hook, way in (("prerouting", "iifname"), ("postrouting", "oifname")))
    kinds = [kind for (at, needed), kinds in NEEDED_BY.items() if at == router and family in (needed, "inet") for kind in kinds]

    def mend() -> None:
        lab.note("stopped", start, kinds=kinds)
        lab.run(router, f"nft delete {table}")
    undo = lab.inflict(f"stop {family} at {router}", lambda: lab.run(router, "nft -f -", f"{table} {{\n{chains}}}\n"), mend)
    start = time.time()
    return undo


def wait_until_replaced(lab: Lab, node: int) -> bool:
    def is_replaced(status: dict) -> bool:
        return not status["shards_unprotected"] and all(f"n{node}" not in (it["owner"], *it["backups"]) for it in status["map"])
    return bool(lab.wait_for(is_replaced, 10))


def change_owners(lab: Lab) -> None:
    node = anyone(lab, lab.dead)
    back = lab.dice.choice([lambda: crash(lab, node), lambda: lab.pause(node), lambda: lab.drain(node, 0)])()
    if lab.dice.random() < 0.6:
        hold(lab, lab.dice.uniform(0.1, 1.5))
        back()


@episode("kinds")
def family_stops(lab: Lab) -> None:
    stop_family(lab)
    outlast(lab)


@episode("kinds")
def owners_change_while_a_family_is_stopped(lab: Lab) -> None:
    stop_family(lab)
    hold(lab, lab.dice.uniform(0.01, 1.5) * lab.scenario["timeout"])
    change_owners(lab)
    outlast(lab)


@episode("kinds")
def owners_change_as_a_family_returns(lab: Lab) -> None:
    steps = [stop_family(lab), lambda: change_owners(lab)]
    outlast(lab)
    for step in lab.dice.sample(steps, 2):
        step()
        moment(lab)


@episode("kinds")
def families_stop_in_turn(lab: Lab) -> None:
    mend = stop_family(lab)
    outlast(lab)
    stop_family(lab)
    moment(lab)
    mend()
    outlast(lab)


@episode("kinds")
def server_is_away_for_long(lab: Lab) -> None:
    lab.dice.choice([lab.kill, lab.pause, lab.unplug, lambda node: lab.part([node], others(lab, node))])(anyone(lab))
    outlast(lab)


@episode("kinds")
def two_servers_are_away_for_long(lab: Lab) -> None:
    pause_process(lab, first := anyone(lab))
    if wait_until_replaced(lab, first):
        lab.end_process(anyone(lab, [first]), signal.SIGKILL)
    outlast(lab)


@episode("kinds")
def split_for_long(lab: Lab) -> None:
    split(lab, lab.dice.choice(["", "meta l4proto udp"]))
    outlast(lab)


@episode("kinds")
def split_one_way_for_long(lab: Lab) -> None:
    side = partners(lab)[:2]
    lab.part(*lab.dice.sample([side, others(lab, *side)], 2), False)
    outlast(lab)


@episode("kinds")
def owners_change_after_a_split(lab: Lab) -> None:
    split_for_long(lab)
    lab.mend()
    moment(lab)
    change_owners(lab)


@episode("kinds")
def server_is_away_without_etcd(lab: Lab) -> None:
    lab.stop_daemons("pause etcd", [f"n{host}-etcd" for host in ETCD_HOSTS])
    node = anyone(lab)
    lab.dice.choice([lambda: lab.end_process(node, signal.SIGKILL), lambda: pause_process(lab, node), lambda: lab.unplug(node),
                     lambda: lab.part([node], others(lab, node)), lambda: lab.freeze(node, "worker")])()
    outlast(lab)


@episode("kinds")
def all_stall_for_long(lab: Lab) -> None:
    daemons = [f"n{node}" for node in lab.nodes]
    lab.dice.choice([lambda: lab.part(lab.nodes, lab.nodes), lambda: lab.stop_daemons("pause keel all", daemons)])()
    outlast(lab)


@episode("kinds")
def node_restarts_without_etcd(lab: Lab) -> None:
    lab.stop_daemons("pause etcd", [f"n{host}-etcd" for host in ETCD_HOSTS])
    lab.end_process(anyone(lab), signal.SIGKILL)()
    outlast(lab)


@episode("kinds")
def some_nodes_lose_a_family(lab: Lab) -> None:
    router, family = lab.dice.choice(ROUTERS), lab.dice.choice(FAMILIES)
    first = 10 if router == "irouter" else 138
    nodes = lab.dice.sample(lab.nodes, lab.dice.randrange(1, len(lab.nodes)))
    senders = ", ".join(f"02:6b:cb:00:71:{first + node:02x}" for node in nodes)
    table = f"table {family} audit"
    text = f"{table} {{ chain c {{ type filter hook prerouting priority -1; ether saddr {{ {senders} }} drop; }}; }}"
    lab.inflict(f"stop {family} from {nodes} at {router}",
                lambda: lab.run(router, "nft -f -", text), lambda: lab.run(router, f"nft delete {table}"))
    outlast(lab)


@episode("kinds")
def workers_split_for_long(lab: Lab) -> None:
    """Heartbeats and etcd still cross."""
    split(lab, f"udp dport {WORKER_PORTS}")
    outlast(lab)


@episode("kinds")
def workers_cut_off_without_etcd(lab: Lab) -> None:
    lab.stop_daemons("pause etcd", [f"n{host}-etcd" for host in ETCD_HOSTS])
    lab.part([node := anyone(lab)], others(lab, node), True, f"udp dport {WORKER_PORTS}")
    outlast(lab)


@episode("kinds")
def routing_daemon_pauses(lab: Lab) -> None:
    router = lab.dice.choice(ROUTERS)
    lab.stop_daemons(f"pause {router}", [router])
    outlast(lab)


def stop_beacons(lab: Lab) -> None:
    own = ", ".join(f"203.0.113.{first + node} . 203.0.113.{first + node}" for node in lab.nodes for first in (10, 138))
    chain = f"type filter hook prerouting priority -400; udp dport 3785 ip saddr . ip daddr != {{ {own} }} drop;"
    lab.inflict("no beacons", lambda: [lab.run(it, "nft -f -", f"table ip beacons {{ chain c {{ {chain} }}; }}") for it in ROUTERS],
                lambda: [lab.run(it, "nft delete table ip beacons") for it in ROUTERS])


@episode("kinds")
def split_without_beacons(lab: Lab) -> None:
    stop_beacons(lab)
    lab.dice.choice([split_for_long, split_one_way_for_long, workers_split_for_long, owners_change_after_a_split])(lab)


@episode("kinds")
def policy_changes_while_flows_are_kept(lab: Lab) -> None:
    """A rule that forbids none of the flows comes or goes, and the tables change their size."""
    lab.dice.choice([family_stops, family_stops, two_servers_are_away_for_long])(lab)
    lab.is_port_closed ^= True
    lab.changes["flows.max"] = lab.dice.randrange(150_000, 400_000)
    lab.apply("--rejudge")
    lab.mend()
    if not lab.is_applied and lab.settle():
        lab.apply("--rejudge")
    lab.note("rejudged", time.time(), is_done=lab.is_applied)
