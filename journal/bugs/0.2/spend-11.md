# spend-11: one agent's model calls took a node past its memory

Found by an independent check of f9f5be0.

## How it showed
With a budget of 512 MB, sixteen answers with tokens of 100 bytes took a node to 650 MB. Requests with 1.9 million names in one object took it to 525 MB.

## Cause
An answer was counted at 8 bytes a token, however long it was. A request was counted only after it had been checked and copied.

## Fix
An answer that outgrows its estimate is counted as it is read. A request is counted while it is checked, and may have 250,000 fields in all.

## Tests
`TestModelAnswersKeepToTheMemoryBudget` and `TestCheckingAModelCallKeepsToTheMemoryBudget` (`internal/check/spending`, tag `long`), `TestARequestHasOnlySoManyFields` (`gateway`).

## Cost
If there is no room for such an answer, the call gets 502 and is charged in full, since its usage is at the answer's end. With 512 MB there is none for an answer of 25 MB. A stream's events are still not counted.

## Tried and failed
Counting the check alone: the node reached 534 MB.

## Independent check
A reading of the fix found no way past it. Its long tests were not run again.
