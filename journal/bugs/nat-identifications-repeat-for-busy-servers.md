# Identifications repeat for busy servers, and among NAT44's whole packets

- **Found by** an independent test against the RFCs, and kept as two expected failures.
- **How it showed.** Of thirteen servers that were sent 40,000 packets each, two got repeats. Two subscribers' whole packets left one address for one server with the same number.
- **Cause.** Destinations that shared a counter wrapped it together. NAT44 renumbered only what it split itself.
- **Fix.** [0192](../0192-identifications-for-busy-destinations.md).
- **Test.** `identifications::` in `keel-functions`.
