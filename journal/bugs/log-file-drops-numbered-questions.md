# log-file-drops-numbered-questions

## How it showed

An independent test of the logs gave `keel who --file` rows that began with `#1042`. Those about an IPv6 subscriber, or with a mistyped address, vanished, and the exit status was 0.

## Cause

A line that began with `#` was a comment unless a cell was a good IPv4 address, and with no header it always was. By reading, a question about an IPv6 subscriber was dropped above the header too, and so was any row after a stray quote in a note.

## Fix

A line is a comment only if it has no number after its `#`, nothing like an address, and no digit in a further cell. Any other is answered or refused. A cell whose later lines are themselves questions is refused.

## Test

`a_numbered_question_is_no_comment` and `whatever_is_in_doubt_is_refused_by_its_line` in `commands::who::sheet`.

## Cost

A question that was put out of use with `#`, or a comment that names an address, is now refused.

**An independent test of the fix** found that it refused a file for the comment `# added later, 8 Jan`. Words with a space after each comma, and no address, are a comment again. A prefix above the header is still refused, since it may be a question.
