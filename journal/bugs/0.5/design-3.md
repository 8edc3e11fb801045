# An error passed for "no ID was given up"

Status: fixed. Found by an independent check.

**How it showed.** By reading. After an override, a verdict that a suggestion is outdated could be given anew.

**Cause.** `askForVerdict` dropped the error of its question.

**Fix.** The error is returned, and the client retries.

**Test.** `TestAVerdictIsNotGivenAgainWhileNobodyKnowsWhetherItsRecordWasGivenUp`. It checks the decision alone: no test makes that one question fail on a node.

**Cost.** None.
