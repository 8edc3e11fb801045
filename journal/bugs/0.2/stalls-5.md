# stalls-5: one reader of an old version blocked every large read at that node

Found by an independent check of f9f5be0.

## How it showed
Whole reads of another document got 503 for 23 to 29 s.

## Cause
A replay held one of the turns for large reads, of which a small node has one. It was also cancelled after a minute, and began again.

## Fix
Replays have turns of their own. One goes on for as long as its caller keeps asking.

## Tests
`TestAnOldVersionBlocksNoOtherRead` (the reproduction; tag `long`). No test has a replay of over a minute.

## Cost
Reads and replays together may take half of the cores, not a quarter. Old versions still wait for each other, and one can now keep its turn for over a minute.

## Independent check
At 512 MB, large reads of a document of 96 MB went on while an old version of it was replayed again and again.
A replay still holds up to three quarters of the `answers` share meanwhile, so a read that needs more than the rest gets 503.
