# ops-who-file-takes-an-end-or-a-port-for-a-note

## How it showed

An independent test of the operator's procedures gave `keel who --file` columns called `Stop time` and `TCP port`. It answered about one moment, and about the whole address.

## Cause

Any title that was not known as a whole was a note.

## Fix

A note is refused if a word of its title names a part that the question lacks, and its cell could be that part. To use such columns would be a guess: `TCP port` may be the server's. To refuse all unknown columns would end the notes.

## Test

`whatever_is_in_doubt_is_refused_by_its_line` and `other_cells_stay_as_they_are`.

## Cost

A file with `Destination port` and no source port is refused. The words are English, so a title in another language is still a note.
