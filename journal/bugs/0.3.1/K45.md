# K45: the spend report got 503 for a day with millions of sums

**Fixed, but not just after an upgrade or a refill.** Known from the project's own documents.

## Cause
Every page read all of a day's sums, of which there is one for each agent in each document. It has four seconds: see [spend-late-1](../0.2/spend-late-1.md).

## Fix
- Each shard also keeps sums that leave out the document. A report that is not by document reads those.
- A page by document covers 1,000 to 2,000 documents, and seeks past the others' sums. So does the report of one document.

The new sums have their own vector. Release 0.3 leaves them alone, so they need no new format, and going back and forth between builds only leaves them behind. While they are, a report reads the old sums.

We weighed a cache of sums in memory. The first report after each start would still have been refused.

## Figures
We put 20 million sums, of 200,000 documents, straight into a real node's store. Each report of the whole pool got 503 after 4 s. Now one by day or by agent takes 0.04 s, and a page by document 0.5 to 0.7 s, in one run each.
That store had no charges beyond its sums. A busy day has up to three million, which every page still reads.

## Cost
A row for each agent and model in each shard's day. A page by document may be short or empty, and have a `next`, as a page of several days already could.
After an upgrade the new sums catch up by at most 8,000 edits a second in each shard, so that nobody notices.

## What is left
Until they have caught up, a report of such a day that is not by document still gets 503. So does any report while a refilled site has millions of charges that it has yet to add up. Another site can answer that one.

## Tests
`TestADaysSpendIsNotAddedUpFromEveryDocumentsSums`, `TestARangeOfDocumentsHasAllItsSumsAndReadsFewOthers`, `TestTheSumsBySpenderCatchUpWithThoseOfAnEarlierBuild` and `TestPagesThatCoverSomeOfTheDocumentsAddUpToTheSameRows`.
`TestBugAfterAnUpgradeADaysSpendIsAddedUpFromEveryDocumentsSums` is marked as expected to fail.
