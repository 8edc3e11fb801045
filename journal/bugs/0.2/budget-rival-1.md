# budget-rival-1: a budget that had got 503 outranked a later one that got 200

Suspected by a tester of the core, and shown by a tester of the fix of [slow-budget-1](slow-budget-1.md). It is older than that.

## How it showed
A limit of 9,000 was logged at a site whose links then slowed, or whose node restarted, and its request failed. After that a limit of 100 got 200 at another site. The limit was 9,000, and an edit of 1,000 tokens was acknowledged.

## Cause
Of two versions that have not seen each other, the higher site's counts. A request waited until every site had adopted whichever version stood, and never asked whether that was its own.

## Fix
After the wait it compares the limits. If another version of its own round has won, which cannot have seen it, it sets its limits again.

At first it did so whoever had won. A tester of that fix found that it then put an older budget back over one that had seen it, with no fault, and that 13 of 30 racing requests got 503. The condition is that tester's.

## Tests
`TestABudgetThatIsAnsweredOutranksAnEarlierOneThatWasStuck` and `TestABudgetIsNotSetAgainOverOneThatHadSeenIt`. The first tester's four scenarios now end with the limit of 100 in all 24 documents.

## Cost
The loser of a race takes another round trip, and its limits are then the ones that stand.

## Still open
If two requests are stuck at one site, the second is of a later round, and cannot be told from one that has seen ours: `TestABudgetThatIsAnsweredOutranksTwoThatWereStuck`.
A cure would hear from every site before it sets the budget, which takes a round trip more. That was not built.

## Since 0.3
Budgets are now [in one order](../../decisions/settings.md), and the rounds are gone. A stuck request names an old version. `TestABudgetThatIsAnsweredOutranksTwoThatWereStuck`.
