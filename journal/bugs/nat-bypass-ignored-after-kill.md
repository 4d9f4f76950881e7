# nat-bypass-ignored-after-kill

## How it showed

After `keel apply` had added a bypass and `keel flows kill` had ended the flow, its next packet was translated as before.

## Cause

A new flow inherited the port of an ended one with the same two ends, without asking whether it was to be translated at all.

## Fix

It inherits only if `nat.bypass` says the same of it. Otherwise the old flow ends in the ordinary way, and its port rests in a record that is set aside. That covers a closed TCP
connection and an overdue flow too, with either mapping.

## Test

`policy::a_new_flow_is_not_translated_because_an_ended_one_was`, which failed on the old code. The first case says `mended`.

## Cost

Such a flow needs one free record, while the old port rests.

## Independent check

The code was read against this account, and the first case run again. It says `mended`, and nothing was found. No existing test was changed.
