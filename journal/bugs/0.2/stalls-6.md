# stalls-6: on a small budget, Peak filled the contract, which then refused all edits

Found by an independent check of f9f5be0.

## How it showed
At 400 and 512 MB, `bench peak` got 413 after 89 and 127 s, and again after a pause. At 1 GB, Day got 413 for suggestions and comments.

## Cause
A document could weigh half of the share, or three eighths for suggestions. Its last 250,000 versions weigh more than that, and only further edits make them expire.

## Fix
Those versions have an allowance of their own, of 320 bytes each and at most four thirds of the share, which is 69 MB on the least budget.
A text counts for five eighths of the share at most. The rest comes out of the collector's room, and only one text at a time can be so heavy. So the contract need not take turns with small documents.
The only replay of a history never waits for room. A replay is purged early, and ends with an error, at half of what the texts leave of the heap, so that a text and two replays fit.

## Tests
`TestPeakDoesNotFillTheContractAt400MB` and `TestPeakDoesNotFillTheContractOnTheLeastBudget` (the reproductions; tag `long`). `TestTheVersionsThatADocumentMustKeepDoNotFillIt`, `TestVersionsThatOutweighTheShareDoNotFillADocument`,
`TestATextThatOutweighsTheShareLeavesRoomForSmallOnes`, `TestTextsThatOutweighTheShareAreInItOneAtATime`, `TestTheOnlyReplayNeverWaitsForRoom` and `TestAReplayEndsBeforeItOutgrowsTheHeap`.

On eight cores, `quillmesh bench peak --duration 200s --watchers 3 --node-flag=--memory=256MB` passed its checks. The text levelled off at 69 MB, and no node had more than 220 MB resident. Day was not run on a small budget.

## Cost
At 256 MB one document may take over half of the heap. The history of a text that weighed more than a replay may (40 to 60 MB there, without its conflicts) answers 503 until the budget is raised.
That budget has little left for a storm of connections. The same run on three cores, which a compiler shared, fell behind at 150 s. It then acknowledged nothing while 100,000 requests were retried, and one node reached 460 MB.
Alone on three cores it passed its checks, but a node reached 276 MB while the contract's history was being indexed for a client, who got only 503 in the 45 s that were left. That was not run on more cores.

## Found by an independent check
These were found while the allowance was three eighths of the share. The history of the heaviest document got 503 for ever: 108 MB and 17 MB for a job's work are more than the share of 124 MB at 512 MB. At 400 MB that began at 76 MB, which Peak comes close to.
A replay that is the only one may now have nine eighths of the share (`TestTheHistoryOfTheHeaviestTextCanBeReplayed`). Such a text could also be [kept out by its own replay](stalls-1.md#found-by-an-independent-check).
With both changes, texts and a replay can be counted at just over twice the share.
The budget held on real processes, while one client read the heaviest document and its history in several ways at once: at most 339 of 400 MB with a text of 81 MB, and 445 of 512 MB with one of 96 MB, of which an expired version was replayed too.

A second check found that nine eighths were too little at 256 MB: 45 MB and 17 for the job are more than 58. No test bounded the sum, and a replay of an old version was not bounded at all. The rules under "Fix" replace those.

A third check saw the five quick tests of those rules fail without them. By reading only: the bound on a replay also ends the remaking of a lost image and the expiry of old history, and neither then says why. Both are tried again, and succeed on a larger budget.
