# nat-rejudge-goes-by-the-latest-opener

## How it showed
An independent check read it in the code, and a test then showed it. The subscriber opens a connection, and the far end another on the same ports, or the other way round. New rules forbid one direction.
`keel apply --rejudge` then ended both connections or neither, by the side that had opened the latest.

## Cause
Only the flow had an opener, which also says whose limits it counts against. Its connections had none.

## Fix
A connection carries one bit from record to record, and `Flow::client` gives the side that opened it. The rules go by that, and so does the question whether a server's RST has ended it for good. The limits still go by the flow's opener.

A rejudge, or `keel flows kill --forbidden`, now visits every flow that has former connections, and judges them all in one transaction (`Middlebox::end_forbidden`). Those that are forbidden go. The flow ends only if none that may live is allowed.

## Test
`tcp_former::a_rejudge_judges_each_connection_of_a_flow_by_the_side_that_opened_it` was seen to fail without the fix. It has both orders, either connection in the flow's record, and a shared port.
The rejudge in `tcp_collisions::no_history_of_a_few_flows_panics_or_leaks` now calls what the node calls. No lab test has a flow with connections from both sides.

## Cost
The counts that the commands print, and `keel flows --forbidden`, go by the connection in the flow's own record. A flow that goes on with another is counted as ended, and a former connection that is ended alone is not counted.
For the bit, see [nat-latest-connection-expires-early](nat-latest-connection-expires-early.md#cost).

## Independent check
**Held.** In 20,000 random histories, no former connection that the outside had opened was left after a rejudge that forbade those, and nothing leaked. By reading, the bit is right in each move between records, and a rejudge does not depend on a listing that would miss former connections.
**The step in `tcp_collisions` is as strict.** It calls what the node calls and asserts more, and another step still ends whole flows.
