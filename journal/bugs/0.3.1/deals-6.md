# deals-6: a revert doubled retyped words beside a later deletion

- **Found by:** a tester of our fixes.
- **How it showed:** [K14](K14.md) came back if the agent then deleted a word nearby.
- **Cause:** That deletion made the retyped words count as old.
- **Fix:** Words are old only if they were written before the deletion in question.
- **Cost:** None.
- **Test:** `TestARevertLeavesRetypedWordsBesideALaterDeletion`.
