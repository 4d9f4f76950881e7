# Handovers shorten an outage

- **Found by** a fresh seed of the simulator, `2701100004175 --outages`: one in about 1,300 of that mode.
- **How it showed.** A flow that only its far end kept alive was shut out 0.75 s early, after its third outage.
- **Cause.** Nodes that lose their routers together each take the others to have some, and hand them their shards. A planned handover took the time since the last notes to have been service, if that was under a third of a second. Each one in the outage's first moments so took that much off its length.
- **Fix.** A new owner does so only if it has a way to the routers.
- **Test.** `outages::handovers_in_a_second_outage_take_nothing_off_its_length`.
- **Cost.** Such an outage may be taken to have begun 250 ms early.
