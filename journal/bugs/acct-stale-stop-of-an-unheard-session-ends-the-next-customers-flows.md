# The Stop of an older, unknown session ends the present customer's flows

**Mended.**

**Found by** an independent test of accounting: the Stop of an hour-old session ended the flows of one that was three seconds old, whose own Stop then ended none.

**Cause.** Two sessions were ordered by the stamps of their messages, and not by when they began.

**Fix.** A session that began sooner and is reported later lies *around* the known one. Its Stop is taken for a dead line's. [The model](../0530-who-had-an-address-when.md) has the rest.

**Test.** `an_older_session_that_outlasts_its_line_leaves_the_present_customer_alone`. It failed before.

**Cost.** None that can be measured.
