# log-ipfix-hung-collector-restart

## How it showed
[log-ipfix-hung-collector](log-ipfix-hung-collector.md) left it open, with an expected failure: a node that restarted while the collector hung never sent again what that had not read.

## Cause
The events that were kept for the replay were in the node's memory alone.

## Fix
They are also in the file `NODE/sent-to-collector` (`block_log/spool.rs`), which is synced before their shards let them go. A run that starts takes the last one's connection to have been reset, and sends them all again.
The log's own files were not used: they cannot tell which node delivered an event or when, and the unread ones are not the newest once the collector's buffer is full.
If the file cannot be read or written, `keel status` warns, events are confirmed all the same, and the file is made good when the disk is back.

**Still open:** a node that never returns, or returns with an empty disk, while the collector hangs. Only confirming after a half-close would cover that. It was weighed again and not tried: a shard's backlog
lasts under a minute at full size, so each node would need a new connection every few seconds, and a collector that does not answer a half-close would stop all new subscribers.

## Test
`collector::tests::what_a_hung_collector_has_not_read_outlasts_a_restart_of_the_node` is the expected failure, with a disk given to its two runs, and now also compares the event's bytes. Without that disk it is
`open_bug_what_a_hung_collector_has_not_read_outlasts_the_loss_of_the_nodes_disk`. Four tests in `replay::tests` cover many runs, damage, a failing disk and the bounds. All five were seen to fail with the saving turned off. There is no case on a lab.

## Cost
Up to 24 MB on each node's disk, and 12 MB more while the file is rewritten. One more sync for each batch that is delivered. **After every restart the collector gets up to 300,000 repeats from that node.** Nothing changes for a packet.

## Independent check
The order of sync and confirmation, a crash in a rewrite, and a disk that hangs were read, and hold. The changed test is stricter than it was, since it compares the bytes.
A calendar that is put forward beyond `keep_days` empties the file, but a peer now has its events too. What was left open has been mended: [log-ipfix-hung-collector-lost-node](log-ipfix-hung-collector-lost-node.md).
