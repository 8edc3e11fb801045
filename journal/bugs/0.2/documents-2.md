# documents-2: accepting tracked changes that touch turned "15 days" into "51 days"

Found by an independent check of f9f5be0.

## How it showed

`[del 30][ins 1][ins 5]`, accepted in three of its six orders or with "Accept all", gave "51".

## Cause

Every insertion after another change stayed with the same next character, so whichever was accepted first went first.

## Fix

Changes that touch have ranks, and their words have edges: the old words from the import on, and the new ones once accepted. An insertion's place is worked out from the nearest edges whenever it is read (`internal/core/review/rank.go`). A request for one spans its whole group, so the decider takes them one at a time.
Notes, fields and controls at the same offset had the same fault. They now keep their sides of an accepted insertion (`internal/core/structure/insertion.go`).

## Tests

`TestImportedChangesThatTouchKeepTheirOrder` (conformance). `TestAnyOrderOfAcceptanceGivesTheFilesOwnText` and `TestChangesKeepTheirOrderWhateverIsDecidedOfTheOthers` (docx) use the decider's pipeline on generated and real files. `TestNotesAndFieldsKeepTheirPlacesAmongAcceptedChanges`. `make word` holds random orders against pandoc.

## Cost

Two new kinds of pin, of which up to six stay in the text for each such change. Suggestions that a build of format 8 imported have no ranks, and behave as they did.

## Independent check

The reproduction passes unchanged, and its replacement is as strict. For a document that a build of format 8 imported, see [word-new-1](word-new-1.md).
