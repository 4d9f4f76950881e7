# Answered messages hide the warning of unanswered ones

**Mended.**

**Found by** an independent test of accounting: a Stop went unanswered for good, and `keel status` hardly ever said so while updates were being answered.

**Cause.** Any batch without a failure took the warning away. A message that found the queue full raised none.

**Fix.** Each unanswered message raises it, and only time ends it. The call that ended it is gone.

**Test.** `messages_that_are_answered_do_not_end_the_warning_of_others`.

**Cost.** The warning outlasts its cause by 30 s.
