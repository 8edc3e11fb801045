# references-2: some references were never brought up to date

Found by a tester of the clients and connectors.

## How it showed
1. References such as "§ 2", "Art. 2", "Article Two", "Second Schedule", "A2" and "2nd" kept their old numbers.
2. A relative "(a)" for 1.1(a) stayed so when its own paragraph came to lie in 1.2.
3. A reference within a footnote keeps its old number.

## Cause
1. Any shape but a few was taken for a person's words.
2. The form was chosen by its shape, and never by where the reference stood.
3. A note's words are not part of the text, and are only copied or sifted.

## Fix
1. A reference that has the shape of its clause's label follows it, whatever words that has.
2. An import records the shortest form that names each reference's clause from where it stands. The reference is lengthened when that no longer does.

## Tests
`TestAReferenceIsRenumberedInTheFormThatItHad`, and `TestARelativeReferenceNamesItsClauseWhateverLevelsChange`, which makes random changes. Both are in `docx`.

## Cost
An import stores a few more bytes for each reference. Earlier builds pass them over.

## A second fix, for the third case
An import records each reference to a number that a note has, with its words and its code. It is resolved by the same code as one in the text, as if it stood at the note's mark.
The view gives the note with the present numbers, and both exports write them into the note's own runs. So a hidden word within the field stays hidden. A part in which nothing is out of date is copied as it came.
A field that is locked, or that holds another, is left alone.

The tests are in `docx/note_references_test.go`, beginning with `TestAReferenceInANoteFollowsItsClause`.
The editor draws a note again when its words change: "a note is drawn again when a reference within it gets a new number", in `web/browser/notes.test.ts`.

A note with references stores them in one more property, which earlier builds pass over. An export goes through the document's items once more.

## A third fix
A tester of the second fix found that a file of 2.6 KB took over 5 seconds to import and to export. It had one note with 1,000 references, and 1,000 marks that named that note. Each mark was given them all.
An import now records at most 20,000 references within notes, counted for each mark. A note that would exceed that keeps the file's numbers until Word updates them. That file is imported in 0.6 s, and exported in 0.3 s.
`TestManyMarksOfOneNoteDoNotMultiplyItsReferencesWithoutBound` shows it.

The same tester found that `fldLock="on"` was not read as locked. It now is, and `TestAReferenceInANoteFollowsItsClause` has that case.

## What was open in 0.2
The second and third cases remain in documents that earlier builds imported: `TestAReferenceInANoteOfAnEarlierImportFollowsItsClause`.
Those did not record what number the clause had. An export could find the field, but could not tell a renumbered clause from a file that nobody has edited. Exporting the document and importing that as a new one records it.

If a reference in a note begins with a hidden digit, its new number is written into that hidden run, and a clean export shows no number: `TestANewNumberInANoteIsNotWrittenIntoAHiddenRun`.
A tester of the second fix found it. Before that fix the old number was shown. The code that divides the words among the runs does not know which are hidden, and no fix was tried.

## Since 0.3
A note's hidden runs are no longer among its words, so a new number is visible.

The conversion reads the notes of the stored file again, with the importer's own reader, wherever an import recorded no references: `TestAReferenceInANoteOfAnEarlierImportFollowsItsClause`.
It cannot know what number the clause had. So such a reference always reads as its clause does, even if the file had it wrong, as it would once Word updates it.
