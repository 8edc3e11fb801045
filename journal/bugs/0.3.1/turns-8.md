# turns-8: smaller faults in what a reply compares (also turns-12 and turns-13)

- **Found by:** a tester of the fixes for turns and references.
- **How they showed:** Today's date was a notice in German, and with "p.m.". Another editor's diagonal through a cell was not listed. A moved note lost the mark of one that we had reworded.
- **Causes:** Our fixes for [reply-field-2](reply-field-2.md), [K1](K1.md) and [deal-14](deal-14.md): "Januar" passed for English, a cell had only four edges, and a note was known only by its present words.
- **Fix:** A date is English only if all the words that it loses are. Diagonals are edges, and a note is also known by the words that were imported.
- **Test:** `TestADateOfTheDayOfSavingIsNoChangeInAnyLanguage`, `TestAnotherEditorsChangeToATabOrABorderIsListed`, `TestAMovedNoteKeepsTheMarkOfANoteThatWeHaveReworded`.
