# waiting-format-1: formatting that waited to be saved moved to the next clause

## How it showed
Found by a tester of the clients, in a browser. Paste two paragraphs and undo at once, and the clause at the cursor lost its number. So did the next clause, if one that was being formatted was deleted.

## Cause
A waiting operation was only a range. When its paragraph went, the range became empty, and an empty range names the paragraph that is there.

## Fix
A waiting operation names LFs, and is dropped with the last of them (`web/src/structure/operations.ts`). The same holds when a later page sends it.

## A bug in the fix
A tester of it found that a draft of d3705688 lost its numbering and its tables, if a colleague had changed any of its formatted words. That build stored the selection, and not whole lines.
Operations now say that they are anchored. The others are not cut down, and are anchored at their base before they are moved to the newest text.
The test is "formatting in an earlier build's draft outlives a change of its words". In such a draft, a change to a table's lines can still go unnoticed, as it did in that build.

## Tests
`web/browser/undo.test.ts`: the random check, and "waiting numbering of a paragraph that has gone leaves the next alone". `web/test/structure.test.ts`.

## Cost
A page that sends an earlier page's formatting reads the whole text, if others have changed it since.
