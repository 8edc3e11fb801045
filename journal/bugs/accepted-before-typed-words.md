# accepted-before-typed-words: an accepted suggestion can land before words that were typed just ahead of it (no bug)

Noticed during the checks of earlier fixes. Ann suggests 45 for the 30 of "pay 30 days", and Bob types "about " before the 30. The accept gives "pay about 45 days" or "pay 45about  days", as the two edits' keys fall.

The contract asks that an edit's inserts "stay between the neighbours that its author saw, each in one piece", and that the place be listed if two authors met there. Both hold in both orders. It gives no order to inserts at one place.

If Ann typed "about " herself, the same two orders occur, and nothing is listed, as with any two edits of one author that are in flight at once. The contract allows that too, though a reviewer would not expect it.
Accepting on the newest text would give the expected order, but hide whoever else had been there, unless each such accept waited for the history: see [known-2](known-2.md) and [documents-new-5](documents-new-5.md).
