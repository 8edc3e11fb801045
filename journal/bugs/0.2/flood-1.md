# flood-1: a flood needs twice the memory that it did in 0.1 (open)

Found by an independent check of f9f5be0, as a test that had been eased.

## How it showed
The tests of floods passed with 3 MB for documents, and were given 6 MB when conflicts came. With 3 MB the flood is still slowed down and never stopped, but to 52 edits a second where they want 75.

## Cause
Any patch in the window may yet get a rival. Of the 160 bytes that one of these edits weighs, its row in the patch log is 48, its claims 30 and its record 29.

## Tests
`TestBugAFloodNeedsMoreMemory`.

## Tried and failed
The document was weighed part by part, and nothing was built. To pass, 3,000 edits must weigh under 80 bytes each, and over 50 of those are not for conflicts. A patch log that weighed nothing would not be enough.
Counting [the allowance for the window](stalls-6.md) would add a fifth. [The designs that would save more](../../decisions/conflicts.md#what-we-did-not-build) change when two patches meet.

## With marks
[Marks](../../decisions/conflict-marks.md) took such an edit from 160 bytes to about 100: its mark is 15, its record 16 and its excerpt 10, since short pages are now compressed at once.
The flood keeps its 75 edits a second with 4.5 MB, and falls to 68 with 4 and to 36 with 3. To pass with 3, conflicts could have about 14 bytes an edit, which no record in memory for each patch allows.

The lighter edits uncovered another fault. A cold history's first snapshot came before any version could leave memory, and its weight stopped the flood for two seconds. It now waits for the end of the first period.
