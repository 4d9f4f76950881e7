# Padding hid a question from the audit log

**Mended.** An independent test of the API and the connectors put 3,000 spaces before a time. The question was answered, and its entry had neither the time nor the address.

**Cause.** The entry was the client's raw values, cut at 3,000 bytes.

**Fix.** Runs of spaces count as one, and a value with any is quoted, so that it cannot pass for another parameter. A request whose entry would still be cut gets a 400.

**Test.** `the_audit_log_has_all_that_a_client_asks_or_the_request_is_refused`.

**Cost.** Nothing.
