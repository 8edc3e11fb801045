# page-6: a suggested move dropped the words suggested in the clause

**Found by** a tester of release 0.3, in Chromium on three real nodes.

**How it showed.** In Suggest mode, Ada added " not" to a clause, and then cut and pasted it. Accepting all gave the clause without it.

**Cause.** The clipboard got only the agreed text, and the cut replaced her suggestion.

**Fix.** In that mode, copy and cut take the words as they are drawn with her own suggestions. Undoing the cut suggests those again.

**Cost.** None.

**Tests.** `web/browser/suggested-moves.test.ts`.
