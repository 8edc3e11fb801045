# later-6: words typed where a move was cut went out of date

Found by an independent check of the later fixes.

## How it showed
Once the move was accepted, they were listed as outdated.

## Cause
They were a suggestion of their own, whose neighbour the move deletes.

## Fix
Words typed at either end of a move belong to it, in the page that made it.

## Cost
None.

## Tests
`web/browser/suggested-moves.test.ts`.

A tester of the fix found that one undo after such typing took the paste too (deals-2). It now takes only the typing.

An undo after a Backspace beside the cut took back the paste, and left the Backspace (papers-3). A move now remembers its changes as they were just after the paste.
