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

## A hole in the fix

An independent test of the fix revoked `"CORP\\alice"` and `"jos\u00e9"` in a file with a mistake. Both keys went on working, since a name was sought only in the raw text. It is now also sought in the text as TOML's own decoder reads it, taken as one long string. To parse the list would not do, since the mistake may be a lost quote. The test is `a_file_with_a_mistake_revokes_a_name_however_it_is_quoted`.
