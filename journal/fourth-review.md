# A fourth review: how the last fixes meet

An independent check, by someone who wrote none of those fixes. It is by reading, except where it says what was run. It found no new bug between them.

| Where they meet | Verdict |
|---|---|
| A heartbeat's second count of loss, and its introduction | It fits. `a_heartbeat_with_every_list_full_fits_one_datagram` has both, and was run. An introduction never goes with entries or a proposal. A large proposal goes in pieces, as before |
| Exits, and the side that leaves the routes | Such a node holds its own BFD down, so its routers are `Awaited` and not `Lost`, and it has no exits. It says that it is not `ready`, so it is nobody's exit. One that is `Lost` by a missing route finds no ready peer on that side |
| Exits, and links that are given up | A link that is avoided takes its BFD down. If it was the last of its side, the node is `Lost` as after any failure: it uses exits, and is none. An exit sends on its own wire, so nothing goes round in a circle |
| Peers' writing of proposals, and precedence | A node delegates only from `propose`, which it does not reach while it gives way. So a late main thread does not let the lighter side write sooner. The writer is a peer in contact, and adds no wait of its own |

One weakness is older than exits, and limits them. A node that has been withdrawn waits 4 s for its routers before it calls them lost, and has no exits meanwhile.
An exact test has since shown that this breaks the promise of 300 ms. It is [an open bug](bugs/router-lost-while-withdrawn.md).

The checks of [the limit on shards](bugs/cluster-shard-limit-got-round.md#independent-check) and of [parking with exits](bugs/state-verdict-overtakes-exit.md#independent-check) are in their own files.

## A replaced test

`xdp::what_a_dead_link_did_not_send_never_leaves` was wrong in two ways, and both were seen on a lab.
- It asked for the status between taking the link down and sending. With 300 ms added there, the owner had noticed, no packet met the link, and the test failed after a minute.
- **It passed with `blank_unsent` taken out.** The shard has moved by the time that the link is back, so the fresh packet does not make the former owner send what its ring holds.

It now reads the counter first and sends one packet. If that missed the link, it mends the link and begins again; a stale packet that did meet it is never given a second try.
The fresh packet is sent once the flow is back with its owner, and the last assertions are unchanged. It fails without `blank_unsent`, and passed six times of six with it.

### Independent check

By someone who wrote neither test. **The new one stands, unchanged.**

- **The old one was wrong.** That is by reading, and it was not run again. Once the owner has noticed, no packet meets the link, so its wait could not end. And nothing made the fresh packet pass the ring that held the stale one.
- **The new one is stricter.** It ends with the same assertions, and only after a try in which the link refused a packet. With `blank_unsent` taken out it failed four times of four, each on receiving `stale`: with two mixes of workers, and twice after starting over.
- **Exits do not mislead it.** A packet that leaves by a peer is not counted as refused, so the test starts over, and reads that packet away first. One that was refused is not sent again by an exit.
- **It cannot loop for ever.** Every wait has a limit. With every try made to miss, it failed after 15 tries and 60 s, and said why.
- **It did not flake.** It passed 16 times of 16 at a load average of 115 to 140, twelve of them with other values of `KEEL_VARIATION`. It also passed with the first try, and the first two, made to miss.
  Three tries missed by themselves, all while six labs shared four CPUs and a try took up to 30 s.

A minute of such starvation could use up its tries. By reading, it would also time out if a false failover had moved the shard just as its owner is first read. Neither was seen, and neither can make it pass wrongly.
