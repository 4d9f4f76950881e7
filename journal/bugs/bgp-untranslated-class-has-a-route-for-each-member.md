# A class that was not translated had a route for each member

**Mended.** An independent test of the latest fixes gave a class with `translate = false` 15,000 members. The router got 15,002 routes where 0.3.0 gave it one, and a rollback withdrew none. A limit on prefixes could so end the session in an upgrade.

**Cause.** [Such a class is now announced](api-bgp-leaves-out-a-class-that-is-not-translated.md), as it is written. A route stayed while it was within `subscribers.prefixes`, since nothing said when its last untranslated flow had ended.

**Fix.** Beyond 32 prefixes, the entries of `subscribers.prefixes` around them are announced. A former member's route is released like a retired address, by a later command that lists its flows. See [0650](../0650-routes-of-untranslated-subscribers.md).

**Test.** `many_members_that_are_not_translated_are_announced_by_the_subscribers_prefix_around_them`, `members_that_come_and_go_keep_a_route_but_leave_no_pile_of_them`, `the_route_of_a_member_that_has_left_can_be_released_and_no_other`, and in the lab `a_former_members_route_goes_after_its_last_untranslated_flow`.

**Cost.** A listing of flows for each former route, and one more version when any is released. Over 32 members in 100.64.0.0/10 have all of that announced.
