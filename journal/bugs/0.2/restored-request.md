# restored-request: a restored cluster accepted a suggestion whose acceptance had been refused

Found by an independent check of the fixes.

## How it showed
An accept and a reject raced while a full backup was taken. The reject won, and the accept got 409. The restored cluster accepted the suggestion (the black-box rule `restored-unasked`).

## Cause
The copies held the request to accept, and neither its rival nor the decision. The restored decider took it for a request that was still waiting.

## Fix
A person's request lapses when a new timeline begins: the decider removes it, and the suggestion stays as it was. Its client had no answer in the history that is left, so nothing acknowledged is lost.
So does a settlement's, which could be refused in the same way. Its ID is made from its content, so a retry that finds it gone with no verdict logs it again under another.

## Tests
`TestARestoredBackupHasNoAcceptanceThatWasRefused`, in the simulator, which fails without the fix. `TestAPersonsRequestLapsesWhenHistoryMayHaveGoneBack`, `TestASettlementLapsesUnlessItHasUsedUpItsClientsID` and `TestASettlementThatLapsedInARestartCanBeSentAgain`.
The simulator's judge no longer requires a verdict on a person's request from before the last timeline.

## Cost
A timeline also begins when two sites restart together. An accept, a reject or a settlement that is in flight just then gets 503, and must be sent again.

## Tried and failed
Sixty races on real processes did not show it, so that test was not kept.

## Independent check
By reading only. A lapsed accept or reject is logged again under a new ID. Two retries of a lapsed settlement may both be logged, but the first is applied, and an acceptance outranks the second's rejection in the answer.
