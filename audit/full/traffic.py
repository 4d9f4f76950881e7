"""Sends and receives tagged packets for all hosts, in one thread. A *story* is a generator that yields how long to wait."""

import contextlib
import heapq
import itertools
import os
import select
import socket
import threading
import time
from collections.abc import Generator
from queue import Empty, SimpleQueue
from typing import TypeVar

from kinds.client import STALL_S, Taps
from kinds.packets import End, Packet, build, read, read_refusal, read_reset

from .record import Heard, Span

Result = TypeVar("Result")
Story = Generator[float, None, Result]
LONGEST_RUN_S = 900
# So many stories go on, and so many packets are read, before the others get a turn.
STORIES_AT_ONCE, PACKETS_AT_ONCE = 100, 500


class Traffic:
    def __init__(self, lab: str, has_realms: bool) -> None:
        # By tag.
        self.sent: list[float] = []
        self.heard: dict[int, Heard] = {}
        self.doubled: set[int] = set()
        self.refused: set[int] = set()
        self.resets: list[Heard] = []
        self.stalls: list[Span] = []
        self.new: SimpleQueue[Story[object]] = SimpleQueue()
        self.is_over = self.has_ended_well = False
        self.thread = threading.Thread(target=self.run, args=(lab, has_realms), daemon=True)
        self.thread.start()

    def start(self, story: Story[object]) -> None:
        self.new.put(story)

    def close(self) -> None:
        self.is_over = True
        self.thread.join()
        assert self.has_ended_well, "the client has failed"

    def run(self, lab: str, has_realms: bool) -> None:
        os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), -10)  # Real hosts have CPUs of their own.
        self.taps = Taps(lab, has_realms)
        due: list[tuple[float, int, Story[object]]] = []
        order, last, end = itertools.count(), time.time(), time.time() + LONGEST_RUN_S
        while not self.is_over and last < end:
            self.receive(0 if due and due[0][0] <= time.time() else 0.001)
            if (now := time.time()) > last + STALL_S:
                self.stalls.append((last, now))
            last = now
            with contextlib.suppress(Empty):
                while True:
                    heapq.heappush(due, (now, next(order), self.new.get_nowait()))
            for _ in range(STORIES_AT_ONCE):
                if not due or due[0][0] > now:
                    break
                story = heapq.heappop(due)[2]
                if (wait := next(story, None)) is not None:
                    heapq.heappush(due, (time.time() + wait, next(order), story))
        self.taps.assert_none_missed()
        self.has_ended_well = self.is_over

    def receive(self, patience: float) -> None:
        ready = select.select(list(self.taps.ends.values()), [], [], patience)[0]
        for place, end in self.taps.ends.items():
            with contextlib.suppress(BlockingIOError):
                for _ in range(PACKETS_AT_ONCE * (end in ready)):
                    self.note(place, end.recv(2048, socket.MSG_DONTWAIT))

    def note(self, place: str, data: bytes) -> None:
        if packet := read(place, data):
            if packet.tag in self.heard:
                self.doubled.add(packet.tag)
            self.heard[packet.tag] = Heard(time.time(), packet.source, packet.destination, packet.is_intact)
        elif (tag := read_refusal(place, data)) is not None:
            self.refused.add(tag)
        elif ends := read_reset(place, data):
            self.resets.append(Heard(time.time(), *ends, True))

    def send(self, protocol: int, source: End, destination: End, flags: int, numbers: tuple[int, int], size: int) -> int:
        """Returns the packet's tag."""
        tag = len(self.sent)
        data = build(Packet(tag, protocol, source, destination), source.place == "outside", flags, size, numbers)
        self.sent.append(time.time())
        self.taps.send(source, data)
        return tag
