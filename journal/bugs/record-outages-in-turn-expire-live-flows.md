# An outage that returns after one of another kind keeps no flow

Found by an independent check of recorded traffic, with a timeout of 4 s. IPv6 was down outside for 2 s, inside for 7, and outside again for 9. All 40 streams were lost, and none without the first outage. 0.2.0 loses them in any one of the long ones.

- **Cause.** Each cut, and the shard's own outages, give a flow one timeout of service from their first end. Each has its own clock for that, which runs on through the others.
- **Still open**, and no fix has been run: `open_bug_an_outage_keeps_a_flow_when_it_returns_after_one_of_another_kind`.

| Option | By reading |
|---|---|
| Keep any record that is there while a fault is in force | It expires as that ends, since its timeout of service is still used up |
| Give a whole timeout at each end | A link that flaps keeps every idle flow for ever |
| Stop one clock for all the faults that hit the record | This is the fix. It needs the start of each, on the shard's clock. The notes have only ends, and those of cuts are merged to fit a datagram |

**Mended since** by [expiry by credit](../0175-expiry-by-credit.md). The test is `an_outage_keeps_a_flow_when_it_returns_after_one_of_another_kind`.
