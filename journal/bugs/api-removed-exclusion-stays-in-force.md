# An exclusion stayed in force after its removal

**Mended.** An independent test of the API and the connectors excluded an address alone and in a range. Its removal got a 200, and it stayed excluded.

**Cause.** The edit took it out of only the first entry that had it.

**Fix.** It is taken out of all.

**Test.** `an_address_leaves_every_entry_that_excludes_it`.

**Cost.** Nothing.
