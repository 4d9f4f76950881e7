# A class's last member could not be removed

**Mended.** An independent test of the API got a 422 for it, with advice to list a prefix.

**Cause.** A class must list a prefix, and the edit left it none.

**Fix.** The last prefix stays, and is also put in `except`. The next member that is added clears both. To allow an empty list would have had to wait for `keel upgrade finish`.

**Test.** `a_class_outlasts_its_last_member`, and the end of `a_former_members_route_goes_after_its_last_untranslated_flow`. **Cost.** Nothing.
