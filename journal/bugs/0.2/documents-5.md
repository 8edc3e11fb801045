# documents-5: an edit in a bound control or a DATE field was undone when the export was opened

Found by an independent check of f9f5be0.

## How it showed

A price was changed in a bound content control, and LibreOffice showed the old one. Words written over a DATE field showed as today's date.

## Cause

The binding and the field were written back whatever had happened to their words.

## Fix

The import keeps a fingerprint of each field's and control's words. Once they differ, the field goes out as plain text and the control without its binding. A clean export has no bindings and no such fields at all.

## Tests

`TestAnEditOfABoundContentControlSurvivesTheExport`, `TestWordsWrittenOverADateFieldLeaveIt` (conformance), `TestNothingInAnExportBringsBackWordsThatWereChanged` (docx).

## Cost

Fields that a build of format 8 imported, and very long ones, have no fingerprint, and stay fields in an export that is not clean.

## Independent check

Both reproductions pass unchanged, and their replacements are as strict.
