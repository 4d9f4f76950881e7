# log-who-address-moved-between-clusters

## How it showed

One cluster releases an address and runs on, and another is given it. In their joint archive, `keel who` says `gap` for that address. Each archive alone answers.

## Cause

The first cluster's checkpoints still list the address. So two logs have it at one time, which is taken for a wrong calendar.

## Fix

Checkpoints now name their cluster, by its name and a digest of its key. The name alone would not do, since `keel init` gives each the same. The policy's identity would do too much: it changes when etcd is wiped in a blackout, which is just when a next log begins by a wrong calendar.

Where the joint answer is a gap of the kind `calendar`, and every log names its cluster, each cluster is judged by itself. The answer stands if each is whole and only one had a holder. So it is no worse than asking each archive alone.

New checkpoints could instead have left out a released address. But the search rests on a log never losing one, and the first cluster's `nobody` would have become a gap.

## What stays

Stored lines name no cluster. One cluster writes the very same lines if it ends, and its successor begins with a calendar that is slow. Then `held` from the second log would name a subscriber that had the port only later. So they keep the gap.

## Tests

`an_address_that_moved_between_running_clusters_is_found_in_their_joint_archive`, `two_clusters_make_a_gap_if_both_had_a_holder_or_one_lacks_events` and `two_logs_of_one_time_make_a_gap_unless_they_name_two_clusters`.
