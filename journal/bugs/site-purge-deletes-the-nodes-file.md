# site-purge-deletes-the-nodes-file

## How it showed
Found by an independent test of a site's procedures. On a server that once had 0.1.0, `dpkg --purge keel` deleted `/etc/keel/keel.toml`.

## Cause
0.1.0 shipped it as a conffile. dpkg keeps a conffile that is no longer shipped on the package's list, as obsolete, and a purge deletes those too.

## Fix
dpkg drops such a file from its list if it is missing during an unpacking. So `preinst` moves it aside while it is listed, and `postinst`, or `postrm` after a failure, moves it back.
`dpkg-maintscript-helper rm_conffile` would have renamed or deleted it for good.

## Test
`deploy_guide::upgrading_the_package_asks_nothing_and_keeps_the_nodes_file` now ends with a purge.

## Cost
On such a server the file is missing once, between unpacking and configuring. A purge of 0.2.0 itself still deletes it.

This fix was changed after [again-etcd-going-back-from-an-unpacked-package-hides-the-nodes-file](again-etcd-going-back-from-an-unpacked-package-hides-the-nodes-file.md).
