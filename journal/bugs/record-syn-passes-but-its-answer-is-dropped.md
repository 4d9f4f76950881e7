# record-syn-passes-but-its-answer-is-dropped

Found by an independent check of recorded traffic. A forward's caller used its port again 0.5 s before the closed connection's timeout. Its SYN passed, and the answer, 1.2 s later, was `drop_no_flow`.

- **Cause.** The SYN is only noted in the closed record, and `Middlebox::review` let no such SYN from outside prolong that, since a blind forger could send it.
- **Fix.** If the closed connection is a caller's, and the SYN has passed the rules, the quotas and the outside's share, it has a new flow's timeout. A forger could have held the same record with a new flow.
- **Test.** `forwards::a_syn_that_passes_just_before_…`.
- **Cost.** The closed connection's window stays open for that time too.
- **Later.** A connection that the subscriber opened counts against no share of the outside, so a sweep of SYNs must not keep it. Nor may they keep one that never closed. There the SYN now has [a record of its own](nat-callers-syn-has-no-record.md).
