# Commands left no entry in the audit log while no node ran

**Mended.** Found by a review of the bounds of trust. `keel upgrade migrate` never left one. `resume-etcd` told the nodes, but after a blackout, which is what it is for, none answers until etcd does.

**Fix.** These commands, `grant` and `restore-map` then append to their own server's file. A new file gets its folder's owner, so that the node can go on with it, and root follows no link there.

**Test.** `two_of_three_servers_go_on_after_a_blackout_with_the_last_write_and_the_third_joins_them`, and the migrations since format 14, now look for the entry.

**Cost.** Such an entry is on one disk only. On a host that is no node, the command still only warns.
