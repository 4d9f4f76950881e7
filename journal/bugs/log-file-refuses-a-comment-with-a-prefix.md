# log-file-refuses-a-comment-with-a-prefix

## How it showed

An independent test of [an earlier fix](log-file-drops-numbered-questions.md) found that `keel who --file` refused a whole file for a title or a comment such as `# Pool,198.18.0.0/24`, which 0.2.0 passed over.

## Cause

Anything like an address was taken for the sign of a question that would be dropped.

## Fix

A question has a time too. A title or a comment with nothing like a time is passed over, unless a cell above the header begins with an external address, which 0.2.0 refused as well.

## Test

`the_same_questions_are_read_however_they_were_saved`.

## Cost

None. A comment with both an address and a time is still refused, since it may be a numbered question.
