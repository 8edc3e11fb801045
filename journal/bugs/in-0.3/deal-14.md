# deal-14: a moved note came back as plain words

**Found by** a tester who played a deal through the API, on three real nodes.

**How it showed.** We moved a clause. With our changes rejected, its note read "106 units" for "10⁶ units", and had lost its reference and its link. Accepting their move of a note did the same to ours.

**Cause.** A note of their file was made anew from its words alone.

**Fix.** It keeps its references, the links that are fields, and its bold, italics, underlining, capitals and scripts. **Still lost:** its other formatting, its pictures, its other fields, a link that is an element, and the mark of another note within it.

**Options that lost.** Keeping the note's XML would lose nothing, but would bring their hidden words, their styles' IDs and their relationships in unseen.

**Cost.** None. An earlier build writes such a note as plain words.

**Test.** `TestAMovedNoteKeepsItsScriptsReferencesAndLinks`. `TestBugAMovedNoteLosesItsPictures` shows what is left.
