# A read-only key can take every connection of a node, and fill its disk

**Mended.**

**Found by** a review of the code.

**Cause.** Its searches shared 64 places with operators' commands and with what nodes ask each other, such as RADIUS messages. Each of its commands added to the audit log, whose disk a node needs to start.

**Fix.** Read-only keys have 32 places of their own, and add nothing to a file of 1 GB. A limit on their rate would have slowed the API and `keel who --file`, and still have filled the disk in time.

**Tests.** `read_only_keys_take_no_places_from_the_nodes` and `a_read_only_key_cannot_fill_the_disk`.

**Cost.** At that size their commands warn, and are only in the node's own log. One reader can still keep the others waiting.
