# etcd's guards believed anybody

**Mended** for an etcd that Keel runs with TLS. **Open** for one's own, as SECURITY.md says. Found by a review of the bounds of trust.

**How it showed.** With one server down, a plain listener at its address said that its disk was empty, and the others started etcd without it. Another repeated a dead member's last report, and that member was never replaced.

**Cause.** The roll call at the peer port, and the reports at port 2382, were in the clear, though etcd itself had TLS.

**Fix.** Both go by TLS with the members' certificates. See [0651](../0651-whom-etcds-guards-believe.md).

**Test.** `etcd_trust::no_answer_in_the_clear_lets_etcd_start_without_a_server` and `no_answer_in_the_clear_keeps_a_dead_member_from_being_replaced`. `guards_of_both_releases_start_and_change_an_etcd_with_tls_together` covers the upgrade.

**Cost.** A handshake for each call. A caller in the clear, such as a guard of 0.3.0, waits 200 ms for a report.
