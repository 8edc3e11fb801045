# screens-10: their outdated change went out as our change, with no word of it

**Found by** a tester who negotiated in the page, on three real nodes.

**How it showed.** A colleague added a word to a clause that they had deleted. The preview listed the clause under our changes.

**Cause.** An outdated change counts as rejected, as the API promises, and the preview did not tell it from a decided one.

**Fix.** The preview has `overruled`, and the page shows those first, as changes that nobody has decided.

**Options that lost.** Refusing the turn would break the promise that an outdated change counts as rejected.

**Cost.** One more field in the preview.

**Test.** `TestATurnSaysWhichUndecidedChangesItWouldReject`.
