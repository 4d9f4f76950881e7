# A tunnel got two flows, and a kill ended the wrong one

**Mended.** An independent test of features in combination moved a subscriber's tunnels off an address, and within the hold-down gave it that address by 1:1 NAT. Each tunnel then had two live flows with one inside key, and neither `--rejudge` nor `keel flows kill` shut its caller out.

**Cause.** A caller that had found a record by its outside key was taken to have found the one with its inside key. A resting tunnel that has been set aside has only the first.

**Fix.** For such a record the inside key is looked up too, and the caller is refused while that flow lives.

**Test.** `a_tunnel_that_has_moved_gets_no_second_flow_when_its_former_address_becomes_its_own`.

**Cost.** Nothing.
