# A rotation of the key cut off the API and SNMP

**Mended.** An independent test of the API and the connectors rotated the key as SECURITY.md says. Both then failed until they were restarted, and the subagent logged nothing.

**Cause.** Each read the key once.

**Fix.** The API reads it for each request, and the subagent for each look. The subagent also says why it finds no node.

**Test.** `what_can_never_be_answered_is_refused_and_a_rotated_key_is_taken_up`.

**Cost.** One small file is read each time.
