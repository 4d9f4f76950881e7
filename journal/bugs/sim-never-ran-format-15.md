# The simulator never ran the NAT in format 15

- **Found by** a review of the changed tests.
- **How it showed.** No seed had met a dormant flow's mark.
- **Cause.** No node was told the format in use, and the spy left eleven methods of the function's trait to their defaults, `use_format` among them.
- **Fix.** Four runs in five use format 15 and the rest 14, and `--upgrade` goes from one to the other. The judge takes a marked record for the version that it was.
- **Test.** The fixed seeds must reach `dormant_flow_marked`, and Clippy refuses a spy that lacks a method.
- **Not covered.** `nat.port_rest_s` is still taken from the file, and not from the policy.
