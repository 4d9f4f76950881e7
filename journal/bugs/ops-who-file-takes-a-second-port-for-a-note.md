# ops-who-file-takes-a-second-port-for-a-note

**Mended**, with what this leaves open: the operator now names each note (`a_title_in_another_language_is_no_note`).

## How it showed

A test of [an earlier fix](ops-who-file-takes-a-realm-for-a-note.md) gave `keel who --file` a column `NAT port` beside `Port`, and `sport` beside an address that had a port. It searched the other port, and so named another subscriber. `Event time` beside `Time` was a note too.

## Cause

A second port was refused only if its title had a known word for the subscriber's end. So each word that was not known gave a wrong answer.

## Fix

The rule is turned round: a question has one port and one time. Any other title that has `port` in it over a number, or `time` over a time, is refused. The exceptions are the far end's port and words such as `report`, so a word that is not known now costs a refusal.

To go by the cell alone was considered, and would need no words. But `Ticket,1042` could be a port, so most files that 0.2.0 read would be refused. And it would let `5000/tcp` and `Duration,5 min` pass, which are refused today.

An independent test of the operator's procedures also found that `Subscriber (realm 300)` and `Zone (minutes)` lost what is in their brackets, which only addresses and ports had checked. They are refused now, and so are `vLAN` and `S-Tag` beside a subscriber.

## Test

`a_second_port_or_time_is_refused_whatever_else_its_title_says` and `whatever_is_in_doubt_is_refused_by_its_line`.

## Cost

`Private port` and `Local time` are refused, though they may be harmless: `open_bug_a_harmless_note_is_not_refused`.

## Left open

A title with none of the words, such as `Puerto`, is a note: `open_bug_a_title_in_another_language_is_no_note`. Nothing in the file tells it from `Ticket`. Both could be mended only by having the operator name each column, which ends the notes that 0.2.0 promised.

An independent test of the logs found that `Dest port / source port` and `Server port end` passed as the far port. They are refused again. It also found needless refusals, which stay: `Destination TCP port`, `Subscriber (IP address)`, `Time zone (IANA)`, `Real Mail`.
