# What the drivers refuse

A reading of DPDK 22.11's drivers against the shim found sixteen mismatches. No card was used, then or here. The test card now has a profile for each driver, with its refusals and its refilling, and `tests/rings/drivers.rs` starts the wire on each.

| Mismatch | Seen in | Done |
|---|---|---|
| ice, iavf and bnxt refuse a VLAN beside an address; so does ixgbe. i40e may miss tagged frames that have a priority | The pattern lists of `ice_switch_filter.c`, `ice_fdir_filter.c` and `iavf_fdir.c`; `bnxt_flow.c` | These five get untagged rules |
| 128 frames a call empty Intel's rings, which get 32 or 64 new buffers a call | `*_RXQ_REARM_THRESH` | At most 32 a call |
| On i40e a rule for an address misses UDP, and so BFD | `i40e_flow.c`, `NONF_IPV4_OTHER` | A second rule, on that driver alone |
| bnxt's table has no size until it is configured | `bnxt_rss_hash_tbl_size` | Configure, ask again, and configure with RSS |
| bnxt takes no rule for queue 0 | `bnxt_flow.c` | The peers' port hashes everything to that queue |
| A virtual function may not turn pause frames off | `bnxt_flow_ctrl_set_op` | A warning |
| ice needs `ice.pkg`; mlx5 takes a port from the host; VFIO without an IOMMU | `ice_ethdev.c` for the first | `check-config` refuses |
| mlx5 copies headers into its ring from eight queues on | `mlx5_txq.c` | `txqs_min_inline`. What that costs is not known |
| `slave` became `member` in 23.11 | Debian 13's headers | Three aliases |

Tagged rules could have been tried first, and replaced on a refusal. That was not taken: i40e and ixgbe *accept* some tagged rules and then match wrongly, so only the driver's name can decide.

Not done: DS-Lite's hash on ice, IPv6 rules on ixgbe, a rule for LACP and the 82599's 16 queues are only in the manual. Whether an untagged rule catches tagged frames on the five drivers is from their parsers' design, and needs a card. CI does not build against DPDK 24.11, and the package still depends on 22.11's libraries. The three mismatches of AF_XDP are untouched.
