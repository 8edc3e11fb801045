# K30: writes wait for history if a site returns while the third is away

**Open.** Known from the project's own documents and journal.

## How it shows
Two running sites that reach each other acknowledge nothing for over 3 s.

## Cause
Unless the third site is whole, [history is copied before a snapshot is installed](../../whole-history.md), so that one more loss cannot lose it.

## Fix
No fix was tried. It needs a change to the refill's rules, and to their model.

## Test
`TestBugWritesWaitForHistoryIfASiteReturnsWhileTheThirdIsAway` is marked as expected to fail.
After 40 MB of edits, on a simulated line of 5 MB/s, the returning site acknowledges after 1.1 s with the third site up, and after 16.7 s without it. The refill of a million documents is not shown.
