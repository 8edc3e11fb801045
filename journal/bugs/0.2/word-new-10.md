# word-new-10: words in the lower part of a merged cell were invisible in the export

## How it showed

A tester of the clients and connectors found it. Words were typed into a cell that the one above it spanned. They were saved and drawn, but pandoc and LibreOffice showed neither export with them.

## Cause

The export kept the cell as the continuation of a merge, whose content readers do not show.

## Fix

Such a cell is one of its own while it has words, in reads and in exports (`Unmerged` in `structure/table.go`). A pending suggestion counts in the full export.
Words that the file itself had there are shown in the clean export, since they are in the agreed text. The full export leaves them as they came until they are changed.

## Tests

`TestACellThatIsGivenWordsIsNoLongerCovered`, in `docx`.

## Cost

None.
