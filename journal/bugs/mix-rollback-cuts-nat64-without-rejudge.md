# mix-rollback-cuts-nat64-without-rejudge

## How it showed

Found by an independent test of features in combination. A rollback to a version without NAT64 succeeded, and live connections hung.

## Cause

`has_subscribers_of` knew prefixes, realms and DS-Lite, but not NAT64.

## Fix

It lies beside `Plan::admits`, and asks that one of NAT64's prefixes stays. To ask that all stay would have refused the last step of the manual's renumbering.

## Test

`nat64::policy::to_keep_none_of_its_prefixes_ends_flows`.

## Cost

To replace all prefixes in one step now needs `--rejudge`, and NAT64 cannot be turned on with `--confirm-within`, as DS-Lite cannot.

**An independent test of the fix** found that a rollback, or a trial's end, still cut the hosts of a second prefix. One prefix in common suits only the last step of a renumbering, so a return now has to keep them all: `a_second_nat64_prefix_may_be_taken_away_…`.
