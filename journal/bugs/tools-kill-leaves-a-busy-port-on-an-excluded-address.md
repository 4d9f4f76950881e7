# tools-kill-leaves-a-busy-port-on-an-excluded-address

## How it showed

Found by an independent test of the commands. One inside port had 3,000 flows, and its address was excluded. `keel flows kill --subscriber` succeeded, and its new flows still left from that address.

## Cause

Flows are ended 128 at a time, with packets in between. One that had been ended opened again on the mapping that the later ones still held, and so kept it.

## Fix

The command goes round again while a pass has ended a flow whose mapping the policy would not give now, as it did for retired addresses. It fails after 20 passes.

To close the mapping to new flows meanwhile was rejected: a command that died would leave that port locked out. To repeat for any shared port would end a busy subscriber's reconnections 20 times over.

A flow's record does not have its mapping's kind of filtering. So a change of that alone is seen only by a flow from outside that today's filtering would let nobody open. That was [mended later](tools-kill-leaves-a-busy-port-its-old-filtering.md).

## Test

`mappings::a_mapping_is_outdated_if_its_port_would_be_another_once_its_flows_had_ended` has the condition. The passes themselves were tried only by the test that found the bug.

## Cost

At least one more pass, where a mapping is outdated. That also ends the flows which have opened since, and counts them.

**An independent test of the fix** found that the command went round 20 times, and failed, for a forward's flows on an owner of 0.2.0, which does not mark them. It now also asks the policy. Only that test's own case shows this.
