# audit-disk-never-catches-up-block-log

This is the block log's half of `audit-disk-never-catches-up`. The other half is about the server's member of etcd.

## How it showed
A server came back with an empty or an old disk. The events that it had kept stayed on one disk for good, with no warning.

## Cause
An event was copied once, when it happened.

## Fix
Each node scrubs its own files (`block_log/scrub/`). It asks the nodes of other servers and zones for a digest of each line of the same file, and sends one of them the sound lines that none has: by choice the one that
had them before, or else the one that has least of that hour. The survivor does the work, since a disk that is old cannot know that it is. So the same code mends a damaged file, a forgotten node, and a zone that was away.

A ledger keeps the sizes and dates that each hour's files had, here and on the nodes that had its lines, and an hour is read again only if they change. A node that is away is taken to have its files still,
and an old hour that was never compared waits for it with a warning: otherwise a cluster that starts node by node would double its log.
No hour is sent to a node whose `keep_days` it is older than, or two nodes would hand it back and forth for ever.

A node answers searches while it is being filled. That is safe, since `keel who` goes by the events' numbers and never by which disks answered.

## Test
In `block_log::disk_tests`: `a_disk_that_comes_back_empty_or_old_gets_back_all_that_it_had`, `a_file_of_many_pages_is_compared_whole_and_its_damage_is_not_copied`, `the_steps_of_the_calendar_are_restored_too` and
`what_a_node_had_is_copied_once_it_is_forgotten_but_not_while_it_is_away`. All failed with the scrub switched off. On a lab: `block_log::a_node_that_comes_back_with_an_empty_disk_gets_its_events_back`.
`nobody_is_an_answer_only_while_the_log_is_whole` now deletes its event twice, since a scrub could restore it between one disk and the next. It asserts the same.
The case itself judges only etcd. An independent check that swaps both disks of a node under load, once for empty ones and once for old ones, found the block of each of 8,100 flows on two disks.

## Cost
- A pass lists the folders of every node that could have a copy, and reads the hours that have changed on both sides, which is usually the present one. The rest between passes is 100 times the last, but from 10 s to 10 minutes.
  The first pass on files without a ledger reads them all. Copying is not throttled. None of this was measured on a log of a carrier's size.
- The warning raises `KeelBlockLogFailing` until the copying is done.
- An hour that an operator removes from one node comes back. The runbook says what to do instead.
- There is a new request between nodes (`FORMAT` 10), and a new file, `scrubbed.json`. The log's lines are as they were.

## Independent check
Three bugs were found and fixed: [log-scrub-bad-sector](log-scrub-bad-sector.md), [log-restored-hours-kept-twice](log-restored-hours-kept-twice.md) and [log-scrub-stale-pass](log-scrub-stale-pass.md).
By reading, a node also listed all its files once for each node that asked, on a thread for each, and all ask when one comes back. Those who wait now share one listing (`scrub/shared.rs`).

A lab of four nodes on three busy cores refilled 720 hours, which were 5,760 files and 465 MB. That went at about 30 MB/s, or 130 small files a second, and nothing was copied twice. All 100 flows answered
at every look, and `keel status` took at most 0.14 s. At that rate 180 days of a carrier's log take over a day. A first pass over 35,000 files had not ended after 130 s. A log of terabytes is still unmeasured.

Two more were mended after a second check: [log-scrub-unlisted-disk](log-scrub-unlisted-disk.md) and [log-scrub-slow-calendar](log-scrub-slow-calendar.md).

`a_node_that_comes_back_with_an_empty_disk_gets_its_events_back` was seen to fail with the scrub switched off. To delete the event twice in `nobody_is_an_answer_only_while_the_log_is_whole` only made its race
rarer. It now deletes it before each question, and demands the same answer. The second check found that as strict as before. But both forms would have
retried past a wrong `nobody`, which now fails the test at once.
