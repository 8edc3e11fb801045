# K35: edits are refused while an upgrade converts their document

**Open.** Known from the project's own documents and journal.

## How it shows
After an upgrade, a large contract's first edits [got 503 for 16 to 20 s](../../check-of-sheets.md) on busy cores.

## Cause
The first edit begins the conversion, and every edit waits for it, for 3 s at most.

## Fix
No fix was tried.

## Test
`TestBugEditsAreRefusedWhileAnUpgradeConvertsTheirDocument` is marked as expected to fail.
It keeps the conversion's job from a core for 5 s of virtual time. The smaller parts are not shown: a stop that outlasts `--stop-within`, a handed-over edit's missing `overlap` and `to_check`, a backup that a move breaks off, and a drain that a restart forgets.
