# A document that was in two matters came back from a zip in one

Status: fixed. Found by an independent check, as zip-filing.

## How it showed
By reading: after refilings had raced, one matter's team could read what only people on both teams could before.

## Cause
The restore picked one matter.

## Fix
It leaves that document out, and says how to choose. That a refiled name showed for a moment is [a bug of its own](zip-filing.md).

## Tests
`TestARestoreAsksAboutADocumentThatWasInTwoMatters`.
