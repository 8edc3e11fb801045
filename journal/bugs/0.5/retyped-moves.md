# A revert garbled a clause that had been moved as plain words

Status: fixed. Found by an independent check, and more widely by the generator of deals.

**How it showed.** A clause was moved by one patch that retyped the clauses it passed, or together with the line end before it. A revert then left it twice, left a reverted word in it, or stranded a colleague's word: "twelveStorage. Supplier holds". So did the revert of a new clause that a colleague had reworded. Nothing was listed.

**Cause.** The log of moves knew only lines that went with their own ends from one patch to another. And nothing asked what a revert leaves of a line.

**Fix.** A line also counts if a patch has all its words and the end before them. Lines that change their order within one patch are logged as reordered. Whatever was moved, a revert leaves a line and lists it as `unreverted` if others have edited since and its remains would run into a neighbour.

Reordered is not moved, since nothing says which of two swapped lines went. A section's end must not follow that guess.

**Test.** `TestEveryWayOfMovingKeepsTheLaws` has 54 stories, of which over a dozen failed. `TestItIsSoIfClausesAreMovedAsPlainWords` draws such deals, and seed 127 failed. `TestARevertStrandsNoWordsOfOthersAndLeavesNoOtherClause`.

**Cost.** A revert of an author who split a clause and changed the second half's last word is listed needlessly, if anybody else has edited since.
