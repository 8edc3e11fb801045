# A refused restore left its administrator on teams, and large named versions broke a zip off

Status: fixed. Found by an independent check, as OPS-4 and OPS-5.

## How it showed
A second restore of a zip was refused for one changed matter, and the administrator stayed an editor of others. Twelve contracts of 3 MB with a named version each could not be zipped at 256 MB.

## Cause
The restore returned without taking itself off the teams that it had joined. Each version's text was kept for 2 s for other readers, and counted against the backup.

## Fix
The teams are always put right, past any matter that fails. A zip reads a version with its passages, as it does a document, and those are not kept. It cost nothing.

## Tests
`TestARestoreThatIsRefusedLeavesItsAdministratorOnNoTeam`, `TestAZipOfLargeNamedVersionsFitsASmallNode`.
