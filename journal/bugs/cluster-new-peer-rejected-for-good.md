# cluster-new-peer-rejected-for-good

## How it showed
`fresh_seeds_hold` failed at seed 1652631057, on `994f845`. A node did without a peer for the 40 s that the simulator waits, though every path was sound, and shards lacked copies meanwhile.

## Cause
The detector itself rejects a new peer whose first probes fail and that has no relay, so that it is never in contact for a moment. Only the review of rejections ends that, and it skipped each peer with a good way and no case.
If a relay came into contact in that same step, the peer had a good way by the time of the review, and never got a case. That skip is older than the change that brought the seed to it.

## Fix
The review also takes each peer that the detector holds to be rejected.

## Test
`paths::rejections::tests::a_new_peer_whose_relay_comes_just_as_its_path_fails_is_not_rejected_for_good`, in `keel-cluster`, fails without the fix. The seed holds with the fix alone added.

## Cost
None.

## Independent check
By reading, and nothing was found. A peer that the detector rejects now always has a case, and each review sets the flag to what the case says. The test is exact.
