# bounds-8: one unread list of conflicts took all the memory for answers

**Fixed.** Found by a tester of the fix ddd6c95d, on real nodes at `--memory 512MB`.

## How it showed

One reader left one list unread. It counted as 67 of 69 MB, and other documents' large reads and changes of formatting got 503.

## Cause

The list was counted with six bytes for each of its longest string's, and after it was made, whether or not there was room.

## Fix

As in [bounds-7](bounds-7.md), at no further cost. The same list counts as 18 MB, and must fit under the usual rule of fairness.

## Test

`TestAConflictOfLongDeletionsAndOtherAnswersLeaveEachOtherRoom`.
