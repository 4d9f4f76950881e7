# A replayed message without a stamp ends a later customer's flows

**Open.**

**Found by** a review of the code.

**Cause.** RADIUS accounting has no challenge, so only `Event-Timestamp` tells an old message from a new one. Without it a record knows four earlier sessions, and takes a fifth for a new one.

**What was tried.** With stamps, no replay of nine earlier sessions ends anything, even once the record has expired, so no setting is needed for those. To refuse messages without one would refuse what the manual shows as working.
A cache of authenticators is one node's, and any node takes the replay. The disks have every message, but a search for each would read hours of files. A record has no room for more ids, and any number can be outwaited.

**Tests.** `no_replay_of_a_stamped_report_ends_a_later_customers_flows`, and `open_bug_a_replay_without_a_stamp_ends_a_later_customers_flows`.
