# A refusal is dropped after a large transfer

**Open.** It is the price of [a fix](core-forged-reset-passes-outside-its-window.md), which was kept: a forged RST that ends a live connection is worse than a late refusal.

- **Found by** an independent test of that fix.
- **How it shows.** A Linux client sends 150 MB at over 125 Mbit/s. Both ends lose the connection without a word, and the service is gone. The client connects again from the same port, and hears nothing. If the server accepts, it gets through.
- **Cause.** `track_rst` takes a SYN for a late copy of the connection's own if it lies behind the client's last byte by no more than the flow's bytes. A new number by RFC 6528 does after any upload that was faster than its clock.
- **Left to do.** Keep the connection's first number, for which the record has no room.
- **Test.** `open_bug_a_client_that_restarts_after_a_large_transfer_is_told_of_a_refusal`.
