# An excluded address was said to be free for use elsewhere

**Mended.** A week's trial by the manual found it, and an independent test of features in combination showed the address in use again once the exclusion had gone.

**Cause.** An excluded address counts as retired, and every retired address that was unused was released.

**Fix.** Only those that have left their pool drain and are released. One that an earlier release let go comes back with the next change.

**Test.** `an_excluded_address_stays_the_clusters_and_in_its_pools_route`, and `an_excluded_address_that_an_earlier_release_let_go_comes_back`.

**Cost.** Nothing.
