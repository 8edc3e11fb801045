# operator-16: the upgrade from 0.1 refused a log with a very large named version

Found by an independent check of f9f5be0.

## How it showed
A text of 65 MB was named, and the nodes were stopped at once. All three conversions refused.

## Cause
Version 0.1 logs a named version as one edit, of any size. This build could not read a chunk of over 64 MiB.

## Fix
The conversion moves such an edit's patches to a payload, which is the same at every site. A chunk is now read up to 1 GiB, the most that a link carries in one message. This build still makes none over 64 MiB.

## Tests
`TestAnUpgradeKeepsALargeNamedVersion`. To the reproduction it adds a start, a wipe of one site, and a reading of the whole named version at all three.

## Cost
None.
