# ops-owed-files-stay-unwarned-without-a-collector

## How it showed

An independent test of the operator's procedures took a dead collector out of the nodes' files. Its arrears stayed on the disks, with no warning.

## Cause

Only the collector's thread looked for them.

## Fix

A node with no collector looks for them every six seconds, and so warns until they are deleted. It does not delete them itself, since the setting may be missing by mistake.

## Test

`a_node_that_no_longer_has_a_collector_still_counts_what_that_is_owed`.

## Cost

None.
