# known-udp-collector-misses-blocks-unwarned

## How it showed

An independent test of the logs found it. An `ipfix-udp` collector was cut off for 12 s. It missed 100 of 100 blocks, and nothing warned. The manual admitted it.

## Cause

The lack of an ICMP error was all that counted as delivery, and a server that is away sends none.

## Fix

The node sends a TCP SYN to the same address every second. Silence from a server that has answered ends the connection, so events wait and are sent again. One that has never answered is used as before, or a firewall would stop a log that works.

`IP_RECVERR` would report a failure of ARP, but only on the same link, and only once the kernel's entry has aged, which takes longer than this cut. A ping needs a privilege that the service lacks. Single lost datagrams and a hung collector still cannot be seen.

## Test

`a_udp_collector_is_given_up_for_as_long_as_its_server_is_silent`, in `transport.rs`.

## Cost

A SYN a second for each connection. One that is lost costs up to 300,000 repeats. A firewall that later begins to drop them holds the events back, with a warning, until it is mended or the node restarts.

## What a second test found

An independent test of this fix put a sound collector behind a firewall that rejects TCP with an ICMP error. The connections for blocks and for flows each sent a SYN a second, Linux answers only one, and so the server kept being called down until logged flows were refused. The two now share each answer: `blocks_and_flows_together_send_one_syn_a_second`. To overlook one silent SYN would have hidden short cuts.
