# Two plans on a node

## The problem
An owner makes a record by its plan, and its table's derived state checks the record. Both went by one plan in memory. So a bit that flipped there before a table was made, or in how the pool is divided, passed the owner's check.
Every backup then gave up its table at that record, and the shard was lost with its owner ([state-misled-owner-has-no-backup](bugs/state-misled-owner-has-no-backup.md)).

## Options
Only the last was built. The others were weighed by reading.

| | |
|---|---|
| The backup keeps its table, and both nodes rebuild their plans | A backup meets a contradiction when it settles several batches, and its indexes are then spoilt. It would undo those batches, index the whole table again, tell the owner in a new message, and wait for both verdicts. And a backup that is still filling acknowledges such a record before it has the rival, so the table could become contradictory all the same |
| The backup keeps its table, and takes over | The same undoing, and the shard would go back and forth as placement returns it |
| **The tables get a plan of their own** | The owner's existing checks compare the two before each port and each new subscriber. With one of them wrong it stops, or refuses the transaction, before any backup sees the record, full or filling |

The tables' plan is built again at each new policy, from its own last settings. The shard's addresses were compared with the table's own plan, and are now compared with the workers'.

## What is left
The same mistake in both plans of one node. Its backup then sees what it would see if both of its own were wrong, and gives up its table: `no_backup_takes_a_table_whose_records_contradict_each_other`.

## Cost
A second plan in memory, and a second build at each `keel apply`, on the thread that makes tables. Neither was measured. A packet does the same comparison as before.
