# Slight reordering loses full-size packets

**Mended.**

**Found by** an independent test of overload. With 0.2 ms of it, about half of the packets that were handed off in two datagrams were lost, and nothing counted them.

**Cause.** A piece was thrown away unless it directly followed the one before.

**Fix.** Pieces wait for each other by their datagrams' numbers: up to 256 in a stream, and for 1,024 datagrams.

**Test.** `every_message_arrives_whole_in_whatever_order_its_datagrams_do`. `pieces_of_different_messages_are_never_joined` had an order in which it demanded the loss, and now has one with a datagram missing.

**Cost.** An allocation for each message in pieces.
