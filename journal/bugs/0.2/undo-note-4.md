# undo-note-4: undoing a paste that a colleague has typed in removes a footnote

## How it showed
Found by a tester of the fix of [undo-note-2](undo-note-2.md). Paste two lines over a clause with a footnote. A colleague types at the start of the second, and the paste is undone. The note is gone, with no question.
It also went when the colleague typed elsewhere in that line, and the page had not fetched the structure since the paste. A random check lost an object in 19 of 500 such runs. Earlier builds lose it too.

## Cause
The colleague's words split the undo into two changes, and each was judged alone. The first looked like the deletion of a line that was added whole, or had no object that the page knew of.

## Fix
`riskOfUndoing` judges the step when it is made: whether it added whole clauses, and whether it met an object. Until the page has fetched the structure again, it trusts no object's place beside which an LF was written.

A first version took care wherever the page had any object. It was given up on reading: clauses that are put back by a paste would have lost their links when that was undone.

## Tests
"undoing two lines over a footnote's words…" in `web/browser/undo.test.ts`.
A random check of a paste, a colleague's words in it and undo, on two files, lost an object in 34 of 700 runs before the fix and in none after.

## Cost
More undos take two edits.
