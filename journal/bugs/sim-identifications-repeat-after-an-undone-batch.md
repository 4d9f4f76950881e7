# NAT64 repeats identifications after a batch is undone

**Open.** No fix was tried.

- **Found by** the simulator, once it judged identifications: 2 of 1,600 fresh seeds of `--nat64`.
- **How it showed.** Packets to one server left with 41227, 41228, 41226 and 41227.
- **Cause.** A trace showed one worker reserving the same run twice, 210 ms apart, while the map was changing. The record had lost the first reservation, as it does when a replaced owner's last batches are undone.
  The worker trusts its run for 250 ms without a look at the record, so it gave out numbers that were then reserved again.
- **A fix** would have a worker forget its runs whenever it begins to own a shard. The function is not told of that today.
- **Test.** `open_bug_no_identification_repeats_after_its_run_is_undone` in `keel-functions`, which puts the record back by hand. The simulator's `may_trust_undone_run` excuses it, and should go with the fix.
