# `keel resend` doubts the disks of a new cluster

**Mended.** It was in no release.

- **Found by** the lab's `rsyslog_gets_each_kind_of_event_over_udp_in_the_operators_words`, after [a fix](disk-resend-calls-a-replaced-disk-a-second-copy.md).
- **How it showed.** A node died before the first comparison of the logs. `keel resend` then failed until it returned, saying that the other disks might have been replaced.
- **Cause.** A disk stood in for an absent node only if it had been watched since that node last compared with it.
- **Fix.** It also does if both nodes began with empty disks, and are in their first runs.
- **What is left.** A node that dies in its first second has told nobody of its disk, and the command rightly says that it cannot know. The lab's test did just that, and now waits until another node has heard.
  A node of 0.3.0 that gets a new disk just as it is upgraded looks like a new one. That matters only if the absent node is new too, and died before it had compared.
- **Test.** That one, and `a_disk_stands_in_for_an_absent_node_only_if_it_has_been_watched_since_that_compared_with_it`.
