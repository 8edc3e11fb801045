# known-15: a joined conflict did not answer to the IDs of all its parts

Found by an independent check of f9f5be0.

**Fixed for every ID that a usable version lists,** which is now the stated bound.

## How it showed

One deletion joined 40 conflicts. Settling by the ID of the 21st got 409 `already_decided`.

## Cause

A conflict was found only by the IDs of its earliest 32 and latest 20 rivals, though every patch in the window still has its own.

## Fix

It is also found by any of its patches that is in the window: the last 250,000 edits or seven days, and at least two minutes.
And each of its parts is asked for its own IDs, so parts that are old are found for as long as the edit that joined them is in the window.

## Tests

`TestAJoinedConflictAnswersToTheIDsOfItsParts` and `TestAJoinedConflictAnswersToEveryIDThatAUsableVersionLists`. `TestAnOldJoinedConflictAnswersToTheIDsThatItKeeps` has the IDs that last longer.

## Cost

None.

## Tried and failed

Keeping every ID: after 3,000,000 edits of `BenchmarkPeak`, which is 25 minutes of Peak, the image had 46 MB for 25, and it grew by over a gigabyte a day. A refill within 3 seconds is then impossible.
An ID cannot carry its place, since that moves. The ID that the settler's `base` lists always works.

**Keeping only the IDs that some version may have listed.** A conflict is named after its earliest patch. So no version lists the ID of a patch that was born in conflict, nor of one that lies inside an older conflict which its base had.
Both tests were put into the sweep, and what they keep was counted over 3,000,000 edits of `BenchmarkPeak`. For the last 250,000 edits:

| IDs | |
| --- | --- |
| of all rivals | 705,067 |
| not born in conflict | 259,552 |
| of those, outside the conflicts that earlier sweeps had folded | 2,991, and falling |
| inside those, but on a base from before the last sweep | 118,354, and steady |

The sweep must keep both of the last two, since a folded conflict does not say how old each part of it is. At 8 bytes each that is still 670 MB a day, against promise 11.

**Marking the patches that came inside a folded conflict.** This was expected to leave little more than the third row, and was built as far as the counting.
At the start of each sweep, a patch was marked if it had come since the last one began, and its first slot lay within the lasting brackets. Its base then has that older conflict.
A patch that was folded counted as kept unless it was marked or born in conflict. In `BenchmarkPeak`, for about 250,000 edits each:

| up to edit | rivals | not born in conflict | kept |
| --- | --- | --- | --- |
| 750,000 | 542,781 | 193,580 | 146,438 |
| 1,257,500 | 529,801 | 194,250 | 116,002 |
| 1,502,500 | 528,407 | 194,718 | 113,717 |
| 2,010,000 | 527,203 | 194,434 | 110,935 |

That is still about 600 MB a day, so it was not taken further. The run ended at 2,000,000 edits, and why so many patches get no mark was not found out: the count was not checked against the model.
It also left out settlements, which can take away the older conflict. The marks would have to be in the image. And a disk that has already forgotten an ID cannot get it back.

## Independent check

The first reproduction passes unchanged, and a reading of the change found no way round it within the window.

## Still open

`TestBugAnOldJoinedConflictForgetsTheIDsOfItsMiddleParts` shows the bound, and is expected to fail.
