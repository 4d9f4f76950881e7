# A change of a large policy delays a failover

**Open.** An independent test of the operator's tools killed a node just as a change was stored, with 65,536 addresses of 1:1 NAT. Its flows stopped for 600 to 750 ms, and otherwise for 55.

**Cause.** Each node compiles a new version on the thread that writes failovers. It did so again for each member of etcd that told of it.

**Mended in part.** It is compiled once (`a_version_is_compiled_once_however_many_members_tell_of_it`). In one run that cut the pause from 735 ms to 333.

**Left to do.** To compile it on another thread would end the delay, but a worker must still have the policy before the control thread hears of a map that needs it.

**Test.** The case of this name, which is expected to fail.
