# test-collisions-judges-unlisted-records

## How it showed

A run of `tcp_collisions` on fresh seeds found it: a forbidden flow seemed to outlast `--rejudge`. That was so in 12 of the seeds from 100 to 2,999, alike in both formats. Its usual seeds are fixed, and had none of those.

## Cause

The test's. `Plan::forbids` takes a record as its shard lists it, where one bit says that its port is a forward's. In a stored record that bit says that it has a former connection.
The test passed stored ones, so a caller's flow to a shared port read as one to a forward that had been removed. The commands judge listed records, and `end_forbidden` sets the bit itself.

## Fix and test

It lists each record first. All of those 2,900 seeds pass in both formats. It now runs 200 fixed seeds, of which 163 and 168 show the mistake.
