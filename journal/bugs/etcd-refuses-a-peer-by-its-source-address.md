# etcd-refuses-a-peer-by-its-source-address

## How it showed
With certificates, no etcd formed if the route to the other servers had another source address than `node.address`. `check-config` passed.

## Cause
etcd calls from the address that the kernel picks, and cannot be told another. Its peer wants that address in the caller's certificate.

## Fix
`keel etcd` has the member skip that one comparison. The certificate must still be the authority's, and any such certificate could already write to etcd as a client.

## Test
The lab's `etcd_members::members_with_certificates_call_each_other_from_any_address`, on etcd 3.4.
