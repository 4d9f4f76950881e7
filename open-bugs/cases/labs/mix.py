"""The lab of fixed.py with PCP, RADIUS and TCP by hand, for cases in which the NAT's features meet."""

import os
import shutil
import socket
import tempfile
import time

from labs import fixed
from labs.acct import ADMIN, SECRET, node_address, request


class Lab(fixed.Lab):
    """No trigger here is a fault, so the timeout is long enough for few CPUs to cause none."""

    def __init__(self, *settings, radius=False, **more):
        self.scratch = tempfile.mkdtemp(prefix="mix-")
        if radius:
            with open(secret := f"{self.scratch}/secret", "wb") as file:
                file.write(SECRET + b"\n")
            settings += (
                "log.directory=blocks",
                "subscribers.max_sessions=20000",
                f"radius.clients=[{{address='192.0.2.0/30', secret_file='{secret}'}}]",
            )
        super().__init__("cluster.failure_timeout_ms=300", *settings, **more)
        self.name = f"mix{os.getpid()}"
        self.folder = f"/run/keel-lab/{self.name}"
        for node in range(self.nodes if radius else 0):
            self.options += ["--set-on", f"{node}:radius.listen={node_address(node)}:1813"]

    def __exit__(self, *_):
        super().__exit__()
        shutil.rmtree(self.scratch, ignore_errors=True)

    def report(self, status, account, address, age=0, delay=0):
        """Sends an accounting message with all three times, about what happened `delay` seconds ago, and waits for its answer."""
        with self.socket("admin", (ADMIN, 0)) as made:
            made.settimeout(3)
            happened = time.time() - delay
            for number in range(8):
                made.sendto(request(number, status, account, address, None, age, time.time() - happened, happened), (node_address(0), 1813))
                try:
                    return made.recv(4096)
                except TimeoutError:
                    pass
        raise TimeoutError("no answer to RADIUS")

    def listen(self, host, address):
        (made := self.socket(host, address, socket.SOCK_STREAM)).listen(16)
        return made

    def connect(self, host, source, destination, wait=2):
        """The connection, or None."""
        (made := self.socket(host, source, socket.SOCK_STREAM)).settimeout(wait)
        return made if made.connect_ex(destination) == 0 else made.close()
