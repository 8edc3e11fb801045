# page-7: accepting a suggestion in a moved clause listed a false conflict

**Found by** a tester of release 0.3, in Chromium on three real nodes.

**How it showed.** Bob suggested a word. Ada moved its clause and accepted it. A conflict was listed between his word and her "".

**Cause.** The suggestion's lookouts stay at the old place, where they had met the cut. The acceptance stated that meeting at the new place.

**Fix.** If the words came back elsewhere together with both their neighbours, nothing at the old place is a rival.

**What was tried or weighed.** Leaving out the old place for any words that had come back also hid the edit that wrote a neighbour again, which an existing test caught.

**Cost.** None. Only the deciding site works this out, and it logs the result.

**Tests.** `web/browser/suggested-moves.test.ts`: the last.

`TestASuggestionComesBackWithItsWords` demanded that conflict, and now demands none in just that case. An independent check found it as strict, and noted that the contract, read literally, would list one.
