# files-9: restoring the sent version erased the turn's record of typed references

**Found by** a tester of the fixes, on real nodes.

**How it showed.** After that restore, a typed reference went out of date unlisted.

**Cause.** The fix of [deal-1](deal-1.md) cleared every newer record, and a turn writes its own just after the version that it sends.

**Fix.** It clears only confirmations.

**Cost.** None.

**Test.** `TestDecisionsOutlastFurtherFilesAndReverts`.
