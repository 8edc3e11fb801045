# busy-takeover-1: a lost machine overloads its neighbours

Status: narrowed, and still open. Traced by an independent check.

**How it showed.** At 50,000 edits/s on twelve machines, edits waited for 4 to 38 s after a power cut or a freeze.

**Cause.** Unpaced copying took the neighbours' last cores, warming throttled itself, and the heap tripled.

**Fix.** [One budget](../../decisions/one-budget.md) for all work that can wait, one scan for a document's chunks, and a steady heap.

**Test.** `TestANodeThatIsLateForItsColdTextsRecoversAndGetsItsFullCopy`, `TestOnlyATextThatIsAskedForIsCopiedWithoutABudget`, `TestAStarvedNodeGoesOnWarmingWithinItsBudget`, `TestAShardThatBeganEmptyLooksTwiceForADocumentAndNotForEachChunk`, `TestATakeoverGrowsABusyNodesHeapOnlyByWhatIsLive`.

**Cost.** More resident memory on a busy node, and a slower full copy. [Twelve machines](../../measurements/a-lost-machine.md) has what is left.
