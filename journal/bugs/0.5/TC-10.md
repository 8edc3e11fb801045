# A restore's preview showed no notes

Status: fixed. Found by an independent check.

**How it showed.** `quillmesh earlier --restore` removed a colleague's footnote that it had not shown.

**Cause.** It compared only the texts.

**Fix.** It lists the notes that go or come back. If the version is too old to read with its notes, it lists all the present ones.

**Test.** `TestGoingBackShowsTheNotesThatItWouldRemove`.

**Cost.** The preview reads both versions' paragraphs.
