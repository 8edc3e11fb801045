# word-new-38: a restore beside a concurrent swap put a note on another clause

Found by a tester of the clients and connectors, in 1863579b. It is mostly fixed: see [below](#still-open).

## How it showed
Some clauses were reordered. Then one site restored an earlier version, while another swapped two of them. In over a third of such histories a footnote landed on another clause, a reference named another or none, or a link was lost.
While fixing it we found that a concurrent deletion of a moved clause took the note of the one that the restore wrote back.

## Cause
Since [word-new-37](word-new-37.md) a restore kept an object's present name, but gave links and bookmarks their first ones. The rival's stand-ins missed those, so they fell behind its words.
They were also among the import's items again, which keep their order, and so pushed the notes of later clauses along.

## Fix
In `underPresentNames`, every item that is now a copy keeps that name, and its group if the order allows.
That alone was tried first, and was worse beside a deletion, which then took the restored clause's link and bookmark too.
So if the restore writes a whole clause anew, its items are copied once more, under names that no concurrent edit has seen. The restore writes only pins of the usual kinds, and logs are replayed as before.

In 700 of the tester's histories, with deletions and rewordings added, 210 had lost or misplaced a note or a bookmark. Now 2 do.

## Test
`TestClausesKeepTheirItemsThroughARestoreOfMovesAndOneMoreEdit`.

## Cost
An item can be copied 127 times, and such a restore counts as one.

## Still open
The pins of a rewritten clause's note lie dead at the start of the next paragraph, and a stand-in holds it in its place. A patch that rewrites several lines from there gives it a second stand-in, which does not count.
A concurrent restore removes the first, and the note goes to the second. Both of those 2 histories went wrong before the fix too. No fix of this was tried.
`TestASwapBesideARestoreLeavesARewrittenClauseAboveItItsNote` shows it.

## Since 0.3
A note has one place, which neither edit names. `TestASwapBesideARestoreLeavesARewrittenClauseAboveItItsNote`.
