# A blackhole ends what has moved off its address

**Mended.**

**Found by** reading, and then shown by a test in simulated time. It was not seen on a cluster.

**How it showed.** A blackhole lists a page of records and then ends them in steps. If the subscriber's port moved to another address meanwhile, its new mapping was shut and its new flows were ended.

**Cause.** `next_flow_of` and `end` looked a listed record up by its inside key, which says nothing of the external address.

**Fix.** Both leave alone a record that is on another address than the listed one. The exception is a TCP flow with former connections, since one of those may be the listed one.

**Test.** `what_was_listed_on_one_address_ends_nothing_that_the_port_has_since_opened_on_another`.

**Cost.** One more lookup for each record that a command ends.
