# `keel grant` and `keel new-node` wrote files that did not work

**Mended.** An independent test of the operator's tools granted a key from a file with a `deterministic_table`, and every command then failed. A new node's file kept the other server's `node.http`.

**Cause.** The first copied a relative path to another folder. The second lacked that setting, and checked its result in the wrong folder.

**Fix.** A granted file has the policy spelt out. `node.http` is moved unless it is on loopback, and so is a `path.icmp_source` that is the node's own.

**Test.** `copies_of_a_file_with_a_table_of_ports_and_an_own_address_for_metrics_work`.

**Cost.** Nothing.
