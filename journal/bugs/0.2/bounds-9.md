# bounds-9: a conflict of many long deletions could not be listed while anyone read another document

**Fixed.** Found by a tester of the fix ddd6c95d, on real nodes at `--memory 512MB`.

## How it showed

The contract had seven rival deletions of all of it. While one person read a small document once a second, every listing got 503.

## Cause

A listing set aside four times all the long quotes, up to three quarters of the memory for answers. So much is granted only when none is in use.

## Fix

It sets aside at most a third. Listings that may need more run one at a time on a node, as they did when each needed the whole share.

## Test

`TestAConflictOfLongDeletionsAndOtherAnswersLeaveEachOtherRoom`.

## Cost

While it works, one such listing can use more than it has set aside. That was so before, by less. Its quotes count in the document's weight, which bounds them.
