# security-aborted-scrapes-ask-peers

## How it showed

This was a lead: scrapes that were given up made a node ask its peers 60 times a second. It was reproduced in a unit test, and not on a lab.

## Cause

The count of stalled shards was kept for later scrapes only when its answer came. A client that hung up first cancelled that.

## Fix

The peers are asked in a task of its own, which holds the lock until it has stored the answer.

## Test

`the_answer_to_a_scrape_that_was_given_up_is_used_again` in `keel`, which was seen to fail without that task.

## Cost

None.

## Independent check

The code was read, and its test run. A flood of scrapes, most of which the lobby ended, caused no failover, but the questions to peers were not counted. No existing test was changed.
