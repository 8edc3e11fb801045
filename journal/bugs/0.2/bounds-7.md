# bounds-7: a forwarded list of conflicts passed `--memory`, at both nodes

**Fixed.** Found by a tester of the fix ddd6c95d, on real nodes at `--memory 512MB`.

## How it showed

A conflict had eight deletions of 3 million control characters. Twelve readers asked a node that did not host it, and did not read: that node reached 1,101 MB.
With twenty long inserts besides, one reader took the host to 619 MB.

## Cause

The list was counted only where it was made. It travelled as JSON, which made 17 MB of words 100 MB, in several copies. The answer to the client then encoded each string whole.
Lists of suggestions, comments and history had the same faults, and the first two were not counted even where they were made.

## Fix

One rule for all four lists. A page of over 2 MB counts among the answers of each node that holds it, and is refused if there is no room.
Between nodes its strings travel outside the JSON, and to the client long ones are written in pieces. So a page costs its own bytes, whatever its characters are.
The two attacks now reach 183 and 278 MB.

## Tests

`TestListingsOfAConflictOfLongDeletionsStayWithinTheBudgetInAGroup`, `TestALongPageTravelsAtItsOwnSizeAndIsCounted` and `TestAPagesLongStringsAreWrittenInPieces`.

## Cost

The four answers between nodes have a new encoding. A long page of suggestions or comments can now get 503 while the memory for answers is in use.
