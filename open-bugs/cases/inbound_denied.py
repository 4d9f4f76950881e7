"""With open filtering, one packet to each of 700 subscribers keeps everyone from the other 1,300. Control: to 100.

It lasts for `timeouts.udp_s`. Honest peers, or any scan, do the same. The table is nearly empty.
Cause: `inbound_may_keep_subscriber` and `inbound_may_keep_block` give out `flows.inbound_share` first come, first served,
and charge it for entries and blocks that the subscribers' own flows keep in use anyway.
Remedy: always admit a flow to a mapping that its subscriber is using. Past the share, let only the subscriber's own
packets prolong such flows (RFC 4787, REQ-6), so that an outsider can keep nothing.
"""
from lab import *


def case(control):
    settings = ['nat.mapping="endpoint-independent"', 'nat.filtering="endpoint-independent"', "subscribers.max=2000"]
    with Lab(3, settings, ["--pool", "198.18.0.0/30"]) as lab:
        subscribers, server, external = lab.socket("inside", ("0.0.0.0", 5000)), lab.socket("outside", SERVER), []
        for n in range(2000):
            source = struct.pack("I4s4x", 0, socket.inet_aton(subscriber(n)))
            subscribers.sendmsg([b"x"], [(socket.IPPROTO_IP, IP_PKTINFO, source)], 0, SERVER)
            external.append(server.recvfrom(9)[1])

        def reach(source, ends):
            sender, reached = lab.socket("outside", (source, 9000)), 0
            for end in ends:
                sender.sendto(b"x", end)
            while select.select([subscribers], [], [], 0.5)[0]:
                reached += len(subscribers.recv(9))
            return reached

        reach("198.19.6.6", external[: 100 if control else 700])
        reached = reach("198.19.0.7", external[-200:])
        return reached == 200, f"{reached} of 200 other subscribers could be reached"


verdict(case)
