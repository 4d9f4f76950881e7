# A node was ignored after etcd and its wall clock had both gone back

**Mended.** Found by [reading the bounds of trust](../bounds-of-trust.md).

**Cause.** A run's number must be above every earlier one's. It went only by the calendar and by the last registration in etcd.

**Fix.** It also goes by the run that `node.last_run_file` names. To fail, that file must now be lost or old as well.

**Test.** `an_incarnation_grows_when_both`, which was an expected failure. **Cost.** One more read of that file in a start.
