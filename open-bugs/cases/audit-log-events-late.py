"""Events of the block log reach no disk until long after the last failure. docs/logging.md says ten seconds. Control: one kill alone.

n0 is killed while new subscribers get blocks, so some events miss the disks. They are due again 8 s later, and then 16 s after the kill. At both
times two nodes are paused for 2 s, and the reports are lost again. The next try is at 32 s. No event is lost, but until then `keel who` has a gap.

Cause: `block_log::repeat` in keel-functions doubles the wait, up to a minute, also when the report never reached a sink.
Remedy: keep repeating every 8 s unless a sink is known to be failing. Or say "up to a minute" in docs/logging.md.
"""
from lab import *


def holes():
    numbers = collections.defaultdict(set)
    for file in glob.glob(f"{FOLDER}/blocks/*/*/*.jsonl"):
        numbers[os.path.basename(file)] |= set(map(int, re.findall(r'"number":(\d+)', open(file).read())))
    return sum(max(found) - len(found) for found in numbers.values() if found)


def case(control):
    with Lab(3, [f'log.directory="{FOLDER}/blocks"']) as lab:
        subscribers, start = lab.socket("inside", ("0.0.0.0", 5000)), time.time()
        lab.socket("outside", SERVER)

        def send():
            for n in range(6000):
                time.sleep(max(0, start + n / 3000 - time.time()))
                subscribers.sendmsg([b"x"], [(socket.IPPROTO_IP, IP_PKTINFO, struct.pack("I4s4x", 0, socket.inet_aton(subscriber(n))))], 0, SERVER)

        lab.background(send), time.sleep(1)
        killed = time.time()
        lab.do("restart", 0)
        for due in [] if control else [8, 16.5]:
            time.sleep(killed + due - 1 - time.time())
            lab.do("pause", 1), lab.do("pause", 2), time.sleep(2), lab.do("resume", 1), lab.do("resume", 2)
        last = time.time()
        time.sleep(11)
        missing = holes()
        while holes() and time.time() < last + 60:
            time.sleep(0.5)
        return missing == 0, f"{missing} events were on no disk 11 s after the last fault, and {holes()} after {time.time() - last:.0f} s"


verdict(case)
