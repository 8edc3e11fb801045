# word-new-1: documents that a build of format 8 imported keep some of its faults

## How it showed

With the pins that a build of format 8 made of a file: changes that touch are accepted in the wrong order ([documents-2](documents-2.md)), an accepted footnote is empty in a clean export ([documents-4](documents-4.md)), and a corrected cross-reference is overwritten ([documents-6](documents-6.md)). Its authors have no mark ([known-8](known-8.md)).

## Cause

Those fixes rest on what an import records, and the old one recorded none of it.

## Fix

Only [documents-3](documents-3.md) is mended for them, and only for an insertion that follows agreed words: it is outdated once the character before it is deleted. The rest is open. To be rid of it, export the document before deciding anything, and import it under a new name.

## Tests

`TestAnInsertionOfAnOldImportIsOutdatedWithItsSentence`, `TestAnOldImportCanBeDecidedAndExported`. Expected to fail: the three `TestBug...OfAnOldImport...` in `internal/front/docx/old_import_test.go`.

## Cost

None.
