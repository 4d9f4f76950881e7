# 0651: Whom etcd and its guards believe

## The problem

`keel init` gives etcd TLS, so that the network between the nodes need not be trusted. Two things got round that. The guards spoke in the clear, and a router that runs `keel steer` had a certificate as good as a node's.

## The guards

| Option | Outcome |
|---|---|
| Seal the reports with the cluster key | The service has no access to that key, on purpose. It would also have to follow rotations. And etcd's own answer to the roll call, which says that a member runs, could still be forged |
| Sign each report with the certificate's key | It needs the caller's nonce, and so a new protocol, and has the same gap |
| **TLS with the members' certificates** | Taken. At the peer port, the handshake alone says who is there: a guard agrees to the protocol `keel-guard`, and etcd to another |

Without TLS nothing is sealed, since whoever could forge a report can write to etcd.

A running leader calls a waiting guard's port with every heartbeat. The guard reads the hello, and hangs up on all but guards before any signature is made.

### Beside 0.3.0

An old caller sends nothing and waits, so a server answers in the clear after 200 ms of silence. It always will: a report is no secret. What matters is when a caller stops believing such answers.

| Option | Outcome |
|---|---|
| At once | A restarted member could not rejoin an old leader |
| Once that peer has answered by TLS | No server could go back to 0.3.0, and a new spare would believe anything |
| By the format in etcd | The guard decides while etcd is down |
| **By the format in `node.last_run_file`** | Taken. No answer from the network can lower it. With no such file, the guard is strict |

So in an upgrade, a server whose node cannot write that file cannot rejoin an old leader. Its log says whom it does not believe.

The guards of an etcd of one's own stay in the clear. They have no such file, and their peers' certificates may be of a kind that Go accepts and rustls does not, which would keep a member out for good.

## The routers

| Option | Outcome |
|---|---|
| etcd's roles | They do not guard the peer port. Each node would need a user, and a wipe or a restore would lose them all, when they can least be set up again |
| A second authority for the peers | Every server's files would change, and the roles are still needed |
| A read-only key, and ask the nodes | They have no watch of the map, and that key lists every subscriber's flows |
| **A certificate that etcd refuses, and a filter in the attendant** | Taken. The certificate lacks the usage `clientAuth`. The attendant takes it at port 2382, and passes three gRPC methods on |

`keel steer` is unchanged, but that it now looks for further members at the port that it was given.

## What is left

No certificate expires or can be revoked, and a node's is good from any address. A forged reset at port 2382 still reads as "no guard runs there".
