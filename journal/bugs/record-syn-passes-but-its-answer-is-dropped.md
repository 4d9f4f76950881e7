# record-syn-passes-but-its-answer-is-dropped

**Open.** Found by an independent check of recorded traffic. A forward's caller used its port again 0.5 s before the closed connection's timeout. Its SYN passed, and the answer, 1.2 s later, was `drop_no_flow`.

**Cause.** The SYN is only noted in the closed record, and `Middlebox::review` lets no such SYN from outside prolong that, since a blind forger could send it.

**What may mend it.** On a closed record that SYN has passed the checks of a new flow, so it could have a new flow's timeout. That would keep the old connection's window open too. It was not tried.

**Expected failure.** `forwards::open_bug_a_syn_that_passes_just_before_…`.
