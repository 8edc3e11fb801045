# undo-format-8: a clause could lose its number just after an Enter had replaced its end

## How it showed
Found by the random check in [undo-format-7](undo-format-7.md). Select from within a clause into a later paragraph, and press Enter. Before the page has fetched the structure again, delete the new LF. The clause took the later paragraph's look, and undo did not give its own back.

## Cause
The cluster gives the new LF the first paragraph's properties. The page gave it the last one's, and both the join and undo's memory used those.

## Fix
The page now gives it the first one's, if that keeps its first words.

## Tests
"a clause keeps its number through a deletion…" in `web/browser/undo.test.ts`.
Without the fix of [undo-table-7](undo-table-7.md), this one made 4 of 2,400 random runs worse, in which that bug had been hidden. With it, none failed that had passed.

## Cost
Where [undo-format-11](undo-format-11.md) gives a clause a wrong look, it can now lose its number too.
