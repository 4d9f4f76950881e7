# An edit was confirmed during a trial, and then undone

**Mended.** An independent test of the API and the connectors deleted a forward that a trial had taken away. It got a 200, and the forward came back with the old settings.

**Cause.** A change was refused during a trial only if it had something to store.

**Fix.** Every edit is refused then, unless it joins the trial.

**Test.** `no_edit_is_taken_during_a_trial_though_the_trial_has_what_it_asks_for`.

**Cost.** A client that repeats an earlier edit during a trial gets a 422.
