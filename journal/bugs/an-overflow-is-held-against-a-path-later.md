# An overflow is held against a path later

- **Found by** the simulator's `a_node_that_stalls_or_is_overloaded_has_no_slow_path`, once [two more messages](lost-notes-make-up-an-outage.md) had shifted its seeds.
- **How it showed.** A sound path was named as losing 78%.
- **Cause.** A worker's socket overflowed, and dropped the last datagrams of a peer, which then stalled itself. A gap shows only when a later datagram comes, and by then the overflow's excuse had run out. That need only happen twice on a quiet path.
- **Fix.** The excuse also covers the next report in which something has come.
- **Test.** `paths::tests::nor_is_it_if_the_sender_then_stalls_and_the_gap_shows_only_later`.
- **Cost.** After an overflow, a path's loss goes unjudged for 20 ms more.
