# operator-8: a zip restore that failed left a live contract at an old draft

Found by an independent check of f9f5be0.

## How it showed
The restore was pointed at a cluster that had the zip's text, and in which a named version had been erased since. It failed with `name_taken`, and the live text was that version's.

## Cause
To restore a named version, the command first rewrote the live document to its text.

## Fix
Named versions no longer pass through the document ([replication-12](replication-12.md)), and the restore never deletes a character. It writes to a document only if that is empty, or is a stage on its own way to the zip's text.

## Tests
`TestARefusedZipRestoreLeavesALiveDocumentAlone` (the reproduction).

## Cost
A restore that an earlier build left at one of the named versions is refused as other text, and must go to a new cluster.

## Independent check
The reproduction is unchanged. A live text that happens to be a stage on the way to the zip's, such as one that has been emptied since, is taken for an unfinished restore, and gets the zip's words back. That is from reading.
