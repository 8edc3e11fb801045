# files-8: an author's own correction was refused

**Found by** a tester of the fixes, on real nodes.

**How it showed.** A second file for one turn had "60 days" where the same author had put "45 days" the day before. It got 409.

**Cause.** The fix of [screens-2](screens-2.md) knew a withdrawal only by a change that both files have.

**Fix.** A later change by the same author at the same place withdraws the earlier.

**Cost.** None.

**Test.** `TestDecisionsOutlastFurtherFilesAndReverts`.
