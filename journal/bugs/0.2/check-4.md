# check-4: a site that had restarted merged too slowly ever to catch up

Found by an independent check of the fixes.

The fix of [known-2](known-2.md) brought it in.

## How it showed
Under `verify --seed 727490 --faults extended,drain,handover,hung-disk,short-disk --nodes 2 --docs 12 --secure --tools --batches --duration 100s`, one site restarted and another was refilled.
Both then answered 503 `overloaded` to nearly every edit of the 3 MB text for 100 s, 40 s of it with no new load. The sites converged after 21 s, and after 23 s in a second run. Nothing was lost.

## Cause
An edit beside deleted text looks to its left for patches that cover it, as far as a character that all their bases show. An image left those bases out, and they were then taken for the empty version, which shows nothing.
So each such edit read the text back to its start: 87% of the time spent merging. The site fell behind, its clients' bases stayed within the image, and that kept it behind.

## Fix
A page of the patch log that came in an image has its base read from its rows when it is first needed. No format changes.

## Tests
`TestTheBasesOfPatchesOutlastAnImage` (removed in a0f01cf2), which fails without the fix. The same seed then converged in 12 ms, with no stall.

## Cost
Such a page is unpacked once more. The search also went to the text's start if one of the patches that the edit had not seen has a base that has since been purged: [check-5](check-5.md).

## Independent check
A reading found no fault: a page's base is read from all its rows, those added since the image too, and frozen copies keep their own pages.
