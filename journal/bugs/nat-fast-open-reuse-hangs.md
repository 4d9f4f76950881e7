# nat-fast-open-reuse-hangs

## How it showed
A Fast Open connection on ports that Keel still held never opened. The server took the data in the SYN, and every SYN-ACK was dropped.

## Cause
The SYN with data passed without being recorded, and the record was made from its repeat, which has none (RFC 7413, section 4.2.2).

## Fix
The first SYN is now noted, and its answer opens the connection ([`nat-inbound-reuse-hangs`](nat-inbound-reuse-hangs.md)). But late segments can wipe
the note, or replace the record, any number of times before the repeat. So one flag, `FAST_OPEN`, says that an end has put data on a SYN, and it lasts as long as the
record does. An answer to that end's SYN may then acknowledge up to a segment more than was seen.

## Test
`tcp_reuse::data_on_a_syn_may_be_acknowledged_whatever_came_between_it_and_its_bare_repeat`, seen to fail without the fix. The case says `mended`.
The runs with Linux in [`nat-inbound-reuse-hangs`](nat-inbound-reuse-hangs.md) used Fast Open.

## Cost
On ports where a client has used Fast Open, a blind answer to its later SYNs hits once in 2^16 tries. It was, and is, once in 2^15 for a SYN with data.

## Independent check
The runs and the search in [`nat-inbound-reuse-hangs`](nat-inbound-reuse-hangs.md) used Fast Open. The odds of 2^16 were a real hole while the note lasted for hours:
see [`nat-pending-syn-never-lapses`](nat-pending-syn-never-lapses.md). The case says `mended`. No test was changed for this bug.
