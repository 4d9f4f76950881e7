# A site behind a guard against SYN floods cannot be reached

- **Found by** a lab case in which the host's own TCP calls a guard that answers with a wrong acknowledgement, and waits for the RST.
- **How it showed.** Each SYN-ACK was counted as `drop_out_of_window`, and the client never connected.
- **Cause.** The tracker dropped every SYN-ACK that the client would refuse, though that refusal is what its sender needs.
- **Fix.** It passes as a bare acknowledgement. [0190](../0190-challenges-to-a-syn.md) says why.
- **Test.** `tcp_challenges::` in `keel-functions`, and the guards' stories in the comparison with Linux.
