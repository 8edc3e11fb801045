# files-2: a second file's new look on a decided change was not listed

**Found by** a tester of the fixes, on real nodes.

**How it showed.** We accepted their words. A second file for that turn struck one of them through, and nothing was listed.

**Cause.** The fix of [deal-16](deal-16.md) took two changes for one by their words.

**Fix.** Their looks must agree too. A notice is never taken for a repeat, since it need not say all that changed.

**Cost.** None.

**Test.** `TestDecisionsOutlastFurtherFilesAndReverts`.
