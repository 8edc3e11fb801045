# spend-new-1: after a restore of node groups, a date that was opened long before could be overspent

Found while other bugs were being fixed or their fixes checked; by whom was not recorded.

## How it showed
On the pool's model. Two fast clocks opened a later date, on which one shard gave its tokens to another. Tokens then moved on eight other days, and the giver was restored from before all that. When the date came, both shards spent those tokens: 46 of 36.
The same happened if the restore came first, and the giver then moved tokens on eight days.

## Cause
A date that comes back after a new timeline is checked against the transfers of its earlier days ([spend-2](spend-2.md)), but a book keeps those for only eight days. What either side had forgotten passed the check.

## Fix
What is not known refuses (`pool/forgotten.go`).
- A calendar has the first day on which each date took tokens from another shard. If that day's counters are gone, the shard never passes the check, so the date stays in doubt.
- A take whose give is forgotten is put back, as if the give were lost.
- Checking one such date no longer puts in doubt the dates that were first opened on the new timeline.

## Tests
In `pool`: `TestADateWhoseTakesAreForgottenIsRefusedAfterARestore` and `TestAGiveThatMayBeLostOrForgottenIsPutBack`, which both overspend without the fix.
`TestADateFirstOpenedAfterARestoreIsNeverRefused`, `TestABookWithoutFirstTakesVouchesOnlyForWhatItStillHas` and `TestRestoresAfterMoreDaysThanABookRemembersOverspendNoDate` guard it.

## Cost
Such a date loses its unspent tokens: requests for them get 503 until the next day. Any restart of two sites begins a timeline, so that can happen where nothing was lost, but only on a date that two wrong clocks have visited.
A book has a byte more for each run of dates, and a report has a field less.
A book of format 8 is taken to have forgotten every earlier date that it may have. So it is of its open date, if that has more tokens than its counters explain.

## Tried and failed
The date could be saved by adding up all shards' tokens for it. But shards forget at different moments, so a give can be counted as forgotten by one and as checked by another. That was not built.

## Found by an independent check
The open date of a book of format 8 was trusted. So a restore of such books, saved on the day on which a forgotten date came back, still charged 46 of 36 (`TestAnOldBookDoesNotVouchForAnOpenDateThatItCannotExplain`).
Such a book now adds up that date's tokens, and a surplus shows that it has forgotten a take.

A reading of the rest found no way past it. Nor did drawing lowerings of the limit among restores and wrong clocks (`TestLoweringsAmidRestoresAndWrongClocksOverspendNoDate`).
