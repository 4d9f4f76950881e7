# A forged reset passes outside its window

**Mended.**

- **Found by** the bench's forger on 48 machines, twice among millions, and then by an independent test of the tracker, which gave the trigger.
- **How it showed.** After a late copy of the subscriber's SYN, an RST 2^30 beyond the window passed if it acknowledged that SYN. After two copies it was believed, and ended the connection.
- **Cause.** The late SYN became pending, and a refusal of a pending SYN was judged by its acknowledgement alone. Before the third segment such an RST passed with no repeated SYN at all, and prolonged the flow.
- **Fix.** While a connection carries data, an RST from outside that acknowledges a number in its window must fit that window itself. During the handshake it passes only for 10 s after a repeated SYN, and has no effect.
- **Later.** That left every connection that had sent over a window, whose own SYN lies further behind. The flow's count of bytes bounds how far, so that is now used too (`tcp_blind::nor_after_late_copies_of_that_syn`). A restarted client whose number falls there is not told of a refusal: one in four, after a flow of a gigabyte.
- **What is left.** A SYN that lies further behind still, as an earlier connection's does, looks just like that of a client which has restarted, so its refusal passes as before. A forger needs that SYN's exact number, within 10 s of the late copy.
- **Tests.** `tcp_blind::an_rst_that_only_acknowledges_the_syn` and `a_syn_that_is_repeated_because_its_answer_was_lost`.
- **Cost.** A client that restarts with a number in its old window, and is refused, is not told. Nothing is added for data.
