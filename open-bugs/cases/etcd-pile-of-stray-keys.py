"""etcd has very many keys under the cluster's prefix that no release writes, such as the notes of failovers from before 0.1.0.

A node that restarts should join all the same. It reads the whole prefix in one request, which must end within a second.
How many that takes depends on the machine, so keys are added until `etcdctl` cannot read them in that time either. The control has 1,000.
"""
import base64
import http.client
import json
import os
import signal
import socket
import time
from pathlib import Path

from lab import FOLDER, NAME, Lab, verdict

KEYS_IN_A_TRANSACTION = 125
READ_ALL = "etcdctl --endpoints 192.0.2.10:2379 --command-timeout 1500ms get --prefix /keel/keel/ -w protobuf 2>&1 >/dev/null || true"


def put(number):
    key = f"/keel/keel/failovers/{number % 48}-6b2e5a00deadbeef-{number}"
    return {"requestPut": {"key": base64.b64encode(key.encode()).decode()}}


def case(control):
    with Lab(3) as lab:
        # Running nodes would read everything again after each transaction.
        for node in range(3):
            for pid in lab.run("admin", f"ip netns pids {NAME}-n{node}").split():
                if Path(f"/proc/{pid}/comm").read_text() == "keel\n":
                    os.kill(int(pid), signal.SIGKILL)
        etcd = http.client.HTTPConnection("etcd")
        etcd.sock = lab.socket("admin", None, (socket.AF_INET, socket.SOCK_STREAM))
        etcd.sock.settimeout(20)
        etcd.sock.connect(("192.0.2.10", 2379))
        for first in range(0, 1000 if control else 5_000_000, KEYS_IN_A_TRANSACTION):
            if first % 100_000 == 0 and "deadline exceeded" in lab.run("admin", READ_ALL) and first:
                break
            etcd.request("POST", "/v3/kv/txn", json.dumps({"success": [put(first + it) for it in range(KEYS_IN_A_TRANSACTION)]}))
            etcd.getresponse().read()
        lab.do("start", 0)
        log, deadline = Path(FOLDER, "n0.log"), time.time() + 10
        while not (has_joined := log.read_text().count("registered with cluster") == 2) and time.time() < deadline:
            time.sleep(0.1)
        return has_joined, f"the last that n0 logged: {log.read_text().splitlines()[-1][:200]}"


if __name__ == "__main__":
    verdict(case)
