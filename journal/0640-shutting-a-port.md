# Shutting a port

## The problem

`keel flows kill` and blackholes went through a table by slots. A caller that came meanwhile got a slot that had been passed, and its flow kept a full-cone port open for the next caller.
A change of customer follows a list whose end the callers join, but never reaches that end if they come faster than it ends them.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Repeat the pass until it finds nothing | A pass through a large shard takes longer than the time between two callers |
| The subscriber's list, as in a change of customer | Only a cluster with sessions has it, and a flood outruns it |
| The owner refuses chosen callers while a command runs | A takeover forgets that, and a forward's callers would be dropped for seconds |
| To end a flow ends the others of its port | The only flow that the pass would have met may expire first, and after a takeover the pass no longer finds the port |
| **The pass meets the port's own record, marks it as shut, and empties the port's list** | Chosen. The record stays in its slot while the port is in use, and the mark is replicated |

A record is chosen if the command takes every flow that it could count: a mapping unless `--remote` is given, and a permit for `--remote ADDRESS`.
The subscriber's next flow takes the mark away, so an interrupted command leaves nothing to clean up. A change of customer sets the same mark, and takes it away in the end, since the next customer may share the port.
Format 16 would not take it away, so until the upgrade is finished the list is only emptied, for up to 1,024 steps.

Blackholes had a walk of their own, and now use the command's.

## A wrong guess

`--rejudge` was listed with the other two, and has no such race. It begins once no flow can open by the old rules, so no caller that it would end gets in meanwhile. A test now says so.
