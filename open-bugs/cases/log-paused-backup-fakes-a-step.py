"""A backup is paused, its owner dies, and the backup wakes and takes over. No calendar moves, so `keel who` must still name who had a port just before.

The backup sets the shard's clock from the batches that it reads on waking, as if they had just been sent. The block log takes the time that was lost
for a step of the calendar. In the control, the backup wakes at once.
"""
import datetime

from lab import *


def case(control):
    with Lab(3, [f'log.directory="{FOLDER}/blocks"']) as lab:
        flows, seen = Flows(lab, 60), {}
        backup, owner = (json.load(open(f"{FOLDER}/n{node}.process"))["pid"] for node in (0, 1))
        for number, client in enumerate(flows.clients):
            client.sendto(b"hello", SERVER)
            seen[subscriber(number)] = "%s:%d" % flows.server.recvfrom(100)[1]
        time.sleep(1)
        at = datetime.datetime.now(datetime.timezone.utc).isoformat()

        os.kill(backup, signal.SIGSTOP)
        for client in flows.clients:
            client.sendto(b"again", SERVER)
        time.sleep(0.01), os.kill(owner, signal.SIGKILL), time.sleep(0 if control else 1.5), os.kill(backup, signal.SIGCONT)
        time.sleep(1), lab.do("start", 1), time.sleep(20)

        answers = {one: json.loads(lab.do("keel", "--", "who", end, "--at", at, "--tolerance", 0, "--json").stdout) for one, end in seen.items()}
        wrong = [answer for one, answer in answers.items() if answer["answer"] != "held" or [it["subscriber"] for it in answer["holders"]] != [one]]
        return not wrong, f"{len(wrong)} of {len(seen)} holders were not named, with the gaps {sorted({answer['gap']['kind'] for answer in wrong if answer.get('gap')})}"


verdict(case)
