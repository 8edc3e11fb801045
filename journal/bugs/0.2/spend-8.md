# spend-8: two wrong clocks reset budgets, stranded holds and undid a lowered limit

Found by an independent check of f9f5be0.

Also known-3 and known-12.

## How it showed
Two clocks ran days ahead, and were put right. A budget that was spent could be spent again on the same date. A hold that was open at the jump stayed held, and could not be released.
A limit that was lowered afterwards did not bind on the date that the clocks had visited. And with no fault, an agent's cap forgot the morning in a shard with over 4,096 spenders.

## Cause
A book kept holds and draws on budgets only for its open day, and stopped counting agents when its table was full. A change of the limit skipped every date that had been opened.

## Fix
- **Holds** (`pool/lapsed.go`). A hold whose day has ended is remembered, and its keeper logs a discard that returns the tokens to its date. A book cannot free them unasked: the keeper may have spent them in an entry that is still on its way.
- **Budgets** (`pool/draws.go`). Draws are kept by day, and added up by date, for the eight newest days and the eight latest dates. A date that has lost some allows nothing under a cap.
- **Further agents** are counted together in each document, and that sum counts against every agent's cap there.
- **The limit** (`pool/standing.go`). When a date comes back with another limit than was last set, shard 0 makes the change again. If it is a lowering, nothing is spent until then.

The checker no longer allows any tokens to stay held, and the simulator now audits budgets after rewinds too.

## Tests
`TestBudgetsAndHoldsOutlastTwoWrongClocks` and `TestALoweredLimitBindsOnADateThatWasOpenedEarly` (tag `long`) in `internal/check/spending`.
`TestABudgetIsSpentOnceOnADateThatOpensAgain`, `TestAHoldReturnsToThePoolAfterTwoClocksJump` and `TestAnAgentsCapCountsTheMorningInABusyShard` in `conformance`.
In `pool`: `TestADayOpenedAgainHasWhatWasLeft`, `TestANewLimitReachesADayThatWasOpenedEarly`, `TestADateThatIsOpenedAgainHasWhatWasLeftOfABudget`, `TestAnAgentsCapCountsWhatItSpentInAFullShard`, and the hostile model.

## Cost
One entry for each hold that is open at midnight. A book and its checkpoint keep eight days' draws, and up to sixteen, in place of one.
Refusals where the past is unknown: on a date whose draws are forgotten, or were made before format 9, and for agents in a document where others were counted together.
If more than the new limit was spent on a date before it came back, `GET /v1/pool` shows its old limit, though nothing more can be spent.

## Independent check
The original reproductions pass. The simulator's check that no tokens are stranded failed on a date that came back past a lowered limit. The refusal is right, since the new limit binds, so the check now demands it, where it had only excused it.

The checker still excused a date that two clocks had opened from a later change of the limit, and took 90% of the pool for all of it. It now holds such a date to the change, and wants every refused edit to cost more than its day had left, less the holds and second copies of that moment.
`TestDoctoredRecordsOfTheExtendedFaults` has a case for each, which the old rules passed.
