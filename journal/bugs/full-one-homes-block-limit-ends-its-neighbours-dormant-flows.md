# One home's block limit ends its neighbours' dormant flows

**Mended.** It was in no release.

- **Found by** an independent test of [a fix](full-dormant-flows-ignore-the-resting-limit.md).
- **How it showed.** With `nat.resting_limit`, after one kill, a few homes at their `block_limit` ended 288 of 300 other homes' dormant connections, in a table that was nearly empty.
- **Cause.** Sleepers were ended to fill the limit whatever the new flow lacked, and also those whose ports needed no more rest, which never filled it.
- **Fix.** That is done only for want of a record, and only if no sleeper would free one.
- **Test.** `no_neighbours_sleeper_is_put_to_rest_for_a_subscriber_at_its_block_limit`.
