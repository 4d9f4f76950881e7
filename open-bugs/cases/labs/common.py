"""What all the labs share. Each other module here has a real lab and the traffic for one kind of case.

Run a case as root from the project's root. KEEL_BIN names another folder of programs than target/release. All traffic stays in the lab's
namespaces, and stops by itself.
"""

import ctypes
import datetime
import os
import re
import resource
import select
import signal
import socket
import sys
import traceback

BIN = os.path.abspath(os.environ.get("KEEL_BIN", "target/release"))
# For cases whose trigger is no fault: a lab on few CPUs then does not fail over by itself.
CALM = (
    "cluster.failure_timeout_ms=400",
    "cluster.max_failure_timeout_ms=400",
    "wire.bfd_interval_ms=50",
    "wire.bfd_multiplier=10",
    "wire.bfd_min_rx_ms=100",
    "etcd.heartbeat_ms=50",
)
libc = ctypes.CDLL(None)
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


class Refused(Exception):
    pass


def iso(seconds):
    return datetime.datetime.fromtimestamp(seconds, datetime.UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")


def is_ready(made, seconds):
    poll = select.poll()
    poll.register(made, select.POLLIN)
    return bool(poll.poll(seconds * 1000))


def without(text, *tables):
    """A file without these tables, and those within them."""
    parts = re.split(r"(?m)^(?=\[)", text)
    return "".join(part for part in parts if not any(re.match(rf"\[+{re.escape(table)}[.\]]", part) for table in tables))


def packed(address):
    return socket.inet_pton(socket.AF_INET6 if ":" in address else socket.AF_INET, address)


def verdict(case):
    """Runs `case(control)`, which returns (is_right, what was seen): first as a control that must be right, then for real.

    Exits 0 if the bug is gone, 1 if it is present, and 2 if nothing was shown."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        is_right, seen = case(control=True)
        print(f"control: {seen}", flush=True)
        assert is_right, "the control failed"
        is_right, seen = case(control=False)
    except (Exception, KeyboardInterrupt) as error:
        traceback.print_exc()
        print(f"COULD NOT RUN: {error!r}".replace("\n", " "), flush=True)
        sys.exit(2)
    print(f"{'mended' if is_right else 'PRESENT'}: {seen}", flush=True)
    sys.exit(0 if is_right else 1)
