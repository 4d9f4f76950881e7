# `keel resend` succeeds without a forgotten node's events

**Found by** an independent test of filling a collector, before 0.3.0. Two nodes were stopped, and one was forgotten. The command left events out, and said that they had come from second disks.

**Cause.** It took a forgotten node's log to have been copied.

**Mended.** Such a node counts as unread until etcd has the note that `keel forget` writes when the copying ends. Two unread nodes make the command fail.

**Test.** `a_forgotten_node_counts_as_unread_until_its_log_was_seen_copied`.

**Still open.** Once the copying has ended for nodes that were forgotten together, the command names them and succeeds. Nothing records when they went, or that their folders were compared, so a failure would be for good, and for every period.
