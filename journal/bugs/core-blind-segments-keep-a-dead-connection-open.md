# Blind segments keep a dead connection open

**Mended.**

- **Found by** an independent test of the tracker.
- **How it showed.** Bare acknowledgements with random numbers reached the subscriber and kept its flow for good, if its SYN had had no answer, had been refused or had been given up.
- **Cause.** The tracker said that any bare segment *fits* while its sender has sent no SYN, so that a challenge could pass. Whatever fits prolongs.
- **Fix.** It is a *stranger* now, as on ports that are used again: it has 10 s from the SYN, prolongs nothing, and is dropped once the connection has ended.
- **The same mistake elsewhere.** The subscriber's RST to such a challenge prolonged the flow too, and is a stranger now. A blind SYN, which passes for a simultaneous open, and an RST in its window no longer prolong. Any RST ended a caller's half-open connection; it now needs the number of the caller's SYN or of the subscriber's challenge.
- **Wrong guess.** The subscriber's RST to a challenge first still ended the connection. The challenge to a second copy of the SYN was then dropped, which `tcp_challenges::` caught.
- **Tests.** `tcp_blind::` plays twelve stories from either side, and tries six blind segments after each step. The fuzzer's `tcp` target asserts the same of any input.
- **Cost.** One test of flags for a SYN or an RST from outside.
