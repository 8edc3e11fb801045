# known-15: a joined conflict did not answer to the IDs of all its parts

**Fixed while the parts are in the window, and open beyond it.**

## How it showed

One deletion joined 40 conflicts. Settling by the ID of the 21st got 409 `already_decided`.

## Cause

A conflict was found only by the IDs of its earliest 32 and latest 20 rivals, though every patch in the window still has its own.

## Fix

It is also found by any of its patches that is in the window: the last 250,000 edits or seven days, and at least two minutes.

## Tests

`TestAJoinedConflictAnswersToTheIDsOfItsParts`. `TestBugAJoinedConflictForgetsTheIDsOfItsOldParts` shows what is left.

## Cost

None.

## Tried and failed

On paper: keeping every ID for ever would make a conflict grow with its edits, and an ID cannot carry its place, since that moves. The ID that the settler's `base` lists always works.

## Independent check

The first reproduction passes unchanged, and a reading of the change found no way round it within the window.
