# deal-18: their move of a note's mark undid our rewording

**Found by** a tester who played a deal through the API, on three real nodes.

**How it showed.** We reworded a note from 60 days to 10 after sending. They only moved its mark. Accepting all gave 60 days.

**Cause.** A reply looked for our later changes only in the body, where every note is the same character.

**Fix.** A change that removes a note which we have reworded is outdated, and so is one that brings its former words back elsewhere (`docx/reply_notes.go`).

**Cost.** One comparison for each note that they remove.

**Test.** `TestTheirMoveOfANoteThatWeRewordedIsOutdated`.
