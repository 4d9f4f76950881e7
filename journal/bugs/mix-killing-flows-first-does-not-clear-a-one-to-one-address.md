# The manual's way to clear an address did not clear it

**Mended.** An independent test of features in combination ended an address's flows and then gave it away by 1:1 NAT, as the page said. Subscribers that were sending were back on it before the change.

**Cause.** Until the change, the address was still theirs to use.

**Fix.** The page has the address excluded first.

**Test.** `an_address_that_is_excluded_and_cleared_first_is_soon_all_its_new_owners`.

**Cost.** Nothing.
