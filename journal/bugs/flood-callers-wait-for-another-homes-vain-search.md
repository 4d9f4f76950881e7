# Callers waited for another home's vain search

**Mended.**

**Found by** an independent test of full tables.

**How it showed.** After a flood, 7 of 16 clients waited seven seconds or never got in, while other subscribers of the node refused callers at a quota that was full of real exchanges.

**Cause.** A search that ended nothing paused all searches of the node for three seconds, and the refusals of that time were thrown away.

**Fix.** Only the quota or the share that was searched in vain pauses, and not just after a flood. Refusals that come during a search are kept for the next.

**Test.** `a_search_in_vain_puts_off_only_that_of_its_own_room_until_a_flood_comes`.

**Cost.** A node can search all the time, one shard after another, which takes at most a thirtieth of one worker.
