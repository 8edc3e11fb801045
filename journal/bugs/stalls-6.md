# stalls-6: on a small budget, Peak filled the contract, which then refused all edits

## How it showed
At 400 and 512 MB, `bench peak` got 413 after 89 and 127 s, and again after a pause. At 1 GB, Day got 413 for suggestions and comments.

## Cause
A document could weigh half of the share, or three eighths for suggestions. Its last 250,000 versions weigh more than that, and only further edits make them expire.

## Fix
Those versions have an allowance of their own, of 320 bytes each and at most three eighths of the share. A replay of such a document's history may have the whole share, if it is the only one.

**It is still open below 400 MB, and for Day below 1 GB**, where the versions do not fit in the share at all. They would have to be kept on the disk.

## Tests
`TestPeakDoesNotFillTheContractAt400MB` (the reproduction; tag `long`) and `TestTheVersionsThatADocumentMustKeepDoNotFillIt`. `TestBugStallsContractStaysFullAtPeakOnTheLeastBudget` is for what is open.

## Cost
One document may take seven eighths of the share, and then takes turns with the others. With a replay of its history, texts can take one and three quarter times the share.

## Found by an independent check
The history of the heaviest document got 503 for ever: 108 MB and 17 MB for a job's work are more than the share of 124 MB at 512 MB. At 400 MB that began at 76 MB, which Peak comes close to.
A replay that is the only one may now have nine eighths of the share (`TestTheHistoryOfTheHeaviestTextCanBeReplayed`). Such a text could also be [kept out by its own replay](stalls-1.md#found-by-an-independent-check).
With both changes, texts and a replay can be counted at just over twice the share.
The budget held on real processes, while one client read the heaviest document and its history in several ways at once: at most 339 of 400 MB with a text of 81 MB, and 445 of 512 MB with one of 96 MB, of which an expired version was replayed too.
