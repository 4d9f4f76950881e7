# plan-tunnel-hairpin-is-reflected

## How it showed

Found by an independent test of changes of policy. GRE to a subscriber's own external address came back to it.

## Cause

The looped packet had the outside key of the sender's own flow.

## Fix

Such a tunnel is refused. It could never work, since the other end would need the same address and far end.

## Test

`tunnels::a_tunnel_to_its_own_external_address_is_refused`.

## Cost

None.

**Later.** One that 0.2.0 had opened went on after the upgrade, for as long as it was used. Its packets are now dropped too, so it times out: `such_a_tunnel_that_an_earlier_release_opened_…`.
