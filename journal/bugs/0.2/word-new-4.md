# word-new-4: the export changed a cross-reference to name the wrong clause

## How it showed

A tester of the clients and connectors found it, with plain edits and no fault. A reference read "clause 3".

- "Liability is capped." was replaced by itself and a new clause. It was still clause 3, but the clean export said "clause 4".
- The clause was deleted with the `\n` before it. The export said "clause 2", and the editor showed nothing in red.
- A reference of the form "3 above" was never brought up to date.

## Cause

A bookmark's pin falls behind the words that replace its own, and so into the last paragraph that they make, then or later.
Items were handed on only by a patch that both deleted and wrote a `\n`, and never those of its last line. A deletion cut only objects, so a bookmark passed to the clause that was left.
Notes had the same faults: one moved to a clause that was added after its own, and one was lost if a patch quoted its clause in order to delete the next.

## Fix

Every patch that touches items now works out which of its new lines is each old one (`structure/succession.go`): by the words left on either side, by equal words, and then by the most words shared.
A bookmark at a paragraph's start gets a stand-in on the first of its new words, so no later split takes it away. If its line has no successor it is cut, and its references are red and go out as they read.
The word that `\p` adds is set aside while the number is rewritten.

## Tests

`TestAReferenceNamesItsOwnClauseOrNone`, `TestReferencesKeepTheirClausesThroughRandomEdits`, `TestANoteStaysWithItsClauseWhenAnotherIsAddedAfterIt` and `TestAReferenceThatSaysBelowFollowsItsClause`, in `docx`.

## Cost

One more search for pins at each patch of a document with structure, and a pin for each bookmarked clause whose first word has been replaced.
Where one patch rewords several clauses and also adds or leaves out some, which is which is a guess, and beyond 100 pairs of lines they are taken in turn.
A clause whose first word an earlier build replaced can still lose its bookmark to the second half of a split.
