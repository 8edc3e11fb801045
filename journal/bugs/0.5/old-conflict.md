# An old version was signed or restored with its rival wordings run together

Status: fixed, but for a remainder in `clashes-unlisted`. Found by an independent check, which saw the restore. The export was found while fixing that.

**How it showed.** A version had an open conflict, and read "sixtyninety". Once it was too old to be a base, restoring it listed nothing, and its clean export with `any_age` gave 200.

**Cause.** Such a version is replayed from the history, and a replay ignored conflicts to save memory.

**Fix.** A replay that is asked for with its structure heeds them. The checks that a usable version gets then hold for it too. A record of each settlement was the other choice, but it would not cover stored documents.

**Test.** `TestAVersionTooOldToReadStillHasItsConflict`.

**Cost.** That replay takes as much memory as the document did, where it took about half. The index saves an image of the text after three seconds' worth of replay, and expiry saves one too. Those have no conflicts, so a replay from such an image misses the conflicts that arose before it.
