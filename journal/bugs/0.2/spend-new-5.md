# spend-new-5: a second reservation under one ID shrank a hold that was granted

## How it showed
Found by a tester of the core. An ID was reserved for 900 tokens, and at once for 10 at a far site. Only 10 stayed held, and the edit of 900 got 429.

## Cause
Of a hold's copies, the last to expire counted, whatever its size.

## Fix
The largest counts. A smaller one that outlasts it is kept too, and counts after it.

## Tests
`TestASmallerCopyDoesNotShrinkAHoldNorALargerOneCutItShort`. `TestTheIndexesOfHoldsAgreeWithAScan` now allows that one further copy to stay.

## Cost
Such a pair holds both amounts until the first ends, and is listed once. Retries of one request hold no more than before.
