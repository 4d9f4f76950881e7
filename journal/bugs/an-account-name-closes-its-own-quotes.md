# An account's name can close its own quotation marks

**Found by** an operator's week by the manual.

**Cause.** `keel who` and `keel subscriber` escaped only control characters. A name with `"` in it could pass for the rest of the sentence, and a backslash before an `n` looked like a line break. The JSON was right.

**Fix.** Both escape those two characters as well, in the account and in the session's id.

**Test.** `each_family_and_realm_has_its_account_and_only_a_client_is_answered`, in the lab.
