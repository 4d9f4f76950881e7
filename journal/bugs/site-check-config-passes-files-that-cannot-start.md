# site-check-config-passes-files-that-cannot-start

## How it showed
Found by an independent test of a site's procedures. Four files with one slip each were called valid, and `keel etcd` started with none. A `node.last_run_file` of a later format passed too.

## Cause
`keel etcd` reads the file with a parser of its own, which `check-config` never called. Nothing compared etcd's key with its certificate before a connection was made.

## Fix
`check-config` calls `EtcdHost::load` and `last_run::check_format`, as the services do. `Tls::check` builds the TLS configuration, which compares the two.

## Test
In `keel/tests`: `what_keel_etcd_refuses_is_refused`, `the_files_of_a_later_release_are_refused` and `another_nodes_private_key_is_refused`. An older test's file had a renumbered founder, and now gives that node another name.

## Cost
None.
