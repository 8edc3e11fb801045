# screens-2: a further file removed their undecided changes

**Found by** a tester who negotiated in the page, on three real nodes.

**How it showed.** A second reviewer's file, an old attachment or our own file closed the pending changes of the last reply, and nothing said so.

**Cause.** A change that a file lacked counted as withdrawn, even if it had come after the turn that the file answers, so that its writer may never have had it.

**Fix.** Such a file gets 409 `unsettled`, which quotes what would go. So does one that answers an earlier turn than the last reply did, or that has been received before another. `replace=true` takes it. A change does count as withdrawn if the turn had it, or if the file still has a change from the last one that the same author made no earlier.

**Options that lost.** Keeping both files' changes would leave no one wording to track the next turn against. `force` does not cover it, since a person who forces an unmarked file has not seen this list.

**Cost.** A program that sends several files for one turn may need `replace=true`. The parameter is new, and a host of 0.3 takes the file as before.

**Test.** `TestDecisionsOutlastFurtherFilesAndReverts`. `checkTurns` sent such a file and expected 201. It now expects the refusal, and then 201 with `replace`.
