# The room that kept flows take was misjudged

An independent test of the core found three faults in [the keeping of flows through a cut](../0160-partial-outages.md), before any release had it.

| Seen | Cause |
|---|---|
| Doubling `flows.max` or `subscribers.max` during a cut ended 100 of 100 kept flows | What was in use was taken as the plan's size less the table's vacancies. The plan grows first |
| With a zone dead, a subscriber whose servers reset its connections was refused for good at `closed_limit` | That quota was not counted as room |
| So were callers, at half of `nat.block_limit` | Nor was that, nor the outside's shares of subscribers and blocks |

**Fix.** `fullness_for` counts what is really in use, and has those bounds too.

**Tests.** `partial_outages::a_table_that_is_about_to_grow_is_not_taken_for_full`, `connections_that_were_reset_fill_no_quota_of_closed_ones` and `callers_that_have_ended_keep_no_others_out`. **Cost.** None outside a cut.
