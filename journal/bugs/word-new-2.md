# word-new-2: words written over hidden text are not in the clean export

## How it showed

A plain edit replaced a note that was formatted as hidden with a price. A plain read has the price. The clean export does not, and the other export hides it.

## Cause

New words take the format of those that they replace or follow, and a plain read does not show formats.

## Fix

None yet. The structure would have to know which characters came with the import. Until then, turn `hidden` off for such words.

## Tests

`TestBugWordsWrittenOverHiddenTextAreNotInTheCleanExport` (docx) is expected to fail.

## Cost

None.
