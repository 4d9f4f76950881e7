# disk-ipfix-messages-of-nat64-blocks-overflow-their-length

## How it showed

An independent test of the logs found it. After a rolling restart with 9,000 NAT64 blocks, a node sent a message of 69,652 bytes whose header said 4,116. Nothing behind it could be read, and Keel counted all as delivered.

## Cause

A message took up to 2,048 records whatever their length, and its length was cast to 16 bits. That number dates from when every record had 21 bytes. An IPv6 subscriber's has 34.

## Fix

Streams are divided by bytes, with the code that divides datagrams, and the conversion is checked. Template 257 is now defined in each message that uses it: it was defined only if the node had started with IPv6, though it may deliver events of another policy.

## Test

`a_stream_can_be_read_by_its_lengths_and_templates_however_many_events_of_one_family_come`, in `ipfix.rs`.

## Cost

36 bytes in each message of IPv6 subscribers.
