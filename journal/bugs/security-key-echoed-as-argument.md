# security-key-echoed-as-argument

## How it showed
A lead: `keel KEY` answered "unrecognized subcommand", with the key.

## Cause
The parser of arguments printed its own errors, which did not pass the filter that blanks keys.

## Fix
They do now.

## Test
`secrets::a_key_that_is_given_as_an_argument_is_not_quoted` in `keel`, which was seen to fail with the filter turned off.

## Cost
None.

## Independent check
Ten more places were tried: as `--config`, as the file of `apply`, as a node, a port, a topic of `help`, a short option and the guard's command, and in capitals. None quoted it.
