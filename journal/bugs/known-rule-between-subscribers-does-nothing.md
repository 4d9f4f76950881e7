# known-rule-between-subscribers-does-nothing

## How it showed

Found by an independent test of the known limits. A rule that drops all from one subscriber's address to another's was applied with a warning, and 20 of 20 hairpins passed.

## Cause

Each half of a hairpin is judged in its own shard, which knows only the other's external end.

## Fix

`keel apply` and `keel check-config` refuse it. To make it work was rejected [before](nat-inbound-rule-does-nothing.md). A stored policy, a rollback and a node's file still load, or an upgrade would stop nodes, and `keel status` names the rule.

The old warning also fell on rules for untranslated subscribers, which do work. Those are not refused.

## Test

`rules::a_rule_that_would_only_seem_to_keep_subscribers_apart_is_refused_in_a_file`.

## Cost

A file with such a rule must be edited before its next `keel apply`, even if the rule was only a second guard against forged sources.

**An independent test of the fix** found that such a rule passed in a realm's class, if it named no `source`. The class now counts as its source: `so_is_one_of_a_realms_class_…`.
