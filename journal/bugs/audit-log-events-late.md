# audit-log-events-late

## How it showed
A node was killed, and two others were paused just when its lost reports were repeated. Events reached no disk until 32 s after the kill, where docs/logging.md says ten seconds after the last failure.

## Cause
The wait before an event is reported again grew with its age, up to a minute, even if no report had ever reached a sink.

## Fix
An assignment or release that the disks lack is reported every 8 s. The wait grows only for one that the collector alone lacks, and for the hourly `held` events.

## Test
`an_event_that_the_disks_lack_is_repeated_within_ten_seconds_however_old_it_is`, in keel-functions, which failed with the old wait. The case says `mended`.

## Cost
While no two disks work, the backlog is reported 7.5 times as often as before: with the default, 125,000 reports a second in the whole cluster. Nothing changes for a packet.

## Independent check
The case says `mended` on the merged code. Nothing else was tried.
