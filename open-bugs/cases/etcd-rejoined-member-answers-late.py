"""A member of etcd rejoins, and its snapshot comes a second late. It should answer clients soon after it has that.

It announces itself through the log, and serves once it has applied that entry. The snapshot has the entry in it, so the member never applies
it, and announces itself again only after five seconds. In the control the log is short, so the member is sent that in place of a snapshot.
"""
import http.client

from lab import *

HELD_FOR, ALLOWED = 1, 2


def write(lab, count):
    """etcd keeps the last 5,000 entries of its log for members that are behind."""
    def some():
        etcd = http.client.HTTPConnection("")
        etcd.sock = lab.socket("admin", None, (socket.AF_INET, socket.SOCK_STREAM))
        etcd.sock.settimeout(10), etcd.sock.connect(("192.0.2.10", 2379))
        for _ in range(count // 16):
            etcd.request("POST", "/v3/kv/put", '{"key": "eA=="}'), etcd.getresponse().read()

    for _ in range(16):
        lab.background(some)
    while lab.children:
        os.waitpid(lab.children.pop(), 0)


def is_serving(lab):
    return "is healthy" in lab.run("admin", "etcdctl --endpoints 192.0.2.11:2379 --dial-timeout 300ms --command-timeout 300ms endpoint health 2>&1 || true")


def rejoin(lab):
    """Returns when node 1's member can be sent what it lacks. Until then it hears the leader and announces itself, on connections of its own."""
    lab.do("kill", 1).check_returncode()
    log, end = open(f"{FOLDER}/n1-etcd.log"), time.time() + 30
    log.seek(0, os.SEEK_END)
    lab.filter("n1", "inet", "input", ["tcp dport 2380 reject with tcp reset"])
    restart, said = subprocess.Popen([f"{BIN}/keel-lab", "restart", "--name", NAME, "1"], stdout=subprocess.DEVNULL), ""
    while "elected leader" not in (said := said + log.read()):
        assert time.time() < end, "the member never heard of a leader"
        time.sleep(0.02)
    time.sleep(HELD_FOR), lab.run("n1", "nft delete table inet defect")
    return restart


def case(control):
    with Lab(3) as lab:
        write(lab, 0 if control else 7000)
        restart, began = rejoin(lab), time.time()
        while not is_serving(lab) and time.time() < began + 20:
            time.sleep(0.05)
        took = time.time() - began
        restart.wait()
        return took < ALLOWED, f"the member answered {took:.1f} s after it could be sent what it lacked"


if __name__ == "__main__":
    verdict(case)
