# spend-3: one model call held the whole pool for nothing

Found by an independent check of f9f5be0.

Also security-12a. It ends security-12b too: the holds of a minute of tiny calls took a node past its memory.

## How it showed
A credential that could hold 1% of the pool sent calls whose `max_tokens` was all that was left. It held 999,816 tokens, paid nothing, and another agent's edits got 429.

## Cause
Only reservations were counted against a credential's bounds.

## Fix
Calls and reservations now take one path, `holdWithin`. A call past the bound gets 403 `hold_limit`, or 429 if the pool or a budget could not cover it anyway. The provider hears nothing.

## Tests
`TestRefusedModelCallsHoldNoMoreThanTheirCredentialsBound` and `TestAStreamedCallHoldsNoMoreThanItsCredentialsBound` (`internal/check/spending`), and `TestOneAgentsTinyCallsKeepToItsBoundAndTheMemoryBudget` (tag `long`).

## Cost
A call counts until it is charged, which is a minute after its end if no edit names it. So a default credential can make about 1,000 such calls a minute. In a node group, a call first asks the site's other nodes, as a reservation does.

## Independent check
The original reproduction passes. The test of tiny calls had lost its bystander, who types in the same shard, and has it again.
