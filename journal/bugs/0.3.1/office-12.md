# office-12: their note with the mark * was numbered too

- **Found by:** a tester of ordinary office work.
- **How it showed:** "Price.1*" and "Law.2", for "Price.*" and "Law.1".
- **Cause:** A note of theirs was always made as one that is counted.
- **Fix:** It keeps its own mark, and is not counted. An export puts such a mark in the run of its reference, also in a file's own paragraph that has been edited.
- **Cost:** None.
- **Test:** `TestTheirNoteWithAMarkOfItsOwnIsNotCounted`.
