# Leads: what grows, and the leads on commands

## What grows with failovers, restarts or questions

This was done by reading: the fields of the node's threads, `keel-cluster` and `keel-worker` that are collections, the node's channels, the keys of `keel-etcd`, and the files of the log. No long run was made.

**Found and mended:** connections for commands that waited for a client that had gone, or for a hung worker, and those that queued behind them ([security-hidden-fins-hold-places](security-hidden-fins-hold-places.md)).

| Where | What | Its bound |
|---|---|---|
| etcd | `shards/`, `nodes/`, `failovers/`, `applied` | One key for each shard or name. A restart rewrites its node's |
| etcd | An entry's `past` | One item for each set of holders, of at most `MAX_LISTED` members, until the shard is protected |
| etcd | Old revisions | The compaction in docs/deploy.md |
| etcd | The policy's added and released addresses | Checked by `keel apply` |
| Memory | The history for `keel events` | 1,024 cases; the rest is by shard |
| Memory | Peers, paths, streams, ended runs, counts of failovers | By node; a new run replaces the last |
| Memory | Tables that are given up | Recycled, or freed down to the number that is wanted |
| Memory | Mailboxes, proposals, the sinks' queues, the lobby | Fixed lengths |
| Memory | Threads that wait for a hung file | 256 |
| Disk | Hours of the log | `log.keep_days`, if it is set |
| Disk | `sent-to-collector` | 24 MB |
| Disk | `kept-for-ID-RUN` | 39 MB each. That of a run which has ended goes once it has been delivered |

**Two things do grow, but with neither failovers, restarts nor questions.** A name that was forgotten keeps its registration and its id, since placement and rule 11 depend on them: give a replacement server the old name.
And the log's folder `steps` never expires. It gains a line for each shard whenever the calendar steps, or a shard's skew changes by as much.

## Settled earlier

Aborted scrapes: [security-aborted-scrapes-ask-peers](security-aborted-scrapes-ask-peers.md).
