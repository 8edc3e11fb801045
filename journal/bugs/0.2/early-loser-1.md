# early-loser-1: an `if_unchanged` rewrite that lost at the deciding site was in no history

Found by a tester of the core. It needed no fault.

## How it showed
The rewrite got 202 `outdated` and was charged, but `history?suggestions=true` had no entry for it. Sent to either other site, it had one.

## Cause
The deciding site decides its own requests as it logs them, on their authors' bases. The index looked for the suggestion in the text at the decision's base, which then does not have it.

## Fix
The index takes it from the decision, which records it again as outdated.

## Tests
`TestARewriteThatLosesAtAnySiteIsInTheHistory`.

## Cost
The index has a new layout number, so each document's is made afresh once. That also mends the histories that lacked such entries.
