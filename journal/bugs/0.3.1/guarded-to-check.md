# guarded-to-check: the answer to a guarded edit did not say what it had listed

**Found by** reading the code.

**How it showed.** An `if_unchanged` edit deleted a clause with a note. The note was on the list To check, but the answer had no `to_check`.

**Cause.** Only the deciding site planned the edit, and its count went nowhere.

**Fix.** The edit is applied to its own base or not at all, so the site that takes it counts on that.

**Cost.** A second plan, for a guarded edit whose words have an object, a link, a field or a comment. Any other in a document with structure reads its looks once more. That was not timed.

**Test.** `TestNothingVanishesOverTheAPI`, case `guarded`.
