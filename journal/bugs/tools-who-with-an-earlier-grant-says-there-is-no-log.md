# tools-who-with-an-earlier-grant-says-there-is-no-log

## How it showed

An independent test of the tools granted a read-only key, and then turned the log on. With that key, `keel who` said that there was no log.

## Cause

It went by `log.directory` in the command's own file.

## Fix

It goes by what the nodes answer.

## Test

The test in `growth` that turns the log on now asks with a file from before.

## Cost

None.
