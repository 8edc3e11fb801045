# K37: one credential takes a shard's last places across restarts

**Open.** Known from the project's own documents and journal.

## How it shows
After each restart a credential can take more of a shard's places, and of the disk.

## Cause
Who has taken what is counted only in memory.

## Fix
No fix was tried. It needs the counts on disk, which is a new format.

## Test
`TestBugOneCredentialTakesAShardsLastPlacesAcrossRestarts` is marked as expected to fail.
Over 30 restarts, one credential takes all 100 places. The disk's count has the same cause, and is not shown.
