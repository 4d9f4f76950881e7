# Two short stalls let expired flows in

**Mended.**

- **Found by** an independent test of faults on memif.
- **How it showed.** A backup stalled for 130 ms and its owner for 300. After the takeover all idle flows had a whole further timeout.
- **Cause.** A copy that finds a batch after its own pause takes it to have waited, and may then be ahead of the owner's clock. So that no flow ended early, a new owner counted any such doubt as a whole outage.
- **Fix.** It sets its clock back by the allowance, if that is under a second, and counts just that as lost time.
- **Test.** `outages::two_short_stalls_are_no_outage`.
- **Cost.** After such a takeover flows end later by the length of the pause.
