# undo-format-5: undoing an Enter loses formatting that the page has not shown yet (open in part)

## How it showed
Found by the author of the fix of undo-format-4. Ada parts a clause with Enter, a colleague aligns its first part, and she undoes before her page shows that. The joined clause does not have the alignment.

## Cause
A joined paragraph has the properties of the LF that is left. Undo carries over what others have done to the first part, but only from the structure that the page has. The same goes for a text's last line ([undo-format-3](undo-format-3.md)).

## Fix
The condition that fixed undo-format-4 does not help: the page has no value to send. So if the page has heard of a change of structure that it has not drawn, undo fetches the first part's properties at the version before it.
What differs from the page's is then set on the joined paragraph, unless someone has changed that since.

## Tests
"undoing an Enter keeps a colleague's formatting that the page has not shown yet" in `web/browser/undo.test.ts`.
The random check there was run with a colleague's formatting that was never drawn before the undo. It lost that in 7 of 300 runs before the fix, and in 2 after.

## Cost
Such an undo makes one more request, and may make a second edit.

## What stayed open at first
The formatting is still lost if the page has not heard of it at all, as when it is offline. Only the cluster could carry properties over from a deleted LF that reach it later, and that was not built.
It is also lost if the undo writes LFs, as in those 2 runs, or reaches the text's last line, or if the person's own formatting is still on its way.
A tester of the fix found two more cases: the colleague has also typed at the end of the first part, or the person redoes before the fetch is answered.
"undoing an Enter keeps a colleague's formatting that the page has not heard of" shows the first case, and was expected to fail.

## Fixed
The editor now [states the whole result of each key](../../decisions/editor-sheets.md), and hidden words are an object. The test passes.
