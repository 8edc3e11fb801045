# clients-3: a small hold carried any cost past the cap of a document's new matter

Status: fixed. Found by an independent check.

**How it showed.** A hold of 10 tokens from before a refiling let an edit of 1,000,000 through in a paused matter (also CORE-1).

**Cause.** The whole charge took its hold's matter.

**Fix.** An edit that costs more than such a hold is charged whole in the present matter, under its cap and on its bill, and the old matter gets the hold back. An edit within its hold stays in the old matter. To split the charge would need two rows in the ledger for one ID, or a bill that differs from the cap.

**Test.** `TestWhatAnEditCostsBeyondItsHoldIsUnderThePresentMattersCap`.

**Cost.** The new matter needs room for the whole edit, and not only for the excess. What a provider bills beyond a model call's hold stays with the call's matter, since it is spent already.
