# later-4: figures typed at a bookmark's start leave its repeat stale (open)

Found by an independent check of the later fixes.

## How it showed
"1," was typed before "100 euros". The clean export had "1,100 euros" and "Pay 100 euros". 0.3 does the same.

## Cause
The new figures lie outside the bookmark, and `compareRepeated` sees only what is within it.

## Fix
None was tried. It would have to record whether the bookmark began at a word's start.

## Cost
None.

## Tests
`TestBugFiguresTypedAtABookmarksStartLeaveItsRepeatUnlisted`.
