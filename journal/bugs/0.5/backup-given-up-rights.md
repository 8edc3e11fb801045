# Rights that an override gave up came back in a restore

Status: fixed. Found by an independent check.

## How it showed
Two sites lifted a wall and made a share while the third was cut off. Both were destroyed, the third was overridden, and only one was replaced. After a restore to the latest time, the wall was down at every site.

## Cause
Only shards had timelines. The absent site's last policy was restored, and merged with the others'.

## Fix
An era names its history's last override. A site whose policy ends before that is left with an empty disk, unless both other sites worked until the override. If too few copies remain, the restore goes back to before the override, and says so. It costs that site's audit log, which an earlier `--at` still gives. An override that only release 0.4 shipped is still unknown.

## Tests
`TestARightThatAnOverrideGaveUpIsNotRestored`, `TestASiteIsRestoredIfBothOthersWorkedUntilTheOverride`. `TestABackupThatSaysItIsCurrentRestores` now wants nothing that an override gave up. Its seed 289 showed that the first form of the fix could lose seconds that had been restorable: see `TestLeavingASiteOutLosesNoTimeThatCouldBeRestored`.
