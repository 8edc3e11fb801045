# undo-table-1: undoing a deletion that held a table lost the table and all the formatting

## How it showed
Found by a tester of the clients, in a browser. The cells came back as numbered clauses, with a notice that the table had the wrong number of paragraphs. Cut and paste did the same.

## Cause
The editor took a table's `to` for the position of its last LF, and asked for one paragraph too many, so the whole request was refused.
Behind that lay two more. Undo remembered each piece of a deletion apart, so a table in which one had typed was never whole. And new LFs inherit the cell of a deleted one, which no operation could change.

## Fix
The range is right, and a deletion is remembered as a whole. The new operation `leave_table` takes restored and pasted paragraphs out of cells that they only inherited.
The editor asks before it deletes a table that it cannot make again.

## Tests
`web/browser/undo.test.ts`: the random check, and "a table that is cut and pasted arrives as a table". `web/test/structure.test.ts`. `TestParagraphsWrittenInATablesPlaceCanLeaveIt` (removed in 23c5599a).

## Cost
One more operation in the API; nothing new on disk. Undo sends up to two operations for each paragraph, so it passes the 1,000 that a draft stores sooner.

## What the fix brought in
A tester of the fix pasted two paragraphs offline, while a colleague made a table around that place. The paste's `leave_table` was sent on a base that had the table, and cut it in two.
Paragraphs now stay if the nearest ones on both sides that are not leaving lie in the same table: `TestNewParagraphsLeaveATableOnlyAtItsEdge` (removed in 23c5599a). That costs a pass over the paragraphs in a request that has the operation.
Such a paste into the very first cell still ended up before the table: [paste-cell-1](paste-cell-1.md).

## What the fix missed
The same tester typed in a cell and, within a second, typed over a range that held the table. Undo brought the cells back as ordinary paragraphs.
Both keys were one step, so the range came back in two pieces, and neither had the whole table. A deletion of more than one character that takes an LF now begins a step, which can cost one more Ctrl-Z.
Test: "undo brings back deleted paragraphs in one piece, even just after a key among them" in `web/test/text.test.ts`.
