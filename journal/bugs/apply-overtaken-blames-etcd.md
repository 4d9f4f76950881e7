# apply-overtaken-blames-etcd

## How it showed

An independent check ran several `keel apply` at once. Some said "etcd has lost some of what the nodes know; run `keel restore-map` first" of a healthy etcd.

## Cause

The command reads etcd and then asks the nodes. If another stored a version in between, the nodes seemed to be ahead of etcd.

## Fix

Before it gives up on what it found, it reads etcd again. If the policy has changed, it says that someone else has just changed it.

## Test

`keel-lab` `apply::a_change_that_another_overtakes_does_not_blame_etcd`. It was seen to fail without the fix, twice in two runs. It needs a race in order to fail, and none in order to pass.

## Cost

One more reading of etcd, by a command that fails.
