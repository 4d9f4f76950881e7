# An excluded address was never blackholed

**Mended.** An independent test of the API and the connectors excluded a flooded address, as the manual says to do by hand. Its blackhole was withdrawn while the flood went on.

**Cause.** Only an address that a pool gave out could be blackholed.

**Fix.** So can an excluded one, which nobody needs.

**Test.** `an_excluded_address_may_be_blackholed`.

**Cost.** Nothing.
