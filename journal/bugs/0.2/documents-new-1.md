# documents-new-1: the retry of a revert that had succeeded could get 413

## How it showed

An independent check suspected it. An author was reverted, and then wrote 4 MB more. The revert's retry got 413, which says that nothing was applied.

## Cause

The suggestions were worked out, and held against their bounds, before the ID was looked at.

## Fix

A revert that is too large asks whether it has been applied before it is refused.

## Tests

`TestARevertsRetryIsAnsweredThoughThereIsNowTooMuchToUndo` (conformance).

## Cost

None.

## Found by an independent check

The retry still got 413 if the author had since written in too many places, since the history refuses that before any suggestion is made. That refusal now asks too, and the test has both cases.
