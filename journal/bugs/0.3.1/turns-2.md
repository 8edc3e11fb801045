# turns-2: LibreOffice 7.4 shows notes under the wrong marks (open)

- **Found by:** a tester of the fixes for turns and references.
- **How it shows:** We add a note above two others. LibreOffice gives each mark its neighbour's words, and a reply saved there suggests those changes.
- **Cause:** That version takes notes to be numbered and stored in the text's order. The standard does not demand it, and we keep the imported IDs.
- **Fix:** None was attempted, for lack of time. The tester showed that renumbering and sorting the notes of the finished file cures it.
- **Test:** `TestBugANewNoteIsNumberedAfterThoseBelowIt`.
