# admin-revocation-is-silently-ignored

## How it showed

An independent test of the commands revoked a key in files that also had a mistake in a firewall rule. The key went on working, and nothing was logged.

## Cause

A node took `cluster.revoked_readers` only from a file that loaded whole, and dropped the error.

## Fix

While the file does not load, the node keeps the last list, and also refuses any key whose name is anywhere in the text. If it may not read the file, it refuses every read-only key. It logs the error. It also notices a change of the file's owner or mode.

To parse only that one setting was considered. It fails open when the mistake is in the syntax, in the setting's name, or in the section that it was put under.

## Test

The end of `readers::a_read_only_key_can_look_and_not_touch_and_commands_are_recorded` in the lab.

## Cost

While a file is broken, a key whose name happens to be in it is refused too, with the reason.
