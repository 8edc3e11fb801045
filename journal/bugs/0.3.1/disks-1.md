# disks-1 (K19): three old disks started unasked

## How it showed
Our own records described it, and a tester showed it on real processes. All three data directories were copied back by hand. Each node logged that its disk was an old copy, and served.
An acknowledged edit was gone, and its 10 million tokens could be spent again: 20 million of 15.

## Cause
One flag, `Restored`, meant both "this disk is old" and "the operator has given up what came later". The seal set it too, so the proof of a loss was what allowed it.

## Fix
- Only `disk restore` sets `Restored`. The seal sets `Old` alone, so three such disks wait as two do, until a later disk is back or an operator overrides.
- That was not enough. A run on an old copy begins a new lineage in the seal, and the same copy, put back once more, was then "from an earlier lineage, and perhaps the best".
  The seal now keeps where the last disk that installed a view was left. Only that very state escapes the mark.

## Cost
Three directories that are copied back by hand, on machines that have not rebooted, now need `quillmesh override`, or `disk restore` in the place of the copying.
The seal grows at its end, so its version stays, and each build still resumes on the other's. After a reboot nothing can tell that the disks are old: that is known-22.

## Tests
`TestThreeCopiesThatTheirSealsShowToBeOldWaitForAnOverride`, and two new cases of `TestOnlyAGenuineSealBesideItsOwnDiskIsFound`.
