# log-who-calendar-put-back

## How it showed
After a calendar that was 20 s fast had been put right, `keel who` named the block's previous holder for 21 of 60 packets, and nobody for the rest.

## Cause
The search believed every date. It noticed a step back only if one block's own events were out of order. Nothing in the log said which calendar a date was by.

## Fix
The shard's count record compares the owner's calendar with the shard's own clock at every event and checkpoint (keel-functions, `block_log/count.rs`). A difference of over 500 ms begins
an *era*, and all differences are summed as the *skew*. Both are replicated, so a failover to another calendar is a step like any other. Each checkpoint has both, and one that shows a change is also
filed under `steps/`, where a search finds it whatever its date.

The search orders events by their numbers, and believes a date only within one era (`block_log/calendar.rs`). It answers only if one era alone passed through the time, and if the answer is the same by that era's
calendar, the log's last calendar, the median of the nodes' now, and the asker's. So it is also right or a gap for packets that were sent *while* the calendar was wrong, and for an owner that is wrong still.

What no design can see is an error that all those calendars share. A log that has ended, and an archive, have only their own calendars to go by.

## Test
In keel/src/block_log/tests/calendars.rs, a real shard logs to real files, and each answer is compared with what its table held:
`a_fast_calendar_that_is_put_back_blames_nobody_for_the_next_holders_packets`, and `whatever_the_calendars_do_an_answer_is_right_or_a_gap`, which draws steps, failovers, outages and lost entries from 40 seeds (`KEEL_SEEDS` for more).
Each was seen to fail with the search made blind to eras and skew.
The first case says `mended`: 60 of 60 answers are gaps. The comparison with other nodes' calendars (`Client::calendars`) runs in every lab search, but no test gives lab nodes different calendars.

`the_files_of_an_earlier_version_name_holders_but_never_nobody` is replaced by `files_without_numbers_name_only_possible_holders`, since nothing vouches for those lines' dates.

The simulator's smallest batch for mixed traffic went from 640 to 680 bytes. It is meant to be little more than the largest transaction, and a release at a step of the calendar is now up to about 45 bytes larger:
seed 1452 made one of 598 bytes, with room for 597. A node refuses any setting below `SAFE_MESSAGE_BYTES`, which has room for seven records that change in every byte, and this transaction has five.

## Cost
- More gaps, listed in docs/logging.md. While a calendar is wrong by hours, most of its shards' log is a gap. Steps that do not cancel out widen every earlier question for good.
- A holder is proved only once a checkpoint follows. For a recent time the command asks for one.
- Formats: the count record and the block record, checkpoints (`skew_ms`, `era_from`, `era_after`), the folder `steps`, and the requests `Locate` and `Calendar`. `FORMAT` is 10.
- After a step back, a release has the date of its own calendar, in IPFIX too, and so may be dated before its assignment.
- A packet that takes no block does no more work. One that takes or frees a block does a little more arithmetic on a record that it wrote anyway. That was not counted.

## Independent check
**Found:** wrong names after a slew, in [log-who-calendar-slewed](log-who-calendar-slewed.md), and needless gaps, in [log-who-skew-of-failovers](log-who-skew-of-failovers.md).

**Held,** on labs of four nodes whose clocks were shifted one by one, asked both live and with `--archive`: calendars from 9 s slow to 6 s fast with two failovers between them (only right names and gaps);
twelve kills and pauses, also of every node at once, with right calendars (52 of 52 right, no gap). In unit tests: 400 steps of 450 ms (`many_small_steps_blame_nobody`), and the randomised test with 400 seeds.
The first case still says `mended`, with 60 gaps.

**Left:** from reading, a worker reads the calendar once a round, so one that stalls within a round for over half a second, and stays owner, can log a step back and a step forward. That costs gaps and no wrong answer. The pauses above did not show it. That was [mended later](log-who-stall-looks-like-a-step.md).

**Changed tests.**
- The simulator's 640 bytes was wrong, and 680 is as strict. No node can have such a batch: the smallest `cluster.mtu` is 1200, and `the_largest_transaction_fits_a_batch_at_the_smallest_mtu` requires room there for
  seven records that are each sent whole and changed in every byte, 952 bytes. The simulator's figure only has to be little more than the largest transaction, so that nearly every batch is cut: 680 leaves 637 bytes
  for 632. A smaller format cannot restore 640. That leaves 53 bytes for two deltas, of which 16 are their headers, and a step changes the skew, the era's date and number, and the count's date, number and deadline, beside
  all that turns a block's record into an event.
- `files_without_numbers_name_only_possible_holders` is stricter than the test that it replaces, which required a name from dates that nothing vouches for.
