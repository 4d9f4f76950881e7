"""etcd is out of space, and takes no write. No failover could happen, and nothing says so. Control: it is out of reach.

Cause: `follow` checks etcd only by reading, and `store::propose` throws every error away, so not even the log says why.
Remedy: let the check be a transaction with a write in a branch that is never taken, and report etcd's refusals.
"""
from lab import *


def case(control):
    with Lab() as lab:
        if control:
            for node in range(3):
                lab.filter(f"n{node}", "ip", "input", ["tcp dport 2379 drop"])
        else:
            member = int(lab.etcdctl("member list").split(",")[0], 16)
            body = json.dumps({"action": "ACTIVATE", "memberID": str(member), "alarm": "NOSPACE"})
            etcd = lab.socket("admin", None, (socket.AF_INET, socket.SOCK_STREAM))
            etcd.connect(("192.0.2.10", 2379))
            etcd.sendall(f"POST /v3/maintenance/alarm HTTP/1.0\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
            etcd.recv(2000)
            assert "NOSPACE" in lab.etcdctl("alarm list")
        time.sleep(10)
        warnings = [warning for warning in lab.status()["warnings"] if "etcd" in warning]
        return bool(warnings), f"{len(warnings)} warnings, 10 s later"


verdict(case)
