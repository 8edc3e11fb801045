# The upgrade from 0.1 freed a hold whose holder's name had been revoked just before its credential was issued

Found by a tester of the fix of [upgrade-new-3](upgrade-new-3.md). The holder's covered edit then got 429.

## Cause
Version 0.1 did not record a hold's credential, so the converter dates it ten minutes before the hold's expiry. That can be before such a revocation.

## The first attempt
A holder with no credential was covered only by revocations since the node's start. A tester killed all three nodes just after a revocation, and the hold stayed until it expired.

## Fix
Such a holder is covered by any revocation that says who made it, as none from 0.1 does. That is on the disk, and needs no clock.
`TestARevocationFromBeforeTheUpgradeFreesNoHoldOfVersion01` and `TestARevocationSinceTheUpgradeIsToldFromAnImportedOneAfterARestart` show it.

## Cost
A hold whose holder was revoked before the upgrade stays until it expires, within ten minutes, as it did in 0.1.
