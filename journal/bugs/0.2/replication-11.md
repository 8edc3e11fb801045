# replication-11: `disk save` under load could tear the log

Found by an independent check of f9f5be0.

## How it showed
A save succeeded, and the restore refused it with "error when replaying WAL".

## Cause
The backup copied Pebble's live write-ahead log, an old file that is being written over. Commits could overtake the copy.

## Fix
A backup no longer copies any of Pebble's files. It holds rows, read from a view ([replication-3](replication-3.md)).

## Tests
`TestABackupIsNotTornByCommitsThatOvertakeIt` (the reproduction), and `TestBackupUnderLoadIsOneInstant`.

## Cost
A restore writes each row again, where it used to unpack files.

## Independent check
It held. But the test's commits no longer fired, since nothing reads the log now. They now also come at each write of the archive, and the test wants the rows of the instant at which it began.
