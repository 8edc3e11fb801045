# promises-5: a restored backup had an import, or a version's name, that was refused with 409

Found by an independent check of f9f5be0.

## How it showed
Two imports raced while a node's disk was being saved. One got 409, and the restored document had both files.

## Cause
The copy held both entries before their ID conflict was resolved. After a restore nobody remembers a vote, so both must be kept.

## Fix
Imports ([promises-4](promises-4.md)) and names ([known-41](known-41.md)) are now logged only by the decider, so two never meet in a log.

## Tests
`TestARestoredBackupHasNoImportThatWasRefused` (the reproduction).

## Cost
None beyond theirs. If a faulty client sends two contents under one edit ID just as copies are taken, a restore can still keep both, as the loss of a site in that race can.
Having `disk save` wait for open conflicts would not prevent that: two copies may each hold one of the two, and neither know of a conflict.

## Independent check
The reproduction is unchanged, and passes.
