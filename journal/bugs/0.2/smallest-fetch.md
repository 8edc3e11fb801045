# smallest-fetch: a refill that fetched one entry in each round trip missed its limit, and the test was eased

Found by an independent check of f9f5be0, as a test that had been eased.

## How it showed
In the simulator's runs with reviews, about one seed in 1,300 missed the 30 s that a refill is given. Their smallest fetch was then raised from 200 bytes to 1,000.

## Cause
A fetch ended with the entry that filled it, so entries as large as the limit came one in each round trip.

## Fix
The smallest fetch is 200 bytes again. A fetch now brings at least five entries of each log, however large they are.
A real node fetches 4 MB at a time and logs no large patches, so it never met this, and nothing changes for it.

## Tests
`TestARunHasAFewEntriesHoweverLargeTheyAre`, and `TestReviewsUnderFaults` as it was before.

## Cost
None.

## Independent check
No real node reaches the new rule, since five logged entries are far less than its 4 MB. So this changes only what the simulator does, much as the larger fetch did: none of its fetches now ends after fewer than five entries. It mends a setting that no node has, and no bug.
