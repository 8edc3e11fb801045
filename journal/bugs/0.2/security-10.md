# security-10: rejecting one large suggestion many times passed the budget and stalled every shard

Found by an independent check of f9f5be0.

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

## Found by an independent check
Copies of one decision held. Both verdicts on sixteen large suggestions at once (the attack `decisions`) are different requests. The decider read the words again for each of them in every step, and a bystander waited 4.4 s on a crowded machine.
It now puts off a request by its subject, without reading them, and stops after a million characters in a step. A handler reads them in its reviewer's turn. The longest wait on eight cores was then 0.36 s.
The test is `TestLargeSuggestionsAreDecidedOneAtATimeAndEachIsReadOnce`.
