# debt-twice-1: one model call could have two rows in the ledgers

Found by the simulator, in `TestModelCallsAndBudgets -seed 310003255`. It has not been seen on real processes.

## How it showed
A site logged a call's debt, and was dropped before it heard that the others had it. Two clocks jumped, so the others charged the debt at once.
The site came back by a snapshot, and started the request again. It made a second debt under the same ID, on the new day. No limit was passed.

## Cause
A request whose entry may be gone starts again. An edit or a hold then finds its ID in use, but a paid debt leaves no trace.

## Fix
A debt is logged once. If its request has to start again and the debt is not open, the call gets 503 before the model hears of it.

## Tests
`TestARecalledDebtIsNotMadeAgain`, and that seed in `TestSeedsThatOnceFailed`.

## Cost
A model call that is just being held when its site is dropped gets 503, where it used to go on.
