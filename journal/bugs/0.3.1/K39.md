# K39: the disk never levels off

**Open.** Known from the project's own documents and journal.

## How it shows
Named versions share nothing, and the audit log and many IDs never expire.

## Cause
Each named version is a document of its own, with a whole copy of the text.

## Fix
No fix was tried. Sharing needs a new format.

## Test
`TestBugEachNameForOneTextTakesItsWholeSizeOnDisk` is marked as expected to fail.
Twenty names for one text of 1 MB take 21 MB on a real node's disk. The audit log, the IDs and the slow search of a million titles are not shown.
