# admin-apply-ignores-an-empty-list

## How it showed

An independent test of the commands exempted a class with `udp_by_port = []`. `keel apply` exited 0 and stored nothing, so its flows ended after 2 s and not 300.

## Cause

Two policies were taken for equal if they printed the same set of lines. An empty list printed none, just as a setting that is left out. The order of a list, repeats in it, and an entry with nothing but a name were lost too.

## Fix

`changes` walks both values together, and stops only where they are equal. Where no part shows the difference, it prints the whole value. `keel status`, the history and the rollback use the same function.

## Test

`config::changes::tests::any_two_settings_that_differ_give_a_line` in `keel-node`.

## Cost

A list in another order now makes a version, and `keel status` warns of a file that differs only so. A new class shows its empty lists.
