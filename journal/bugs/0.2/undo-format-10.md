# undo-format-10: undoing a join and a paste can lose a colleague's formatting

## How it showed
Found by the random check in [undo-format-7](undo-format-7.md). Paste a line below a clause, and join the two. A colleague formats the joined paragraph, and both steps are undone. No paragraph has that formatting.

## Cause
It lies on the LF that was left, which is the pasted one. Undoing the join gives the clause its own old LF, and undoing the paste deletes the other.

## What stayed open at first
Undo of a join was made to carry what others had changed over to the first part, as it does for a text's last line. Of 1,200 random runs that mended 2 and broke 3, so it was not kept.

## Tests
"undoing a join and a paste keeps…" in `web/browser/undo.test.ts`, which was expected to fail.

## Fixed
The editor now [states the whole result of each key](../../decisions/editor-sheets.md), and hidden words are an object. The test passes.
