"""A node is forgotten with `--wait 0`, and the others copy all that it had of the log. `keel forget` should succeed for the next.

Only a command notes that the copying has ended, and only in etcd. In the control the first command waits.
"""

import time

from lab import FOLDER, Lab, verdict


def case(control):
    with Lab(5, [f'log.directory="{FOLDER}/blocks"']) as lab:

        def retire(node, *options):
            lab.do("stop", node).check_returncode()
            for _ in range(5):
                if (done := lab.do("keel", "--", "forget", f"n{node}", "--yes", *options)).returncode == 0:
                    break
                time.sleep(1)
            return done

        retire(4, "--wait", 60 if control else 0).check_returncode()
        time.sleep(10)
        done = retire(3)
        assert done.returncode == 0 or "only on n3 and n4" in done.stderr, done.stderr
        return done.returncode == 0, f"the second command's exit status is {done.returncode}"


if __name__ == "__main__":
    verdict(case)
