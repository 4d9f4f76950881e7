# Asking the log without guessing

Three parts of `keel who` guessed, and each guess had a wrong answer among the known issues.

## Columns of a file

A title that was not known was taken for a note, unless one of five lists of English words said that it might be a port, an end or a zone. `Puerto` was in none, so the question lost its port.

| Option | Outcome |
|---|---|
| More words, in more languages | Each round of tests had added some, and each added needless refusals too |
| Judge a column by its cells | A port and a case's number are both small numbers |
| **Refuse every unknown column until `--note` names it** | Taken. About 85 lines go. The error ends with the flags to paste |

A column with no filled cell is passed over. Six titles are known to be notes, since the manual's own example has `Case`. That list can only excuse a title that is written in full, so a missing word costs a refusal, and never an answer.

## Times

Nine fixed layouts lacked what `date` prints in `en_US.UTF-8`. Libraries were weighed by their documented aims, and not tried: those that read `date -d`'s input take `01/08/2027` as American and fill in a missing year or zone, which is what must not happen here.

So the words are classed one by one, in any order, and `jiff` reads each part. With a named month and a year of four digits the order carries no meaning. The names come from `pure-rust-locales`, which has the C library's tables, and all languages that can read a text must agree: `listopad` is October in Croatian and November in Polish.

- A first draft took a day's name anywhere. `09:43:50 P` on a Friday then passed as Hungarian, and lost its "PM". A day's name must now come before the time or the month.
- Abbreviations of zones were all refused, so `date` was unreadable outside UTC. One is now taken if every zone of tzdata that uses it agrees on that day. `CET` in July is refused, since Algiers keeps it while Berlin's people merely write it.

## How many shards an old log had

Logs from before format 15 do not say. `census.rs` inferred it from where subscribers' addresses lay, and from copies on two disks, in 150 lines with a proof in bits. It still took the first shards of a log for all of a smaller cluster's, since the two can be the same line for line. Now such a question has a gap unless the operator gives `--shards`. The holders that were found are listed either way, and questions by address or port never needed the count.
