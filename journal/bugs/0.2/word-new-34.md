# word-new-34: a restore of a very large structure is refused on a small node

Still open.

## How it showed

An independent check of the fix of [word-new-19](word-new-19.md) found that, with `--memory 256MB`, the restore of a deleted text with 90,000 changes of format is 413. Before that fix it was 200.
The author of the fix of [word-new-32](word-new-32.md) found the same for one word among 90,000 paragraphs. A later independent check got 413 among 80,000, and 200 among 65,000.

## Cause

A restore now brings back the structure. It holds the paragraphs of both versions while it plans. Each change of format that comes back needs two pins, beside those that the document must keep for recent versions.

## What was tried

Giving those pins equal data did not help, since a document is charged for each pin. Falling back to the words alone would be word-new-19 again, with no sign of it, and that was worse than a refusal.
The earlier text can still be read, and the error says what to do.

## Tests

`TestOneWordIsRestoredAmongVeryManyParagraphs`, in `conformance`.

## Since sheets

The test of 90,000 paragraphs passes. A restore of 90,000 changes of format was not tried again.
