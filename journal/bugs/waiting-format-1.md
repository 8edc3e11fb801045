# waiting-format-1: formatting that waited to be saved moved to the next clause

## How it showed
Found by a tester of the clients, in a browser. Paste two paragraphs and undo at once, and the clause at the cursor lost its number. So did the next clause, if one that was being formatted was deleted.

## Cause
A waiting operation was only a range. When its paragraph went, the range became empty, and an empty range names the paragraph that is there.

## Fix
A waiting operation names LFs, and is dropped with the last of them (`web/src/structure/operations.ts`). The same holds when a later page sends it.

## Tests
`web/browser/undo.test.ts`: the random check, and "waiting numbering of a paragraph that has gone leaves the next alone". `web/test/structure.test.ts`.

## Cost
A page that sends an earlier page's formatting reads the whole text, if others have changed it since.
