# A sweep of 13 addresses had one blackholed

**Mended.** An independent test of the API and the connectors sent 100 packets a second to each of 13 addresses in turn, with `pps` at 500. One was blackholed, and its flows ended.

**Cause.** Exactly every 13th drop was counted, so all fell on one address.

**Fix.** The gaps are drawn from 1 to 25. An estimate may then be too high by chance, so a blackhole takes three in a row that each exceed `pps` by two standard deviations.

**Test.** `no_sweep_keeps_step_with_the_sampling`, and `a_count_is_hardly_ever_taken_for_more_than_it_is`.

**Cost.** A multiplication or two for each sample. A flood must exceed `pps` by 3% at 50,000, and by 40% at 500. To count every drop would be exact, but takes a parse and two look-ups for each packet of a flood.
