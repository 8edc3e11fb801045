# connectors-11: a suggested or guarded move dropped a colleague's formatting

**Found by** a tester of the clients and connectors, on real nodes.

**How it showed.** An agent suggested moving a clause. A colleague made a word of it bold, and commented on it. Once the move was accepted, the bold was gone and the comment was empty.

**Cause.** The suggestion keeps a copy of the clause as its base had it, and its guards notice only changed words.

**Fix.** It also keeps the looks of each line that it deletes and writes again (`sheet/moved.go`). When it is accepted, whatever differs from those, and any new object on the line, goes to the new copy. An `if_unchanged` edit is applied on its own base, which lacks those, so it is outdated if the looks differ.

**Options that lost.** Outdating every such move would lose nothing, but any comment would then undo a move that has waited for days.

**Cost.** The looks of moved lines are stored twice, behind the rest of the effect, where 0.3 does not read. Only the deciding site works out an acceptance, so mixed builds agree. A move that 0.3 recorded or decides is as before.

**Test.** `TestASuggestedMoveTakesAlongWhatItsWordsHaveBeenGivenSince`, `TestDecisionsOutlastFurtherFilesAndReverts`.
