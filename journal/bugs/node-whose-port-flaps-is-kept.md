# node-whose-port-flaps-is-kept

## How it showed
In the simulator all the paths to or from one node were dead for 50 ms in every 300, or 100 in every 1,000. They were graded down, but the node kept its shards for all 15 s of the run, and lost 17% or 10%.
With 20 in 200 or 60 in 500 it took from 9 s to over 14 to give it up. An even loss of 20% takes 2 s at most.

## Cause
A suspect passed the ping test after 125 ms without loss, and was then left alone for 2 s. Most tests fell between two outages.

## Fix
A peer that has been a suspect for 4.5 s, which is longer than one fault holds its paths down, or that has just been readmitted, passes only after 16 quiet windows. Each takes 8 off its excess, so outages add up and a loss of 3% does not.
It still fails only while it is losing pings. With more suspects than can be tested at once, tests stay short.

## Test
`a_node_whose_whole_port_flaps_is_given_up` in `keel-sim` has those four rhythms, and requires that the node has no shard from 10 s to 20 s. The runs above are the same scenario without the fix.

## Cost
Such a suspect and its witnesses are pinged for half of the time, and not for a sixteenth. Outages that are rare and short, such as 30 ms in 600, do not add up. Nor do any in the first 4.5 s.

With these changes `a_mended_node_returns_soon_on_a_network_that_loses_a_little_everywhere` failed in 2 of its 16 seeds, which took 4 s against 3. Where all paths lose 2%, the test of a rejected peer can fail by chance,
and the next came 2 s later. One that fails narrowly is now repeated at once. That test is unchanged.
