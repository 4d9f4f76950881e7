# log-who-address-moved-between-clusters

## How it showed

One cluster releases an address and runs on, and another is given it. In their joint archive, `keel who` says `gap` for that address. Each archive alone answers.

## Cause

The first cluster's checkpoints still list the address. So two logs have it at one time, which is taken for a wrong calendar.

## Why it stays

No fix is possible from the lines that are stored. They name no cluster, and do not say that an address was released. So one cluster writes the very same lines if it ends, and its successor begins with a calendar that is slow. Then `held` from the second log would name a subscriber that had the port only later, though the first log's calendar was right.

New checkpoints could leave out a released address. But the search and the census of shards both rest on a log never losing one, and a mistake there gives a wrong name where today there is only a gap. That was not built.

## Test

The expected failure is `open_bug_an_address_that_moved_between_running_clusters_is_found_in_their_joint_archive`.
