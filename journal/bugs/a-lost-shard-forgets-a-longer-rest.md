# A lost shard forgets a longer rest if every node has restarted

- **What was seen.** `nat.port_rest_s` went from 120 to 1, every node restarted, and a shard was lost. It opened after 1 s, though its ports had begun rests of 120.
- **Cause.** Only running nodes knew of the old rest, from their own policies and each other's heartbeats.
- **Fix.** The shard's entry has the longest rest that any of its ports may have, from format 16 on. Every rewrite keeps or raises it. The owner lowers it only once an entry with the present policy has stood for that long, by its own clock, so a restart only puts that off.
- **Cost.** One more rewrite of each entry when the upgrade is finished, and one when an old rest is over. A shard that is lost meanwhile rests for all of the old time, where it used to rest for what was left.
- **Not chosen.** To store only a rest that has been replaced saves the first of those rewrites. But a node that restarts between the change and its rewrite no longer knows the old one.
- **Test.** `exposure::a_lost_shard_keeps_the_old_rest_though_every_node_has_restarted`.
