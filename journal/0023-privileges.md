# 0023: What the packaged node may do

**The problem.** One package has to serve both wires, and a node parses packets from the whole Internet, so it should hold as little as it can.

| Option | Result |
|---|---|
| One unit with every capability | A VXLAN node would hold `CAP_NET_ADMIN` and `CAP_BPF` for nothing |
| No capability on VXLAN: `LimitRTPRIO` for the heartbeats, and `LimitMEMLOCK` in place of `CAP_IPC_LOCK` | Narrower still, but not tried: the test machine may not raise those limits |
| **A unit with `CAP_SYS_NICE`, and a drop-in for AF_XDP** | Chosen. `systemd-analyze security` rates them 2.0 and 2.6, where 10 is the most exposed |

- Without any one of the drop-in's four capabilities, a node on AF_XDP fails to start. It keeps them while it runs, though it uses them only at the start.
- Without `CAP_NET_ADMIN` a node cannot force the size of its socket buffers, so the package raises `net.core.rmem_max` and `wmem_max`.
- Under `strace`, through `docs/deploy.md` on both wires, the only call outside systemd's `@system-service` was `bpf`.
- Under systemd itself, in `systemd-nspawn`, the sandbox needed no change. But with `direct` steering BIRD failed at boot, since it starts first and only Keel's
  unit made `/run/keel`. The package now makes that folder at boot.

`keel init` fills in `examples/keel.toml`, and the manual and completions come from the definitions of `--help`, so none of them can fall behind.
