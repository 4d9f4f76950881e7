# After a pause, addresses whose blackholes were over stayed out of use

**Mended.** An independent test of the API and the connectors paused a node for 4 s while other floods went on.

**Cause.** The paused node had missed nobody, and released the addresses first. With the next news it learnt them again, with a whole rest, and then taught them to the others in turn.

**Fix.** A node tells only what is left of an address's rest.

**Test.** `nodes_that_release_an_address_at_different_times_do_not_teach_it_to_each_other_for_good`.

**Cost.** Nothing.
