# restored-tests: what three restored tests found

An independent check called three tests weaker than in 0.3. Making them as strict again found these.

## How it showed
1. The page put no new first column into some rows of a pasted part of a table, where the API did.
2. Her own edit, as it came back, counted as a change within her selection. That cost a needless rival, and could set her typing aside.
3. A node sent a withdrawn call's cancellation eight times.

## Cause
1. The cluster stretches a row's first cell to the table's edge, and the page did not.
2. `Choice` did not know whose a change was.
3. The sweep took a cancelled hold for an open one.

## Fix
The page stretches that cell too, `Choice` passes over her own changes, and the sweep over cancelled holds. The simulation asks its own model whether an edit has met another. Under faults it still allows needless rivals, which 0.3's test did not count either.

## Cost
None.

## Tests
`web/browser/rules.test.ts` (seed 10), `web/test/simulation.test.ts` (seed 341), `TestAHoldWithAnUnknownOutcomeIsCancelledAtOnce` and `TestAHoldThatIsMadeAfterItsCancellationIsCancelledOnceMore`.
