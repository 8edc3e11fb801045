# security-10: rejecting one large suggestion many times passed the budget and stalled every shard

## How it showed
An editor sent each site 240 rejections of one suggestion of 4 MB.

## Cause
Each request copied the suggestion's words, and logged a request for which the decider copied them again, on its loop.

## Fix
Copies of one decision by one person share one request at a node, and its outcome.

## Tests
`TestManyRejectionsOfOneLargeSuggestionAreContained` (long). The reproduction peaked at 138 MB, and another shard waited 0.27 s at most.

## Cost
If the first copy's client goes away, the others get 503. Different people's requests are still each worked out by themselves, and not counted.
