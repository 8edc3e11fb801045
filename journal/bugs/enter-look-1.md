# enter-look-1: Enter where a paragraph was deleted takes that paragraph's look

## How it showed
Found by the author of the fix of undo-format-2. In a Word document, delete a heading, type at the start of the clause after it, and press Enter. The words become a heading.

## Cause
New text lies before what was deleted there, and a new LF inherits from the first mark after it, dead or alive.

## Still open
Typing a deleted LF again, and a revert, rely on that rule ([undo-format-2](undo-format-2.md)). The editor could have the cluster forget the marks after each deletion of paragraphs, as undo does. That has not been tried, and would miss agents' deletions.

## Tests
"Enter where a paragraph was deleted parts the one that is there" in `web/browser/undo.test.ts`, which is expected to fail.
