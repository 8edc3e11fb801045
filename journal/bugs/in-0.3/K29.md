# K29: with one site away, overload stops the other two

**Open.** Known from the project's own documents and journal.

## How it shows
With one site away, [two thirds of Day's edits went unacknowledged](../../timed-returns.md#not-run).

## Cause
That of [K27](K27.md), at two sites that each need the other's vote.

## Fix
It needs K27's fix.

## Test
`TestBugTwoOverloadedSitesAcknowledgeAlmostNothingWhileTheThirdIsAway` is marked as expected to fail.
Offered twice their ceiling, the two acknowledge 0% of it. That the third site cannot rejoin on three cores is not shown.
