# replication-13: a document with a conflict could not be read from the disk of an early build of format 8

Found by an independent check of f9f5be0.

## How it showed
After an upgrade from 5d207ec the document answered 503, "its image cannot be decoded", at every site, while each said that it held a full copy.

## Cause
The encoding of conflicts changed within format 8, and an image that could not be decoded was given up for good.

## Fix
Such an image is made again from the history, since [disks-3](disks-3.md). That needs the history from the document's first edit on.

## Tests
`TestADocumentLoadsFromADiskOfAnEarlierBuildOfFormat8` is the reproduction, unchanged. It fails if an image that cannot be decoded is not made again.

## Cost
The document answers 503 while its history is replayed.
