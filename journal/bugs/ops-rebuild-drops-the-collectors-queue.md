# A rebuild with another size of block discards what the collector is owed

**Mended.**

**Found by** an independent test of the operator's tools. It got none of 500 queued events, the warning ended, and `keel resend` refused them.

**Cause.** A spooled event has only its first port, so the file's checksums depend on the size. Every record then looked damaged, and the empty result counted as sent. The formats took a block's last port from the present plan.

**Fix.** A file of arrears with no readable event stays, and `keel status` names it and says to run `keel resend`. That now sends each block with the ports that its line has.

**Test.** `arrears_with_blocks_of_another_size_stay_and_are_warned_of` and `a_block_of_an_earlier_cluster_is_sent_with_the_ports_that_it_had`.

**Cost.** The operator has to send that period again, and delete the file.
