# The HTTP API

## The problem

To add one forward, a provisioning system had to fetch the whole policy, edit it and apply it, and of two such edits at once the second was refused.

## One implementation for both

| Option | Verdict |
|---|---|
| In each node | A request would share a process with the heartbeats, and the node's HTTP port has no authentication |
| Run `keel --json` for each request | Simple, but each request would read the keys and build the plan again, and the audit log would name the server's user |
| Request types of its own, with a schema library | Every option would be declared, checked and described twice |
| The commands' own parsers and functions, on a thread for each request | Chosen. A route lists which of a command's arguments a client may give, and the OpenAPI document is made from those. Who is calling, and what the command has said, belong to the thread |

The price is that the document gives only the top keys of each answer. The lab's test checks those against the real answers.

## Edits

An edit is a function of the policy in force. It goes through all of `keel apply`, whose compare-and-swap fails if another has come first, and then begins again. It can also be overtaken after it was stored, while it waits for the shards.
The next try then finds nothing to change and waits for the later version, so every edit has to be idempotent. That is also what makes a 503 safe to retry.

axum is used without its features, since the TLS handshake needs an accept loop of its own in any case.
