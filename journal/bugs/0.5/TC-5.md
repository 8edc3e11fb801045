# A rewrite's new words were struck out or raised

Status: fixed. Found by an independent check.

**How it showed.** An agent replaced a struck figure and its successor by 300, which was signed struck out.

**Cause.** New words took the look of the first that they replaced, or of the one before.

**Fix.** Where a rewrite is compared by words, they are struck out or raised only if all that they replace is, or both neighbours are.

**Test.** `TestARewritesNewWordsAreNotStruckOutOrRaisedByANeighbour`.

**Cost.** None. [raised-1](raised-1.md) has the rest.
