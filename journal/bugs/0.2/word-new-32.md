# word-new-32: a restore waited for ever for its own memory

## How it showed

An independent check of the fix of [word-new-19](word-new-19.md) found it, and that fix caused it. On an idle node with `--memory 256MB`, the restore of one word in 45,000 paragraphs was 503 at every try.

## Cause

The snapshot of the earlier version counts against the caller. The plan then asked for three quarters of the memory for answers, which only a caller who holds nothing can get.
A version that is made from the history held its text in the same way while it asked for the snapshot's memory.

## Fix

Both now say what they hold (`memory.WithHeld`), and ask to enlarge that. If what they hold is already more than anyone may have, the answer is 413.

## Tests

`TestARestoreOfManyParagraphsDoesNotWaitForItsOwnMemory`, in `conformance`.

## Cost

None.
