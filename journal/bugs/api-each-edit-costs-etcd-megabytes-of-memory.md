# Each edit cost etcd 12 MB of memory

**Mended.** An independent test of the API and the connectors made 60 edits of a policy with 8,000 forwards. Each member grew from 30 MB to 800.

**Cause.** An edit sent the whole text four times to each of three members, and all twelve entered the log that every member keeps in memory.

**Fix.** One transaction goes to one member, with the new policy and the old one for the history, both compressed. See [0541](../0541-edits-take-effect-once.md).

**Test.** `an_edit_sends_etcd_less_than_the_policys_text`.

**Cost.** `etcdctl` cannot show a policy of over 16 kB. If the chosen member dies during the write, the command waits a second for it.
