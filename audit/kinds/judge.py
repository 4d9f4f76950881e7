"""Judges a record. It believes only what the client sent and received, and asks only what is certain."""
import bisect
import collections
import ipaddress
import itertools
from collections.abc import Iterator
from datetime import datetime

from .calls import NAT64, Call, subscriber_of
from .lives import ENDS_WITHIN_S, Life, Span, is_delivered, lives_of, may_be_live, may_have_woken, merged, outages
from .packets import ESP, GRE, ICMP, SIX_IN_FOUR, SYN, TCP, TUNNELS, UDP, End
from .record import Record, Sent

CHECKS = {
    "running": "no node panics or exits, and the cluster settles once all is mended",
    "intact": "a packet arrives once, unharmed, and in the right realm or softwire",
    "mapping": "a flow that is live, or keeps sending, keeps its external address and port",
    "accepted": "such a flow's packets pass when all is well",
    "opens": "a new flow opens when all is well, unless another has its tunnel",
    "expiry": "a flow that was idle past its timeout does not let its far end in",
    "untouched": "nor does one of a kind that went on passing while nodes took themselves to be out of the routes",
    "strangers": "strangers get nothing in",
    "unique": "a port or a tunnel has one holder, and rests before the next",
    "commands": "`keel apply --rejudge` succeeds, and `keel verify` finds no difference",
    "freed": "no flow is left once all have been idle for long enough",
    "flow log": "each flow that emitted a packet reaches the collector",
    "opened once": "no flow is logged as opening while it is live, but for a sleeper that wakes",
    "no other": "no flow is logged that nobody tried to open",
    "blocks": "each block that was used reaches the collector, with its subscriber",
    "who": "`keel who` names the subscriber, with its realm",
}
FLOODED = "198.19.250.1"  # by client.c
PROTOCOLS = {"icmp": ICMP, "tcp": TCP, "udp": UDP, "gre": GRE, "esp": ESP, "6in4": SIX_IN_FOUR}


def seconds(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


def is_in(spans: list[Span], time: float, after: float = 0) -> bool:
    at = bisect.bisect(spans, (time, 1e99))
    return at > 0 and time <= spans[at - 1][1] + after


def flows_of(call: Call, seen_as: End) -> Iterator[tuple[End, End, End]]:
    """The inside, external and remote end of each. A hairpin has two."""
    dialled = call.dialled
    if dialled.address.startswith(NAT64):
        dialled = dialled._replace(address=str(ipaddress.ip_address(ipaddress.ip_address(dialled.address).packed[12:])))
    if call.caller.place != "outside":
        yield call.caller, seen_as, dialled
    if call.callee.place != "outside":
        yield call.callee, dialled, seen_as


class Judge:
    def __init__(self, record: Record) -> None:
        self.record, self.notes, self.scenario = record, record.notes, record.scenario
        self.checked: dict[str, int] = collections.Counter()
        self.excused: dict[str, int] = collections.Counter()
        self.breaches: dict[str, list[tuple[float, tuple]]] = collections.defaultdict(list)
        self.lives = [life for call in record.calls for life in lives_of(record, call)]
        self.troubled = [(it["start"] - 0.2, it["end"] + 0.5) for it in self.notes["episode"]]
        self.troubled.append((self.notes["quiet"][0]["start"] - 1, 1e98))
        for one, other in itertools.pairwise(sorted(self.notes["status"], key=lambda it: it["start"])):
            is_well = one["is_settled"] and other["is_settled"] and one["map"] == other["map"]
            if not is_well and not (is_in(self.troubled, one["start"]) and is_in(self.troubled, other["end"])):
                self.troubled.append((one["start"] - 0.2, other["end"] + 0.2))
        self.troubled = merged(self.troubled + [(start - 0.2, end + 0.5) for start, end in record.stalls])
        # Only a known fault keeps a flow open to the outside. Any fault may keep it for its subscriber.
        self.outages, faults = outages(self.lives), sorted((start, end + ENDS_WITHIN_S) for start, end in self.troubled)
        began = {it["start"]: it["name"] for it in self.notes["fault"] if it["name"].endswith("router") or "] > [" in it["name"]}
        self.unrouted = merged([(max(at for at, name in began.items() if name == it["name"] and at < it["end"]),
                                      it["end"] + ENDS_WITHIN_S) for it in self.notes["mend"] if it["name"] in began.values()])
        timeout = self.scenario["timeout"]
        self.rivals = collections.defaultdict(list)
        for call in record.calls:
            self.rivals[call.protocol, call.callee].append(call)
        self.by_ends = {(it.protocol, it.dialled, it.caller): it for it in record.calls}
        self.aimed = aimed = self.aimed_at_each()
        self.open = {call: may_be_live(call, sent, timeout, self.known_faults(call)) for call, sent in aimed.items()}
        self.unaided = {call: may_be_live(call, sent, timeout, []) for call, sent in aimed.items()}
        self.kept = {call: may_be_live(call, sent, timeout, faults) for call, sent in aimed.items()}
        self.judge_notes()
        self.judge_lives()
        self.judge_holders()
        self.judge_openings()
        self.judge_blocks()
        if self.scenario["log_flows"]:
            self.judge_flow_log()
        for call, packets in record.calls.items():
            for sent in packets:
                self.judge_packet(call, sent)

    def known_faults(self, call: Call) -> list[Span]:
        """With `direct` steering, the client may see nothing of a partition that the nodes must take for an outage."""
        return sorted(self.outages.get(call.kind, []) + [(it["start"], it["end"]) for it in self.record.blind_splits])

    def aimed_at_each(self) -> dict[Call, list[Sent]]:
        """A callee goes on sending to a port or a tunnel that another of its callers has been given since."""
        answers, externals = collections.defaultdict(list), collections.defaultdict(set)
        for call, packets in self.record.calls.items():
            for sent in packets:
                if sent.role in ("callee", "error"):
                    answers[call.protocol, call.callee, sent.to].append(sent)
                    for _, packet in sent.arrivals:
                        externals[self.by_ends.get(packet[1:4])].add(sent.to)
                elif sent.role == "caller":
                    externals[call].update(packet.source for _, packet in sent.arrivals)
        aimed = {call: [it for it in packets if it.role == "caller"] for call, packets in self.record.calls.items()}
        for call, packets in aimed.items():
            packets += (sent for external in externals[call] for sent in answers[call.protocol, call.callee, external])
            packets.sort(key=lambda it: it.time)
        return aimed

    def check(self, name: str, holds: object, time: float, *facts: object) -> None:
        self.checked[name] += 1
        if not holds:
            self.breaches[name].append((time, facts))

    def judge_notes(self) -> None:
        for name, log in self.record.logs.items():
            self.check("running", "panicked at" not in log, self.notes["run"][0]["start"], name, "panicked")
        for note in self.notes["episode"] + self.notes["exit"]:
            self.check("running", note.get("has_settled"), note["start"], note)
        for note in self.notes["rejudged"] + self.notes["verify"]:
            self.check("commands", note.get("is_done", True) and not note.get("differences"), note["start"], note)
        for note in self.notes["quiet"]:
            self.check("freed", note["flows"] == [], note["end"], note)
        for note in self.notes["who"]:
            holders = [it["subscriber"] for it in note["answer"].get("holders", [])]
            self.check("who", note["answer"].get("answer") == "held" and holders == [note["subscriber"]], note["at"], note)

    def judge_lives(self) -> None:
        for life in self.lives:
            for sent in life.packets:
                if sent.role == "caller" and sent.arrivals and sent.arrivals[0][0] < sent.time + 0.1:
                    self.check("mapping", sent.arrivals[0][1].source == life.seen_as, sent.time, life.call, life.seen_as, sent)
                if not is_in(self.troubled, sent.time):
                    self.check("accepted", is_delivered(life.call, sent), sent.time, life.call, life.seen_as, sent)

    def judge_packet(self, call: Call, sent: Sent) -> None:
        if sent.role == "stranger":
            self.check("strangers", not sent.arrivals, sent.time, call, sent)
            return
        spans = self.kept if call.caller.place == "outside" else self.open
        if sent.role != "caller" and not is_in(self.unaided[call], sent.time):
            if is_in(spans[call], sent.time):
                self.excused["expiry"] += 1
            elif not sent.arrivals:
                self.check("untouched" if is_in(self.unrouted, sent.time) else "expiry", True, sent.time)
        for time, packet in sent.arrivals:
            is_right = packet.destination == call.callee
            if sent.role != "caller" and (reached := self.by_ends.get(packet[1:4])):
                is_right = reached.callee == call.callee and (reached is call or self.may_have_had(reached, sent.to))
                if not is_in(spans[reached], sent.time) and not is_in(spans[reached], time):
                    self.check(self.blame(reached, sent.time), False, sent.time, reached, sent)
            self.check("intact", is_right and packet.is_intact and len(sent.arrivals) == 1, sent.time, call, sent)

    def blame(self, call: Call, time: float) -> str:
        """The check that an idle flow has broken."""
        excuses = merged(self.known_faults(call) + self.unrouted)
        return "untouched" if is_in(may_be_live(call, self.aimed[call], self.scenario["timeout"], excuses), time) else "expiry"

    def may_have_had(self, call: Call, external: End) -> bool:
        """A packet that never arrived may have opened a flow on any port."""
        return any(not it.arrivals or it.arrivals[0][1].source == external for it in self.record.calls[call] if it.role == "caller")

    def judge_holders(self) -> None:
        holders: dict[tuple, list[Life]] = collections.defaultdict(list)
        for life in sorted(self.lives, key=lambda it: it.born):
            call = life.call
            earlier = holders[call.protocol, life.seen_as[1:], call.protocol in TUNNELS and call.callee]
            for last in (it for it in earlier if it.call.caller != call.caller):
                self.check("unique", last.until + self.scenario["rest"] <= life.born, life.born, call, life.seen_as, last.call)
            earlier.append(life)

    def judge_openings(self) -> None:
        addresses = collections.defaultdict(set)
        for life in self.lives:
            addresses[life.call.caller[:2]].add(life.seen_as.address)
        for call, packets in self.record.calls.items():
            own = addresses[call.caller[:2]]
            rivals = [it for it in self.rivals[call.protocol, call.callee] if call.protocol in TUNNELS and it != call]
            rivals = [it for it in rivals if not own or not (theirs := addresses[it.caller[:2]]) or own & theirs]
            for sent in packets:
                is_opening = sent.role == "caller" and (sent.flags == SYN or call.protocol != TCP and call.habit == "idle")
                if is_opening and not is_in(self.troubled, sent.time):
                    is_taken = any(is_in(self.kept[it], sent.time + 0.1, self.scenario["rest"] + 1) for it in rivals)
                    self.check("opens", sent.arrivals or is_taken, sent.time, call, sent)

    def judge_blocks(self) -> None:
        changes = collections.defaultdict(set)
        for event in (it for it in self.record.events if it["event"] in ("assigned", "released")):
            for port in range(event["first_port"], event["last_port"] + 1):
                changes[event["subscriber"], event["address"], port].add((seconds(event["time"]), event["event"] == "assigned"))
        for life in (it for it in self.lives if it.call.protocol not in TUNNELS):
            for inside, external, _ in flows_of(life.call, life.seen_as):
                if ":" not in external.address:
                    known = sorted(it for it in changes[subscriber_of(inside), *external[1:]] if it[0] < max(life.born, life.until))
                    self.check("blocks", known and known[-1][1] and known[-1][0] <= life.born, life.born, life.call, external, known[-2:])

    def judge_flow_log(self) -> None:
        opened = collections.defaultdict(set)
        for event in (it for it in self.record.events if it["event"] == "opened"):
            ends = ((event[f"{end}address"], event.get(f"{end}port", 0)) for end in ("inside_", "", "remote_"))
            opened[event["subscriber"], PROTOCOLS[event["protocol"]], event["from"], *ends].add(seconds(event["time"]))

        def keys(call: Call, seen_as: End) -> Iterator[tuple]:
            for ends in flows_of(call, seen_as):
                yield subscriber_of(ends[0]), call.protocol, "inside" if ends[0] == call.caller else "outside", *(it[1:] for it in ends)
        for life in self.lives:
            last = max((it.time for it in life.packets if it.arrivals), default=0)
            for key in keys(life.call, life.seen_as):
                times = opened.get(key, ())
                began = max(start for start, _ in self.kept[life.call] if start <= life.born)
                by_callee = opened.get((*key[:2], "inside", *key[3:]), ()) if key[1:3] == (UDP, "outside") else ()
                is_logged = any(began - 0.1 <= it <= life.born for it in times) or any(it <= life.born for it in by_callee)
                self.check("flow log", is_logged, life.born, life.call, key, times)
                again = [it for it in (*times, *by_callee) if life.born < it < last]
                again = [it for it in again if not (is_in(self.troubled, it) and may_have_woken(life, it, self.scenario["timeout"]))]
                self.check("opened once", not again, min(again, default=0), life.call, key)
        # What the caller's address and port became is known only if a packet arrived.
        tried = {key[:4] + key[5:] * (key[2] == "inside") for call in self.record.calls for key in keys(call, call.caller)}
        for key, times in opened.items():
            if min(times) > self.notes["run"][0]["start"] and key[5][0] != FLOODED:  # `keel-lab up` opens some too.
                self.check("no other", key[:4] + key[5:] * (key[2] == "inside") in tried or self.is_answer(key), min(times), key)

    def is_answer(self, key: tuple) -> bool:
        """A callee inside opens a flow of its own if it answers after the caller's has expired."""
        return key[1:3] == (UDP, "inside") and bool(self.rivals.get((UDP, End("inside", *key[3]))))
