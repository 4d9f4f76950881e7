# 0020: Rotating the cluster key

**Problem.** The key has to change while flows run. No nonce may repeat, the packet path may do no more work, and a slip by the
operator must not leave two halves that cannot hear each other. Only the last option was built; the others were judged on paper.

| Option | Restarts of each node | Against it |
|---|---|---|
| Send with the file's first key, and receive with any | 3 | The receiver tries each key, and opening in place spoils the datagram for the second try; or the header grows. A skipped step shows only as failovers |
| Reload on a signal | 0 | A stream changes key in mid-run, so every worker needs a hand-over, and a sealer made again under a key that it has used repeats its nonces |
| The new key in etcd, sealed with the old | 0 | Whoever stole the old key reads the new one |
| **Registrations list fingerprints, and each pair uses the lowest that it shares** | 2 | Two rolling restarts are slow in a large cluster |

A pair of runs has one key for life, so the argument about nonces is unchanged, and so is the code that seals and opens. A starting node
sees what everyone holds, and refuses to join if it would be deaf to one. The charter names a key that all hold, which settles the race
between the first nodes of a new cluster. It moves on when the first node starts without that key. A command's connection makes the same
choice from fingerprints in the greeting.

Two nodes that start at one moment with different keys can both pass the check. Each then logs that it shares no key with the other.

**Found on the way.** Strangers and commands shared a node's 64 connections, so 64 idle strangers held up `keel status`, and new connections
for the log's second copy. A client took a message of 64 MB from a server that had not shown the key. A TOML error quoted the line, and so
the key if its file was given as the configuration.
