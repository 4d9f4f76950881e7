# A real BNG

## The problem

The manual's advice for accel-ppp came from its source. It was now run: accel-ppp of January 2027 with IPoE, FreeRADIUS 3.2.1 with Debian's configuration, and a lab in which one or two nodes took RADIUS. Updates came every 4 s. Each row is one run.

| Set-up | What happened |
|---|---|
| Straight to a node, with accel-ppp's defaults | All five sessions had ended 20 s after that node's death |
| To a node and to billing, as two servers | Keel got all three sessions, and billing none |
| Through FreeRADIUS, without `nostrip` | `keel who` named `a` for `a@example.net` |
| With it, `acct-timeout=0`, and `ok` in `Fail-Accounting`, which turned out to send no answer | Open sessions outlasted both nodes, and a login outlasted one. A login while both were dead was ended after three Starts. The Stop that was retried came 3 s late, and [left a busy flow](bugs/acct-far-end-keeps-a-flow-through-a-late-stop.md) |
| **With a spool, and an answer for the BNG** | No session ended. That Stop ended the flow after 3.5 s, with the fix. Every Start and Stop reached Keel, each with a stamp. Billing got one Start twice |

The wrong guess was that `acct-timeout=0` is enough. It covers only updates.

Not tried: PPPoE, which needs a kernel module, `acct-delay-start`, and how fast a large spool empties.
