# flood-1: a flood needs twice the memory that it did in 0.1 (open)

Found by an independent check of f9f5be0, as a test that had been eased.

## How it showed
The tests of floods passed with 3 MB for documents, and were given 6 MB when conflicts came. With 3 MB the flood is still slowed down and never stopped, but to 52 edits a second where they want 75.

## Cause
Any patch in the window may yet get a rival. Of the 160 bytes that one of these edits weighs, its row in the patch log is 48, its claims 30 and its record 29.

## Tests
`TestBugAFloodNeedsTwiceTheMemory`.

## Tried and failed
The document was weighed part by part, and nothing was built. To pass, 3,000 edits must weigh under 80 bytes each, and over 50 of those are not for conflicts. A patch log that weighed nothing would not be enough.
Counting [the allowance for the window](stalls-6.md) would add a fifth. [The designs that would save more](../conflicts.md#what-we-did-not-build) change when two patches meet.
