# tools-kill-of-all-ipv6-ends-a-realms-ipv4

## How it showed

An independent test of the tools ran `keel flows kill --subscriber ::/0`, which also ended every realm's IPv4 flows.

## Cause

The addresses that stand in for realms' subscribers lie in `::/8`.

## Fix

A prefix matches a realm's flow only if it names a realm.

## Test

`realms::so_do_realms_in_vnis` in the lab.

## Cost

None. The nodes apply the filter, so one of 0.2.0 still has the fault.
