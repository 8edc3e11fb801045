# word-new-30: a footnote that had been removed came back

## How it showed

An independent check of the fixes of [word-new-19](word-new-19.md) and [word-new-21](word-new-21.md) found it, and those fixes caused it.
A note was removed by `remove_object`, or by the editor's deletion around it. It returned, also in the clean export, after a restore or a move of its clause that had not seen the removal.
Accepting an earlier suggestion is such a move. After two restores or two moves at once, a later removal was acknowledged and did nothing.

## Cause

A removal took away the pins of the one anchor that it saw. Restores and moves now pin an item anew, so it can have others.

## Fix

A removal also leaves a pin that names the item's Order, as an accepted tracked deletion always did (`structure/removal.go`). That hides every anchor of the item until a restore which has seen it takes it away.
A restore leaves one too, for the items that its earlier version lacks. The editor's deletion of a whole clause leaves none, since those items follow the clause or wait for it to be put back.

In a first attempt a restore's own patches left removals, and it lost items. The random test of restores caught that.

## Tests

`TestARemovedNoteStaysAwayUnlessAnEditThatItsRemoverHadNotSeenMovesIt` and `TestAClauseThatTheEditorMovesOrPutsBackKeepsItsNote`, in `docx`.

## Cost

One more pin for each stretch of removed items, which in format 9 may name several. The editor's deletion of items looks for moved clauses twice.
