# ops-who-file-takes-a-realm-for-a-note

## How it showed

An independent test of the operator's procedures gave `keel who --file` a column `Realm`, and one called `sport` beside the server's `Port`. It answered about another subscriber. An end under `SESSIONEND` or `Bis`, or one such as `3 PM`, was a note too.

## Cause

[The check of notes](ops-who-file-takes-an-end-or-a-port-for-a-note.md) knew no realms, looked at ports only if there was no `Port`, and [at an end](ops-who-file-refuses-plain-notes.md) only if it could be read.

## Fix

Those are refused. Beside a `start` with no end, so is any note that looks like a time, in whatever language its title is.

## Test

`whatever_is_in_doubt_is_refused_by_its_line` and `other_cells_stay_as_they_are`.

## Cost

A file with `Start` and `Received` is refused until `Start` is called `Time`. An end under an unknown title beside a plain `Time` is still a note: it cannot be told from `Received`, and 0.2.0 promised notes.

## What a test of the fix found

`VLANID` and `SVLAN` were still notes, plain notes such as `Konto` and `Backend port` were refused, and `+0200 (CET+1)` was read as `MSK+2` is. Those are mended, with cases in the tests of `sheet.rs` and `time.rs`.
Still refused, each by its line: a note that could be a Unix time beside `start`, and a comment with two commas under a header that begins with a note. Still notes: `sport` beside an address that has a port, and `NAT port` beside `port`.
