# A port of the overflow came back though the range had room

**Mended.**

**Found by** `together`, once PEER had changed its stories.

**How it showed.** A new flow left from its subscriber's overflow, with a block of its own range free. The log named the right subscriber, but the overflow's block was kept for as long as the inside port was used again in time.

**Cause.** An inside end gets its resting port back if its subscriber may use that, and nothing asked whether it would be given it first.

**Fix.** `gets_port_back` asks that too.

**Test.** `deterministic::an_end_does_not_get_its_port_of_the_overflow_back_once_its_range_has_room`.

**Cost.** A flow that follows an ended one takes a look into the layouts.
