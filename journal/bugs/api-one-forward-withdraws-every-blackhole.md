# One forward withdrew every blackhole

**Mended.** An independent test of the API and the connectors added a forward on one of two blackholed addresses. Both routes went, and no other address could be blackholed for a minute.

**Cause.** The plan without the avoided addresses was made for all of them or for none.

**Fix.** `Plan::needed_among` names those that a version needs. Only their holds end, and the rest stay avoided.

**Test.** `an_address_that_the_policy_comes_to_need_leaves_the_others_avoided`.

**Cost.** Nothing.
