# 0613: A dormant flow in a layout's block

## Problem
A dormant flow ends early if a forward, a layout or 1:1 NAT is to have its block. A live one is waited for. Should a dormant one be too?

## Options
Nothing was built or measured.

| Option | Verdict |
|---|---|
| Wait for the sleep's end | After any restart, connections that had ended unseen would keep the block's new owner out for `timeouts.tcp_s`, and for as long as a zone is down |
| End it only when the new owner needs the block | A forward needs it at once, since callers may come at any time. In a layout it could wake, and stay for good on a port that the arithmetic gives to another subscriber |
| **It ends** | Kept. The second promise lets a dormant flow give its room to a new one, and this is that. One that was live when a fault began that may become known is still waited for |
