# zip-silent-1: a zip from a slow site broke off

Found by the author of the fix of zip-names-1, when `TestAnAdministratorRestoresAZipWithItsAuthors` failed twice on crowded cores.

## How it showed
`quillmesh backup` ended with "the download broke off: context canceled", which is the client giving up after 6 s of silence.

## Cause
A backup asks every shard about each of 400 days, and sent nothing for a day without charges.

## Fix
Once a second it writes the day that it has reached, even if that is empty, and sends what it has.

## Tests
`TestABackupIsNotSilentThroughDaysWithoutCharges`.

## Cost
A zip may hold some empty ledgers, as it could before where a day was stale.
