# word-new-43: a clause that was written again unchanged had its notes at its end

## How it showed

An independent check of the fix of [word-new-33](word-new-33.md) noticed it. A patch rewrote some paragraphs, and left the words of one as they were.
A note in the middle of that one moved to its end, though its links kept their places.

## Cause

The items of a rewritten paragraph got one stand-in, at the end of its heir, whatever the words. Only pairs, such as a link's ends, were looked for among those.

## Fix

If the words are the same, each item's stand-in is at its own offset (`handOn` in `structure/heir.go`). An object at the very start is copied there instead (`followWords` in `structure/carry.go`).
A stand-in was tried for that too. It stays with the `\n` before, so a clause that was inserted there took the note.

## Tests

In `docx`: `TestAClauseThatIsWrittenAgainUnchangedHasItsNotesWhereTheyWere` and `TestWhatBeginsAnUnchangedClauseDoesNotTakeItsNoteToTheEnd`.
In 2,500 random histories with such rewrites, 978 had moved an item. Now 6 do. Five of those move a link or a field that had lost its words, and one a link that holds only a note.

## Cost

A stand-in for each place with items, up to 10,000 a patch, where there was one for each paragraph. An object at a paragraph's start uses one of its 127 copies.
A patch within one paragraph is not looked at: the notes among the words that it replaces still go behind the new ones, even if those are the same.

## Still open

The patch within one paragraph: `TestWordsThatAreWrittenAgainWithinAClauseHaveTheirNoteBehindThem` shows it. No fix of this was tried.

## What the fix brought in
A tester of the fix wrote a clause again, deleted the words before its note, reworded it, and deleted the next clause. The note was lost.
Its stand-in lay dead at the paragraph's start, where every such one was taken for that of a deleted paragraph. It is now handed on: `TestANoteWhoseWordsHaveGoneSinceItsClauseWasWrittenAgainIsListed`.
In 400 of the tester's random histories that also ended all seven older cases of a lost or moved note.

An object at a paragraph's very start has used up its copies after 127 unchanged rewrites, and a cut and paste of the clause then loses it. We kept that, since before, the first such rewrite moved it.

## Since 0.3
Equal words keep their objects. `TestWordsThatAreWrittenAgainWithinAClauseHaveTheirNoteBehindThem`.
