# tests-3: tests that wait for a version to expire needed most of their minute

Found by a run of CI.

## How it showed
`TestAReplaceOnAnOldBaseIsAnsweredAtTheNodeThatPassesItOn` never saw its base become too old. It edits every 20 ms until then, for a minute at most.

## Cause
These tests build a node whose window is ten edits. But the window moves only as entries become stable, and a site that logs nothing says what it has seen only once in 1,024 entries.
So unless something else made the idle sites write, the test needed two or three thousand edits, at 20 ms each and more. On busy cores, 23 runs of 31 had not seen it after 12 s, and the rest saw it within a few.

The system is right: the contract says only how long a version must stay usable, and the real window is 250,000 edits.

## Fix
That build's idle sites speak once in ten entries. The six tests that use it are otherwise the same, limits included.

## Tests
Those six, on the same busy cores: 66 runs of 66 passed, each within 5 s.

## Cost
None.
