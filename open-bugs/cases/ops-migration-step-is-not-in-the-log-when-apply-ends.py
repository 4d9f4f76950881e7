"""Just after `keel apply` has put a layout in force, `keel who` proves that its subscribers have no port.

Promises: docs/operate/migrating.md: step 2 is `keel who --subscriber 100.64.0.255`, and "Keel's log names the subscribers from step 1 on,
and that is right for either box". docs/features/deterministic.md: `keel who` "answers from the layout that was in force at that time", and
"names the subscriber whether or not the port was in use".

Trigger: no fault. A script runs steps 1 and 2 of the migration as the manual types them, for five prefixes. The control waits for two
seconds between the steps.

Expected: 198.18.8.7:63520-65535 for the first prefix's last subscriber, and so on; or `gap`.
Got: "100.64.0.255 had no port at ... The log is whole for that time", with exit status 3, while the appliance has it on those ports. The
log says the same of that moment for good.

Cause: `run` in keel-cgnat/src/node/runs.rs looks for runs to log every half second, and `Tending::begin`
(keel-functions/src/block_log/runs.rs) dates each by when it gets to it. `keel apply` does not wait for that, and a checkpoint counts the
log as whole while runs are left to tend.
"""

import json
import re
import time

from labs.common import without
from labs.disk import Lab, verdict

STEPS = 5


def with_steps(text, count):
    prefixes = json.dumps([f"100.64.{step}.0/24" for step in range(count)])
    addresses = json.dumps([f"198.18.8.{8 * step}/29" for step in range(count)])
    text = without(text, "nat.pools", "subscribers.classes")
    text = re.sub(r"(?ms)^prefixes = \[.*?\]", f'prefixes = ["100.127.0.0/16", {prefixes[1:]}', text)
    return (
        text
        + f"""
[[nat.pools]]
name = "old"
addresses = {addresses}

[[subscribers.classes]]
name = "old"
prefixes = {prefixes}
pool = "old"
deterministic = [{{ inside = "100.64.0.0/16", external = "198.18.8.0-198.18.15.255", subscribers_per_address = 32 }}]
"""
    )


def case(control):
    settings = "nat.port_block=63", 'nat.pool=["198.18.0.0/24"]', 'subscribers.prefixes=["100.127.0.0/16"]'
    with Lab(*settings, options=("--pool", "198.18.0.0/16")) as lab:
        time.sleep(3)
        answers = []
        for step in range(STEPS):
            with open(path := f"{lab.scratch}/policy.toml", "w") as file:
                file.write(with_steps(lab.must("policy", "show"), step + 1))
            lab.must("apply", path, "--yes")
            time.sleep(2 if control else 0)
            answers.append(json.loads(lab.keel("who", "--subscriber", f"100.64.{step}.255", "--json").stdout)["answer"])
            time.sleep(0.1 * step)
        return "nobody" not in answers, f"step 2 answers {', '.join(answers)}"


verdict(case)
