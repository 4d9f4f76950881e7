# A caller's SYN had no record of its own

**Mended.**

**Found by** two independent tests: [of features together](mix-second-forward-drops-a-caller-of-the-first.md), and [of recorded traffic](record-syn-passes-but-its-answer-is-dropped.md). Each fix left a part open.

**How it showed.** A caller whose closed connection had an unacknowledged FIN or a doubted RST could not reach a second forward to the same inside port for 240 s. And the answer to a SYN was dropped if an old connection on its ports, which the subscriber had opened or which had never closed, timed out in between.

**Cause.** One for both. A SYN that may be forged could be noted only in the flow that it found. That has no room for a second external end, and takes the note with it when it expires.

| Option | Verdict |
|---|---|
| Let the SYN end the closed connection | Tried before, and [lost data](second-forward-loses-the-last-4096-bytes.md) |
| Let it prolong the old connection, even once | A blind segment would keep a window open past its timeout |
| Let any SYN-ACK from a forwarded port open a flow | It needs no record, but cannot know the forward or the caller's window scale, and a stray SYN-ACK would pass |
| Keep the old connection as a former one, with its own external end | Former connections hold no port and expire unseen, so the old forward could change hands under it |
| **The SYN waits in a record, and the subscriber's answer opens the flow** | Chosen. Only the subscriber knows whether the old connection lives |

**Fix.** `middlebox/waiting.rs`. The record is a former connection's, in a fifth place, with `tcp_transitory_s` as its timeout. It holds no port and lets nothing in. At the answer the rules, the quotas and the forward or mapping are judged again. It is written only in format 15.

**Test.** `tcp_waiting::`, which replaces three expected failures. `together` now runs three seeds in four in the newest format. Its judge no longer demands the flow's event at such a SYN, since that comes at the answer.

**Cost.** One record of the outside's share for each such SYN. While a shard has any, a SYN-ACK or an RST from inside that leaves the fast path takes one more look-up. Time was not measured.

**Two parts were mended later.**

- The record got none of the share's reserve, since it counted against no caller. It now counts against its caller's address, is admitted as a new flow is, and hands its place to the flow that the answer opens. See `a_syn_has_room_to_wait_wherever_a_new_flow_of_its_caller_would_have`.
- With a rest that was shorter than the answer's delay, a shared port was freed under it. Every copy now counts the waiting SYNs of each mapping, and a mapping with any rests on, a second at a time. Counting the SYN among the mapping's flows would have changed what is stored, and let a forged one keep the port open. See `so_it_can_if_the_shared_port_would_have_no_rest_or_too_short_a_one`.

**What is left.** A late copy of a caller's SYN to one forward, followed by a late copy of its answer, ends that caller's closed connection to another, which may still have data to send again.
