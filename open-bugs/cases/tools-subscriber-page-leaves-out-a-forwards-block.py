"""A subscriber has a forward that nobody is using. `keel subscriber` should list its block, as `keel who` does.

The command takes the blocks from a listing of flows, which lacks a forward's own record. In the control one flow uses the forward.
"""

import json
import re
import time

from lab import SERVER, Lab, verdict

HOST = "100.64.0.9"


def page_of(lab):
    return json.loads(lab.do("keel", "--", "subscriber", HOST, "--json").stdout)


def case(control):
    with Lab(3) as lab:
        address = re.search(r"as ([\d.]+):", lab.do("keel", "--", "explain", "udp", f"{HOST}:1", "198.19.0.1:1").stdout)[1]
        forward = f'{{ protocol = "udp", external = "{address}:5000", inside = "{HOST}:80" }}'
        lab.apply("\n[nat]\n", f"\n[nat]\nforwards = [{forward}]\n").check_returncode()
        while not page_of(lab)["blocks"]:
            time.sleep(0.2)
        if control:
            host = lab.socket("inside", (HOST, 80))
            lab.socket("outside", SERVER).sendto(b"x", (address, 5000))
            host.recv(9)
        page = page_of(lab)
        return len(page["port_blocks"]) == page["blocks"], f"{len(page['port_blocks'])} of {page['blocks']} blocks are listed"


if __name__ == "__main__":
    verdict(case)
