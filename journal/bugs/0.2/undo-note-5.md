# undo-note-5: several undos that are saved together can remove a footnote

## How it showed
Found by the author of the fix of [undo-note-4](undo-note-4.md), in 2 of 900 random runs. A line begins with a note. Paste two lines a letter behind it, delete all that is left of the first, and undo both before either undo is saved.

## Cause
By reading: each undo is judged alone, and the paste met no object. Together they are one patch, which begins at the note and deletes an LF.

## Fix
Words that undo brings back at a note put its place in doubt, as in [unasked-note-5](unasked-note-5.md). The next undo then spares the LF, which waits until those words are saved.
The doubt also takes in the place from which undo moves a note, since the cluster has it there until all typing is saved.
It replaces the mark of [undo-note-4](undo-note-4.md#fix), by which the page trusted no object's place once an LF had been written at any.

## Tests
"undoing a deletion and a paste at once…" and "undoing two pastes at once keeps a note that the first undo is yet to move" in `web/browser/undo.test.ts`.
A random check of two to four changes around a note, and their undos, lost a note by undo in 10 of 2,000 runs before the fix, and in none after.

## Cost
That of unasked-note-5.

## A second cause: undos that write a line's end and delete a later one
An independent check of the fix, in a browser, still lost a note. Delete the rest of a line behind a note, with its end. Paste two lines there, or type and press Enter. Undo all that quickly, so that it is saved together. Earlier builds lose it too.

The characters beside the note were spared for a second edit, as they should be. But the first edit wrote the restored line, with its LF, before them.
They were then all that was left of a paragraph whose LF had gone, and the cluster removes such a paragraph's objects with its last words.

Now, if a change's words end with an LF, and it spares both an LF and another character, `Layer.send` writes the words behind all that it deletes. The spared characters then lie in the restored line.
It costs no further edit. The test is "undoing a paste of lines and the deletion of a line's end at once…" in `web/browser/undo.test.ts`.

A first version wrote them just before the first spared LF. That left the notes which the cluster had handed to the paste's second line, about half of those that were lost.
Four random checks compared the builds in about 2,500 runs. Undo lost a note in 69 before and in 1 after, and no run ended worse. That one is [undo-note-8](undo-note-8.md). Redo lost one in both builds: [undo-note-9](undo-note-9.md).
A tester of that fix compared 360 runs that reach it: 147 ended better, and 6 worse. In four of those an undo no longer brought back a note or a link that had gone in both builds, and in two a redo put the note on the line before.
