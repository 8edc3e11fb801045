# K30: writes wait for history if a site returns while the third is away

**Open.** Known from the project's own documents and journal.

## How it shows
Two running sites that reach each other acknowledge nothing for over 3 s.

## Cause
Unless the third site is whole, [history is copied before a snapshot is installed](../../decisions/whole-history.md), so that one more loss cannot lose it.

## Fix
None was built. We worked one through, and it loses history: let C copy first only the history of the entries that it gives up.
A and B may have committed entries of which B never learned the commit. If A is then lost, B must take a snapshot from C, and gives up the only copy of those. It cannot turn them into history itself, since it does not know which were kept.

So C must also copy first the history of all that lies beyond what B last said it could recover. Both ranges are short. That needs a field in the snapshot, two ranges for each document, and a change to the model of refills.

## Test
`TestBugWritesWaitForHistoryIfASiteReturnsWhileTheThirdIsAway` is marked as expected to fail.
After 40 MB of edits, on a simulated line of 5 MB/s, the returning site acknowledges after 1.1 s with the third site up, and after 16.7 s without it. The refill of a million documents is not shown.
