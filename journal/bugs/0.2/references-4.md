# references-4: references to notes that are numbered afresh in each section

Found by a tester of the clients and connectors.

## How it showed
After a note of the first section was deleted, the export turned a right "note 1" in the second into "note 3".

## Cause
We number notes through the whole document, and wrote that number over the file's.

## Fix
A reference to a note is brought up to date only if it had our number at the import. Earlier imports did not record that, and are as before.

## Test
`TestAReferenceToANoteIsRenumberedOnlyIfTheFileCountsAsWeDo`, in `docx`.

## A second fix
A tester of that fix found that it froze references in any file: one that was stale, or that counted a note in a tracked insertion. It now applies only where a section has settings for its notes, or the file's settings restart them.
`TestAStaleReferenceToANoteFollowsItInAFileThatCountsStraightThrough` shows it.

## A third fix
Such a reference still kept its number when its own section's notes changed.
An import of a file with such rules now records its sections: where each ends, whether its notes restart, their first number and their format. Notes are labelled by those, in the view too.
A section whose last paragraph is deleted ends where an export puts its end. The first fix's condition stays: a reference follows only if it had our number at the import.

`TestAReferenceToANoteOfALaterSectionFollowsIt` shows it. `TestNotesAreNumberedByTheSectionsThatAnExportHas` makes random edits, and compares the labels with a count of the export's own marks.
No labels were compared with Word's own.

Such a file stores one more record, and its views go through the paragraphs once more. The record is part of format 11, which builds of earlier formats refuse.

## Part of that undone
The third fix also applied the rules of the file's settings, if no section had any. A tester of the fix found that this froze a reference which counted straight through in spite of them, and which had followed its note before.
Those rules are again not applied: `TestAReferenceThatCountsStraightThroughInSpiteOfTheSettingsFollowsItsNote`.

## Still open
Notes that only the settings restart: `TestAReferenceToANoteThatOnlyTheSettingsRestartIsLeftToWord`. Such a reference keeps its number. Following both kinds would take choosing the rules by the file's references, which was not tried.
Notes that restart on each page: `TestAReferenceToANoteOfALaterPageIsLeftToWord`. Their numbers depend on where Word breaks the pages, which the text does not tell. Such a reference keeps its number until Word updates it.
Documents that earlier builds imported have no record of their sections, and are as before. Exporting one and importing that as a new document records them.

## Since 0.3
We still have no pages. Such a reference is listed, and marked for Word to update. `TestAReferenceToANoteOfALaterPageIsLeftToWord`.
