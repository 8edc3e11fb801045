# security-11: one read of a small file's structure took 1.3 GB

Found by an independent check of f9f5be0.

## How it showed

A font with a name of 30 KB was in each of 10,000 runs, and a node encoded them all for its neighbour.

## Cause

A view repeated a file's names at any length.

## Fix

A view shows the first 256 bytes of a name. That also covers documents that are already imported. The export keeps the whole name.

## Tests

`TestAForwardedStructureAnswerStaysWithinTheBudget` (attack).

## Cost

None. A page still ends by characters and paragraphs, and not by bytes.
