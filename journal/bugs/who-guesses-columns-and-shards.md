# `keel who` guessed what a column meant, and how many shards an old log had

A port under the title `Puerto` was taken for a note. The first shards of an old archive were taken for all, so a subscriber was said to have had no port.

**Fix.** Both guesses are [deleted](../0210-asking-without-guessing.md), for `--note` and `--shards`.

**Test.** `a_title_in_another_language_is_no_note` and `part_of_an_old_log_never_passes_for_all_of_it`, which were expected failures.
