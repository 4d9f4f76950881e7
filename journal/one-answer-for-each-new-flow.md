# One answer for each new flow

## The problem

Independent tests found a dozen bugs in which a record of an older policy was used under a newer one. Two questions each had three answers in the code.
"Which port?" was decided in `create`, `may_inherit` and `explain`. "May it exist?" was decided in `admit`, `forbids` and `has_subscribers_of`.

## The options

| Option | Verdict |
|---|---|
| Add the missing condition to each copy | `may_inherit` was a list of reasons not to inherit, and each feature had forgotten to add its own |
| Stamp records with their policy's version, and inherit only within one | A record has no room, and every `keel apply` would move every resting port |
| Never inherit | A host that reconnects on one port would use up a port each time |
| Work out what today's policy gives, and inherit only if the record has just that | Chosen: `Middlebox::grant`. A new feature cannot be forgotten, since it has to be in the first step to work at all |

`Plan::admits` is the other answer, for a packet and for a record. `has_subscribers_of` compares two policies, with no flow to ask about, so it could only be put beside that.

The check of the far end was part of `admits` at first. The simulator then found a live hairpin whose peer's SYN was refused, since that peer's class had become translated meanwhile. So that check is made only where there is no live flow.

A TCP connection that may still live is the one exception: its successor inherits whatever the policy says, since a flow has one translation.

## Also changed

A flow that gives way no longer frees its port in its successor's transaction. The port rests until that very moment, and expires by itself. So an opening never logs a release.
