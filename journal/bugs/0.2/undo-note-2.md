# undo-note-2: undoing a paste of several lines removes a footnote

## How it showed
Found by a tester of the clients. Paste two lines over words that end at a footnote, and undo. The words come back and the note is gone, with no question. An equation went the same way.

## Cause
The paste hands the note to the end of a new line, in the midst of the person's own words. Undo deletes an LF and writes none, and the cluster removes the objects within such a deletion. Undo never asks.

## Fix
Undo of a step that wrote an LF leaves the characters beside its LFs, and beside any object, for a second edit, as keys do since [unasked-note-2](unasked-note-2.md). No object then lies within a deletion that takes an LF.
It does so if the page knows of an object in the range, or lacks the structure there. It need not know which line has the object now.
An object on an empty line has no character beside it, so there the LF waits until the restored words are saved.

A first version did this for every undo and redo. It was given up on reading: a clause that is put back has its notes again, and a redo of its deletion would have left them in the next clause. Lines that were added whole are still deleted in one edit, for the same reason.

## Tests
"undoing three lines over the words of a footnote's paragraph…" and the next in `web/browser/undo.test.ts`.
The tester's random check, of two steps and their undo, lost an object in 15 of 600 runs before the fix and in none after.

## Cost
Such an undo takes two edits, and a colleague may see a few stray letters between them.

## What the first fix left
A tester of the fix pasted "\nMore" on a line that held only an equation, and undid that. Undo restores no words there, so its first edit deleted the object's own empty line.
The page now writes a space on such a line, deletes the LF, and then deletes the space. The person never sees it. That takes three edits, and a page that is closed between them leaves the space until it is opened again.
A random check found that this alone cut the bookmarks of an empty line after the LF, so that line gets a space too. It also found that a second undo, saved in the same edit, could write an LF and so switch the care off. It no longer does.

To delete "More\n" in place of "\nMore" was not built: the paragraph would have had the pasted LF's look.

The tests are "…keeps an object that is alone on its line…" and "undoing two pastes at once…" in `web/browser/undo.test.ts`, and "an LF that spares an object…" in `web/test/sync.test.ts`.
One to three steps and their undo lost an object in 28 of 900 random runs before, and in 2 after: [undo-note-5](undo-note-5.md).
