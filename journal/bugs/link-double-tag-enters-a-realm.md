# A frame with two tags entered a realm

**Found by** an independent test of the routers' links. Frames tagged 100 and then 300 opened flows in realm 300.

**Cause.** The first tag was taken off, and the frame then looked like one of the realm's.

**Fix.** A frame that still has a tag after losing one is counted as bad. **Test.** `vlans::a_realms_tag_counts_only_if_it_is_the_only_one`. **Cost.** One comparison for each tagged frame.
