# clients-new-1: a dropped Word file was imported twice if the answer was lost

Found while other bugs were being fixed or their fixes checked; by whom was not recorded.

## How it showed

The first attempt made the document, and its answer was lost. The second was told that the name was taken, so the page imported the file again as `name-2`.

## Cause

The page took every `exists` for someone else's document.

## Fix

It first finds a name that is free. If `exists` then follows an unanswered attempt, and the import in that document's history has this author, the document is the one that the page made.
[import-twice-1](import-twice-1.md) extends this to attempts that the page does not see.

## Tests

"a Word file is imported once…" in `web/browser/failover.test.ts`.

## Cost

One fresh read for each name that is tried.
