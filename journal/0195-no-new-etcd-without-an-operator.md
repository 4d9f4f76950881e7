# No new etcd without an operator

## The problem
After a blackout from which a member did not return, the guards founded a new etcd by themselves ([0082](0082-a-new-etcd-after-a-blackout.md)). That was two of the four ways in which etcd could fork or lose a confirmed change, and it had had eight bugs.
It also did little: it needed fencing, and never worked with three nodes, with four that had three copies or shared a zone, or with two servers off. Every flow is lost by then in any case.

## Options
| | Why not, or why |
|---|---|
| Keep it, off by default | The code and its twelve expected failures would stay, and nobody would run it |
| Resume the old etcd on a fencing agent's word | The agent says that a server is off, not that the other disks are current. One old disk would lose confirmed changes under default settings |
| Delete it, and leave the signal | The signal must be sent on each server, checks nothing, and needs `keel forget` afterwards. `keel status` said only that etcd was out of reach |
| **Delete it, and add `keel resume-etcd`** | One command, on one server, for every size of cluster, with or without fencing |

## The command
It starts the *same* etcd from a majority of its disks. With honest disks that is only Raft, so a late server can do no harm and nothing has to be given up beforehand.

- **How the word travels.** The guards' port reads nothing and the guards have no key, so the command leaves a file in its own server's data directory and holds a lock on it. That server's reports carry the word while the lock is held, and the other guards find it at their roll call. The attendant carries it once that member runs.
  A first design had each guard adopt the word and publish it again. That needed a handshake before the first member could start, and a rule for when a word ends.
- **What it binds.** The word names where each vouched log ends. A guard that has restarted with another disk does not take it. Unlike the signal, it overrules no objection but the silence of the named servers.
- **A node that knows better.** Nodes note the last revision that they saw. The founding compared that with a disk by running etcd on a copy, after writing into etcd's private log. Now the attendant notes an index and a revision once a second, and no entry raises the revision by more than one, which bounds what a log can hold.
  `etcdctl snapshot status` was no use: the contents lag the log by up to 100 ms, which is when a blackout's failovers are written, so it would refuse sound disks.
  The bound is loose by the entries of the last second that raised no revision. The lab's test first copied a disk in a new cluster's first second, and the few writes of one `keel apply` went unnoticed. A disk last written by an earlier release has no such note, and is taken on the operator's word.
- **Forgetting.** It marks the named servers' nodes as gone, as fencing does, after a second look at those servers and at the agent.

## Beside the last release
A stored `member/heir` still keeps the old etcd from starting. Reports say `heeds_heirs: false`, which keeps an old guard from founding beside a new one. The node still locks its note, since an old guard takes an unlocked one for an ended run.

## Cost
A blackout of four or more fenced servers from which a member does not return now waits for an operator, as all other sizes did. Time was not measured beyond the lab's tests.
