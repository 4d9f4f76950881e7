# nat-founding-file-has-a-rule-that-does-nothing

## How it showed

It was left open by [the fix](known-rule-between-subscribers-does-nothing.md) for such rules. A new cluster started with a drop rule between two subscribers' own addresses, and their hairpins passed.

## Cause

A policy is stored by `keel apply` and by a cluster's first node. Only the command checked.

## Fix

That node checks too, unless etcd has registered nodes, and so is of a cluster that has only lost its policy. `keel create` checks its own file, so that the operator hears of it at once. It alone would not do, since the first node may have another file.

## Test

The lab's `etcd_forks::no_cluster_is_founded_with_a_rule_…`, which also starts a node of a running cluster with such a file.

## Cost

A file with such a rule must be edited before it founds a cluster, also after etcd was wiped with no node running.
