# tools-unchanged-file-makes-a-new-version

## How it showed

An independent test of the tools released addresses of a named pool, and applied the unedited output of `keel policy show`. That showed changes, and made a version.

## Cause

`Policy::releasing` left them in `nat.retired_from`, and `Policy::steps` took them out.

## Fix

Both take them out.

## Test

`a_release_from_a_named_pool_leaves_nothing_for_the_same_file_to_change` in `keel-cgnat`.

## Cost

None.
