# SNMP

## The problem

RFC 6888 asks for a MIB, and many carriers' monitoring speaks only SNMP.

| Option | Verdict |
|---|---|
| An SNMP agent in each node | It would need versions, users and encryption, and would put a parser beside the heartbeats |
| snmpd's `pass_persist` | Less code, but it has no traps |
| An AgentX subagent, as a client of the cluster | Chosen. One answers for all nodes, and so can report a dead one. The part of the protocol that a read-only subagent needs is one short file |
| RFC 7659's NATV2-MIB | Its tables are of one device's instances, subscribers and mappings, and have no place for shards, replicas or failovers |

The MIB's text is made from the tables that give the values, so the two cannot differ, and `--root` can move both. Keel has no enterprise number, so the default is in Net-SNMP's branch for local use.

A figure that is not known is absent and not 0, since a counter that falls to 0 and returns shows as a spike of traffic.
