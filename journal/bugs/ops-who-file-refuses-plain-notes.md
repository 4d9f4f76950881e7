# ops-who-file-refuses-plain-notes

## How it showed

An independent test of the logs gave `keel who --file` a column `Assigned to` with `Unit 5`. The file was refused, though 0.2.0 searched it. An end under `Finished` or `acctstoptime` was still taken for a note.

## Cause

[An earlier fix](ops-who-file-takes-an-end-or-a-port-for-a-note.md) took any cell with a digit for a time, and so could afford only whole words of titles.

## Fix

Under a word with other meanings, the cell must read as a date or a time. Such words may then be parts of longer ones.

## Test

`other_cells_stay_as_they_are` and `whatever_is_in_doubt_is_refused_by_its_line`.

## Cost

A time under `Last edited` is refused, since it cannot be told from one under `Last seen`.
