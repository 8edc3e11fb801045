# undo-format-7: undoing lines that replaced an unsaved table can take a clause's number away

## How it showed
Found by the author of the fix of [undo-format-5](undo-format-5.md), in 1 of 300 random runs, with that fix and without. Insert a table. Before it is saved, paste two lines over it and the end of an earlier clause.
A colleague formats some other paragraph, and the paste is undone. The clause comes back without its numbering. It does not if the table was saved first, or the colleague does nothing.

## Cause
The operations that clear the new cells' look were still waiting. The paste replaced all their LFs, and they moved on to the pasted one, which the page did not draw.
Once anyone else had changed any structure, undo took the difference for their work, and carried it over.

## Fix
A waiting operation on paragraphs does not take in the new lines of a change that begins in an earlier paragraph. If that replaces all its LFs, it is dropped.

## Tests
"undoing lines that replaced an unsaved table…" in `web/browser/undo.test.ts`.
The random check there was run with two or three steps at once, and always with a colleague's formatting. The same 7 of 1,200 runs failed with the fix and without. One is [undo-table-4](undo-table-4.md). The others are undo-format-8 to -10 and undo-table-5 to -8. Another 1,200 runs found [undo-format-11](undo-format-11.md).

## Cost
Waiting formatting is dropped if its paragraph is the last of several that someone rewrites in one patch, as it already was for one in their midst. It used to go to all the new lines.
