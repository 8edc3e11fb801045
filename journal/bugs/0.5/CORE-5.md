# CORE-5: a final bill changed

Status: fixed. Found by an independent check.

**How it showed.** A month's bill was final with 100 tokens. A charge from before midnight was still on a thin line, and the bill later had 600.

**Cause.** A shard waited only for members that were silent, and for entries that it held.

**Fix.** A shard's dates are closed only once each member has answered a probe from after their end, and all of that member's log as it then stood is applied here.

**Test.** `TestADateIsNotClosedWhileAMemberHasLoggedMoreThanIsHere`.

**Cost.** A bill stays open for as long as a member's entries take to come, and a question about it may wait a second.
