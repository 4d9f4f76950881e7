# `keel who` listed ports 0-0 after 1:1 NAT was taken away

An independent check saw it once, and kept no more than that.

**Cause**, by reading. Under 1:1 NAT a tunnel, or a ping with identifier 0, holds port 0. When the entry is removed, each block that is still held is logged by itself, and port 0 is such a block.
So the log was right: the subscriber still sent from that address. But the answer named a range of ports that nobody can have.
A question about port 0 was refused with "never given to anyone", which is not so either, and `keel subscriber` showed "ports" and then nothing.

**Fix.** The text says "without a port", and what for. The refusal says to give the address alone. The files, the collectors and `--json` keep port 0, as in a 1:1 address's 0-65535, and the manual says what it stands for.
To leave the holding out would have proved "had no port" of a subscriber whose packets were leaving.

**Test.** `an_address_that_was_held_without_a_port_is_not_said_to_have_had_one`. `an_address_changes_hands_port_by_port_as_each_has_rested` already had the event.
