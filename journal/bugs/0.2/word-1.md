# word-1: untracked words in a row that is tracked as inserted are not in the agreed text

Found by an independent check of f9f5be0.

## How it showed

Such a row held a run that was not tracked, and a deletion. The agreed text lacks their words, where pandoc's and LibreOffice's rejected views keep them.

## Cause

Readers differ. We take all that is in the row as part of its insertion, since rejecting that removes the row.

## Fix

None is needed: no words are lost. The untracked ones are in the suggestion, and come into the text if it is accepted. Both are in the export, and the import reports the deleted ones in `kept`.

## Tests

`TestUntrackedWordsInAnInsertedRowAreSuggestedWithIt` (docx).

## Cost

None.
