# `keel steer` could not start with realms and no IPv6

**Found by** an independent test of the routers' links. The agent exited with "provided string was not `true` or `false`".

**Cause.** The cluster's spec notes `wire.inside.realms` behind the value of `nat.enabled`, and the agent parsed all of that. The spec is in format 14, so it stays.

**Fix.** Writer and reader share the suffix. **Test.** `the_spec_is_enough_to_find_every_subscribers_shard`. **Cost.** None.
