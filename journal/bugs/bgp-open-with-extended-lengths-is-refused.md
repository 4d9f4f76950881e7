# An OPEN with extended lengths was called malformed

**Mended.** A reading of the new protocols against their specifications found it. FRR sends such a message with `extended-optional-parameters`.

**Cause.** The parameters were always read with lengths of one byte.

**Fix.** RFC 9072 is followed.

**Test.** `an_open_with_extended_lengths_is_taken`.

**Cost.** Nothing.
