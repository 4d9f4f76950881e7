# fencing-stops-or-leaves-children

## How it showed
Found by an independent review. The watch for servers that are off ended for good if the control thread's mailbox was once full. And what a hung agent had started outlived it.

## Cause
A `while let` took one unanswered look for the end of the node. Only the agent's own process was killed.

## Fix
The watch looks again. The agent has a process group of its own, which is killed.

## Test
`fence_agent::tests::an_agent_that_is_given_up_leaves_no_child`. The full mailbox was only read, and has no test.

## Cost
None.
