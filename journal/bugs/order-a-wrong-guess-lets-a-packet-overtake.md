# A wrong guess let a packet overtake one from the other side

**Found by** the simulator's fresh seeds: seed 1904466799, on `f9514684`. It was never released.

**What happened.** A burst was sorted into loops by kind, and notes by *guessed* slot kept each record's packets in order. An inbound datagram guessed slot 3, and its record was in slot 21.
So nothing tied it to a later outbound packet of that record, whose loop came first. That broke promise 4.

**The fix.** There are no notes. A burst is cut wherever the index changes, and within one index a key has one guess and one turn. See [the design](../0240-the-packet-path-from-below.md).

**The test** is `kinds::a_reply_is_not_let_in_by_a_packet_that_came_after_it`, in which the two directions have different guesses. It fails with `variants/broken/turns-swap-directions.edit`.
