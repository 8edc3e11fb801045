# slow-budget-1: beside a slow site, retries of a budget stop the document's paid edits

Found by a tester of the core.

## How it showed
One site's round trip took 3.5 s, and it was still heard. An administrator set a budget, and sent the request again after each 503. It never got 200, and the document's paid edits were refused at the other two sites for as long as that went on. Nothing was overspent.

## Cause
Each attempt logged a new version of the budget. Nobody spends until every site has adopted the newest, which took longer than a request may wait.

## A fix that was undone
An attempt joined the newest version if that had the same limits and was still being adopted. A retry that came at once then got 200.
But a site may adopt that version, and then log a higher limit that is stuck there and gets 503. A tester of the fix had that outrank the retry's 200 in 11 of 12 documents. So, as in [late-lift-1](late-lift-1.md), an answer cannot rest on an earlier attempt.

Paid edits need not wait for a version whose limits are those that every site keeps to already. But a book does not know which limits each site has adopted, only which version. That was not built.

## Test
`TestABudgetIsSetWhileASiteIsSlow`.

## Since 0.3
A retry [no longer makes a new version](../../decisions/settings.md#budgets-beside-a-slow-site) of the budget, so it gets 200 once the slow site has adopted the first. `TestABudgetIsSetWhileASiteIsSlow`.
