# unsynced-keys: keys and a node's revocation were written with no sync

Found by a reading of the design. No power was cut to show it.

## Cause
`init` and its renewals and revocations synced neither files nor folders, and wrote `ca.pem`, which marks an authority as made, before its keys. A line of the register that followed a torn one was joined to it, and both were dropped.

## Fix
All of them write through `internal/durable`, which syncs the file and each new name above it, and begins a new line after a torn one. `ca.pem` comes last.
Files are written in place, since a new file would lose the owner that an operator gave it. So a renewal that a power cut interrupts must be run again.

## Cost
About 50 syncs for `init`.

## Tests
`TestAFileAndEachNewNameAboveItAreSynced` and `TestALineAfterATornOneIsKept`.
