# disks-4: `disk restore` of a data directory did not mark it as old

## How it showed
Found by a tester of the operator's tools. Two sites were put back on copies of their data directories, beside a third that had been cut off for 18 s. An acknowledged edit was gone, and nobody was asked for an override.
With files from `disk save` they waited, as [known-22](known-22.md) says.

## Cause
Directories were first taken for the upgrade from 0.1, and the mark was added only for files.

## Fix
A directory is marked too, unless it is of version 0.1. That is the upgrade, in which the store is the node's newest.

## Tests
`TestTwoRestoredDirectoriesWaitForTheEditThatTheThirdSiteMissed`.

## Cost
Two sites whose newest directories are moved with `disk restore` at once may now wait for an override. Move those with `cp`. An old directory of 0.1 is still not marked.
