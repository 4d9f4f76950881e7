# A server returns with an old disk while `keel resume-etcd` runs, and etcd forks

- **Found by** the model of etcd's members, once it had an operator's word. It was not shown on real servers.
- **How it showed.** Servers 0 and 2 commit a write. Server 0 goes off, and the operator vouches for 1 and 2. Server 0 returns with a copy of its disk from before the write, and starts, since no later log waits. Server 1 cannot reach its guard, takes the word, and starts. Those two elect a leader without the write.
- **Cause.** The word hid a server from the others, and did not hold that server back.
- **Fix.** A guard does not start its member while a report carries a word that names its server. The model then found the same with the command run on a learner, which the old disk does not list. So it runs only on a voter.
- **Left.** A vouched disk that is put back to the very same position while the command still runs is covered by the word, and can fork etcd. The operator vouches against that, and the model assumes it.
- **Test.** `an_operator_may_resume_it_from_a_majority_of_disks_…`, which also shows the fork without the fix, and with a wrong word. It has three founders and two entries. The longer searches, `so_one_may_while_its_members_change`, were stopped after 15 minutes with no result.
- **Cost.** Such a server waits until etcd serves, or for the command's minute.
