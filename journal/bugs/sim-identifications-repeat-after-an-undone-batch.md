# NAT64 repeats identifications after a batch is undone

- **Found by** the simulator, once it judged identifications: 2 of 1,600 fresh seeds of `--nat64`.
- **How it showed.** Packets to one server left with 41227, 41228, 41226 and 41227.
- **Cause.** A trace showed one worker reserving the same run twice, 210 ms apart, while the map was changing. The record had lost the first reservation, as it does when a replaced owner's last batches are undone.
  The worker trusts its run for 250 ms without a look at the record, so it gave out numbers that were then reserved again.
- **Fix.** The engine tells the function whenever it recovers a shard or takes one from another worker, and NAT64 then gives up that shard's runs. A change of backups undoes nothing, and so keeps them.
  Only to look at the record again would not do: another owner can have written the same bytes in the same millisecond.
- **Test.** `no_identification_repeats_after_its_run_is_undone` in `keel-functions`, which puts the record back by hand and has the owner recover. The simulator's excuse, `may_trust_undone_run`, is gone.
- **Cost.** Each recovery walks the worker's addresses, and skips up to 127 numbers of each of that shard's counters. No packet does more.
