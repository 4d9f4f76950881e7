# again-etcd-going-back-from-an-unpacked-package-hides-the-nodes-file

## How it showed
Found by an independent test of the fixes to etcd's recovery. On a server that once had 0.1.0, the new package was unpacked and not configured, and 0.2.0 was installed again. `/etc/keel/keel.toml` was gone.

## Cause
`preinst` moved the file aside so that dpkg would forget the conffile, and only the new package's scripts moved it back.

## Fix
No installation touches the file any more, and `preinst` is deleted. `postrm remove` makes a second link to it, from which `postrm purge` puts it back.

## Test
`deploy_guide::upgrading_the_package_asks_nothing_and_keeps_the_nodes_file` now looks for the file between unpacking and configuring.

## Cost
If the file is replaced between a removal and a later purge, the purge leaves it as it was at the removal.
