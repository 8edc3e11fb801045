# undo-format-9: undoing a paste could leave its style on the paragraph

## How it showed
Found by the random check in [undo-format-7](undo-format-7.md). Paste a heading into a clause, and then paste lines into a table that is not saved yet. A colleague formats any paragraph, and both pastes are undone. The clause kept the heading's style.

## Cause
Lines in an unsaved cell become line breaks, so the second paste wrote no LF. It still noted how it had left its paragraph, over the first paste's note. Undo took the difference for the colleague's work.

## Fix
Only a paste that writes an LF notes that.

## Tests
"undoing a paste takes its style away…" in `web/browser/undo.test.ts`.

## Cost
None.
