# undo-format-11: undoing two pastes that were saved together can give a clause another's look

## How it showed
Found by the random check in [undo-format-7](undo-format-7.md). Paste lines within a clause. Before that is saved, paste over earlier paragraphs, up to the first new LF. A colleague formats any paragraph, and both pastes are undone. The clause has another paragraph's look.

## Cause
The two reach the cluster as one patch, whose LFs take the looks of the replaced ones in turn. The page expected otherwise, and undo takes the difference for the colleague's work.

## What stayed open at first
The fix of [undo-table-7](undo-table-7.md) was tried on every change that replaces a paragraph's end, and mended the three cases that were known.
It was not kept, or run on random histories: each such change would overwrite what a colleague gave that paragraph while it waited, as when the page is offline.

## Tests
"undoing two pastes that were saved together…" in `web/browser/undo.test.ts`, which was expected to fail.

## Fixed
The editor now [states the whole result of each key](../../decisions/editor-sheets.md), and hidden words are an object. The test passes.
