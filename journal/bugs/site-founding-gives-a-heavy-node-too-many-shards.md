# A founding gives a heavy node too many shards

An independent test of a site's founding found it, on `cd59793f`.

- **Seen.** Three nodes and 300 shards, with `node.weight = 4` on one. It was founded with 280, where 256 is the most that can be taken over in time.
- **Cause.** `Founding::too_uneven` worked out the placement only if some node had a zone. More workers on one node had the same effect as a weight.
- **Fix.** It does so whenever there are over 256 shards, and the refusal names `node.weight`.
- **Test.** `founding::tests::nor_with_too_many_on_a_node_that_has_more_weight_or_workers`.
- **Cost.** One more placement as such a cluster is founded. A heavy node that joins a cluster in service is still only warned of.
