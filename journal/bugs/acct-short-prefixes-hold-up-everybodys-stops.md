# Short prefixes hold up everybody's Stops

**Mended.**

**Found by** an independent test of features in combination: after 10,000 Stops of /56s with a `subscriber_length` of 64, an IPv4 customer's Stop waited over ten seconds.

**Cause.** A batch counted messages, and each of those was about 256 subscribers. So one batch was a million records, and all others waited for it.

**Fix.** A batch counts subscribers, and messages about many have a queue and two lanes of their own.

**Test.** `a_batch_is_bounded_by_its_subscribers_and_not_by_its_messages`.

**Cost.** Those messages themselves take as long as before, since each of their subscribers still has a record.
