# `keel who` refused the time that `date` prints

A trial of the manual as a new user gave it `Sat Jan  9 11:09:25 PM UTC 2027`. Only the C locale's layout was known.

**Fix.** Times are read [word by word](../0210-asking-without-guessing.md#times).

**Test.** `what_date_and_common_logs_print_is_read`.
