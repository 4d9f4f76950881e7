# Sessions as records

## The problem

Which flows a RADIUS message ends depended on a cache of sessions, which a new copy of a shard was not given. [The bug's file](bugs/a-late-stop-ends-the-next-customers-flows.md) has the three symptoms.

## Room for the records

A full table must not refuse a session, or a Stop would be lost in just the flood that fills it.

| Option | Verdict |
|---|---|
| Inside `flows.max`, like a mapping | Refused in a full table, and a million logins would take a quarter of the default table |
| A spare slot for each of `subscribers.max`, in every cluster | With the defaults that is 16% more memory for those who have no RADIUS. It would still be too little, since `subscribers.max` counts only those with flows |
| Room whenever there is a log | Two releases would want different sizes during an upgrade |
| `subscribers.max_sessions`, in the policy | Chosen. It is the third dimension of a table, so rule 19 covers it. Its unused slots are no vacancies, which costs a new flow two loads |

## Ending flows and storing the record

Ending needs a walk through the table, which can take a second, and two nodes may take messages about one address at once.

Storing first, with a mark that flows are owed, survives a failover by itself, but a debt that is paid late hits the next customer. So the flows end first, and the record is stored after them in the same log.
A failover between the two leaves the message unanswered, and its repeat does it all again. Each flow's end is conditional on the record being as it was judged, so a slow walk cannot end the flows of a customer whose Start has been answered.

## Ordering

The old rule allowed two seconds of slack when comparing beginnings, which made the third symptom. Every error in a time that a node works out is in one direction: the message seems later than it was. So no slack is needed, and the known session keeps the earliest beginning that was reported.

Ids outrank times. FreeRADIUS adds an Event-Timestamp to a message that has none, so a repeat can carry a fresh one.

A further fault of the same kind came up on paper. A BNG that was cut off sends its queue in order: A's Stop, 30 s late, and then B's Start. That Stop ended B's flows. A flow has no time of birth, so a late Stop now ends only the flows that have been silent since, and leaves the account in the record, so that the next Start ends the rest.

Flows that have been silent since before a session began cannot be its own, so its first message ends them even if the record shows no customer. That costs a walk for each Start of a subscriber that has flows. [The bug's file](bugs/flows-of-a-customer-who-was-never-heard-of.md) has the cases.

## Histories that no node can tell apart

- A late Stop without times, of a session that was never heard of; and the Stop of a new session whose Start was lost. Nothing is ended, since the next Start makes up for that.
- A flow that is in use after a late Stop may be the next customer's, or the last one's that the far end keeps sending on. It stays.
- A Start without times for a session that has stopped may be a repeat, or a restarted BNG that uses the id again. It is taken for the second.
