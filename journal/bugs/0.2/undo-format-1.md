# undo-format-1: undo changed formatting that was not the person's own

## How it showed
Found by a tester of the clients, in a browser. Undo took back a colleague's alignment, reset the clause after a restored one, or took the number off the clause after one that had gone. After an undone paste, a clause kept the pasted heading's style.

## Cause
A step's operations were ranges that outlived their paragraphs, and were applied without a look at the present values. Undo's own deletions were taken for the person's, and joined paragraphs as Backspace does.

## Fix
What a step changed is noted on the very characters in the undo history, so it goes and comes back with them. A property is changed back only while it has the step's value (`web/src/structure/steps.ts`).
Undo makes no joins of its own. When it takes out an LF, what others have done to that paragraph is carried over.
The first version lost that in a selection that reached into a table, and left a number on a plain text's last line. The random check found both.

## Tests
`web/browser/undo.test.ts`: the random check, and the cases beside it.

## Cost
Undoing formatting far from the screen fetches the structure first, and says so if it cannot. A colleague's change that the page has not yet heard of is still overwritten.
