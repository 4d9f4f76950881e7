# A forged RST whose challenge is lost ends a quiet connection

- **Found by** reading [0058](../0058-which-rsts-are-believed.md)'s rule, which named it as a limit.
- **How it showed.** One RST from outside, up to 64 KiB beyond the next number, and then four minutes of silence: the flow was gone.
- **Cause.** An inexact RST was believed until another segment passed. The subscriber's challenge was the only such segment, and may be lost or never sent.
- **Fix.** Only the subscriber's inexact RSTs shorten the timeout. If one from outside is true, the challenge draws an exact one.
- **What failed.** Not to note such an RST at all. A caller that had aborted so was then refused for two hours at another forward to the same port, as five tests of `tcp_waiting::` showed. So the record is as it was, and only its timeout differs.
- **Test.** `a_quiet_connection_outlasts_a_forged_rst_whose_challenge_is_lost`. `tcp_forger::nothing_from_outside_shortens_…` has 1,000 stories with lost challenges.
- **Cost.** If the subscriber obeys an inexact RST in silence, as Linux does after data beyond a hole, the flow keeps its record and its place in the quota for `timeouts.tcp_s`. How often was not measured.
- **What stays.** Late copies of five whole handshakes displace a quiet connection. The packets are those of a host that has restarted five times, and the room is bounded, so the newest are kept: `five_whole_handshakes_displace_a_quiet_connection_and_no_later_one`.
