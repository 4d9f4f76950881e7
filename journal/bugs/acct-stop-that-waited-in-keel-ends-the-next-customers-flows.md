# A Stop that waited in Keel ends the next customer's flows

**Mended.**

**Found by** an independent test of accounting: after the node with the second copy was killed, 20 Stops waited 3 s, and then ended flows that had been opened 2.25 s after them.

**Cause.** A prompt message ended *all* flows, whenever that came to be done. The search for a second disk waited out its patience for a node that was out of contact, and both lanes stood behind it. A message's time was that of its reading.

**Fix.** A prompt message names the time up to which flows were opened, and an owner notes when it opens each. The time comes from the socket. A node that drops out of contact is given up at once, three batches run side by side, and a message whose shard is between owners is tried again for 1.5 s. [The design](../0531-a-change-of-customer.md) has more.

**Test.** `a_prompt_message_that_waits_ends_only_what_was_open_when_it_came`, `a_datagram_has_the_time_at_which_it_came_however_late_it_is_read`, and in the lab `a_stop_that_waits_for_a_paused_node_leaves_the_next_customers_flows`.

**Cost.** A new variant of a message between nodes, in format 17. Until then a prompt message ends all flows, as before.
