# A revert proposed the same empty change again and again

Status: fixed.

**How it showed.** In one of the 400 histories of `make word`. Its first half had always failed, so its second had not run.

**Cause.** An edit wrote the same words again under a pending suggestion. The revert keeps those words, but gave them the keys by which a suggestion's pins follow words that come back. No sheet stores such a key, so each revert found it missing.

**Fix.** A revert that changes no words drops those keys. Dropping them from all that it keeps would also cover one that changes other words too, and was not tried.

**Test.** `TestARevertOfTheSameWordsUnderASuggestionLeavesNothingToRevert`.
