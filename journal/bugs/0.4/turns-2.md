# turns-2: LibreOffice showed notes under the wrong marks

Status: fixed.

**Cause.** LibreOffice 7.4 takes the nth mark for that of the nth note. We kept the imported IDs, so a note that was added, moved or deleted shifted all the others, and their reply suggested swapping the words.

**Fix.** Marks get their IDs as the body is written, after pruning, so a hidden or deleted note leaves no gap. The notes are then sorted. A reply finds each note by its mark, in each file by itself, so it needed no change.

| tried | result |
| --- | --- |
| Renumber the lines before writing | Not built: every paragraph with a mark would be written afresh, and marks in text boxes are not among the lines. |
| Rewrite the finished zip | Not built: it packs the body twice. |
| Always renumber | Two files came with their notes out of order, and an unedited export then differed from its import. |
| **Always in a turn and a clean export; elsewhere if the marks differ from the file's** | Chosen. It costs a default export of a file with notes one more pass over the imported body. |

**Test.** `TestNotesAreNumberedAndStoredInTheOrderOfTheirMarks`, `TestTheirChangeToARenumberedNoteReachesThatNote`, and under `make word` `TestLibreOfficeShowsEachNoteAtItsMark`. Three older tests named a note by its imported ID, and now name it as the file does.
