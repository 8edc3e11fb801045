# undo-reference-2: as undo-reference-1, where the paragraph's end was not imported

## How it showed
Found by the author of the fix of [undo-reference-1](undo-reference-1.md). Add a clause before one that is referred to. Delete across the start of the latter, with some of its letters, and undo. The references then name the added clause.

## Cause
That fix knows a join by the deleted mark of an imported paragraph. An LF that was typed, pasted or restored may have no mark, and a deleted one that was not imported is tidied away.
The bookmark then looks like that of a clause whose first words were deleted after new ones had been typed before them. That one must stay with the first part.

## Still open
A fix was built and not kept. The deletion that joins the two left a stand-in for the bookmark on the first letter that remained, and an LF written just before such a stand-in left it in the second part.
The test below then passed, with the other tests of references. But the reference was still wrong if the clause was added by a plain insertion, and if the LF was deleted first and the letters after it.
It also changed which part is named when words and an LF are typed before a clause that has been retyped.

## Tests
`TestAReferenceKeepsItsClauseWhenAJoinToANewOneIsUndone`, which is expected to fail.

## Since 0.3
An undo puts back the paragraph's ID and the bookmark. `TestAReferenceKeepsItsClauseWhenAJoinToANewOneIsUndone`.
