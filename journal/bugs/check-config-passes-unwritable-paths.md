# check-config-passes-unwritable-paths

## How it showed
An independent test of the operator's tools put `node.last_run_file` and `etcd.data_dir` under a plain file. `keel check-config` called both valid. The node then kept no audit log, and `keel etcd` never joined. 0.2.0 passes both too.

## Cause
Only `log.directory` and `bgp.routes_file` were tried.

## Fix
`check-config` tries these two as well. It leaves out the folders that systemd makes at the first start, and that the node's user cannot make before. At first it left out only the defaults, and an independent test of the fix found that it refused the path under `/run/keel` that docs/fencing.md advises. A node still starts with such a file, since a failed disk looks the same. Its log and `keel audit-log` say so, and `keel status` does not.

## Test
`files_that_a_service_could_not_write_are_refused`, which fails without the fix.

## Cost
None.
