# deal-21: a reference followed a look-alike clause

**Found by** a tester who played a deal through the API, on three real nodes.

**How it showed.** They added a like clause above one that they reworded. The comparison took the new clause for the old, so our bookmark stayed on it, and the reference named the Guarantor's indemnity for the Seller's.

**Cause.** Paragraphs are paired by their words, and nothing compared where the bookmarks lie.

**Fix.** If accepting their words would leave a bookmark in another paragraph than their file has it in, the change at its new place moves it, and says so. That also keeps the references to a clause that they move, and lists a bookmark that they moved by itself.

**Options that lost.** Pairing paragraphs by their bookmarks would read better, but would not cover a move, or a bookmark that moved alone.

**Cost.** Two passes over the bodies, if their file has references.

**Test.** `TestAReferenceFollowsTheirBookmarkAndNotALookAlike`, `TestAReferenceIsRightOrListedWhateverIsDecided`.
